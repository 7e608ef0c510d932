package node_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestARecoveryKeepsTheRevocationsThatTheArchiveHasNoticeOf(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	ctx, journals, cluster := t.Context(), nodes(model.Journal, 1, 2, 3), operator.Cluster{API: c.Client}
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	c.Start(all...)
	created, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	olga := atFirst(t, c, created.Token)
	researcher, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "ada"})
	must(t, err)
	ada := atFirst(t, c, researcher.Token)
	must(t, cluster.AwaitHealthy(ctx))
	c.Stop(journals[2])

	ways := endTwoKeys(t, c)
	// This returns once the notices are posted.
	must(t, second(client.Call(ctx, c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: created.Info.Id})))
	must(t, second(client.Call(ctx, c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: researcher.Info.Id})))
	c.Stop(all...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	c.AcceptLoss = true
	c.Start(all...)
	c.Wait(c.Submit("def main(args):\n    pass\n", nil))
	historytest.Eventually(t, "the token to be refused", func() bool {
		return connect.CodeOf(second(olga.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{})))) == connect.CodeUnauthenticated
	})
	historytest.Eventually(t, "the researcher's token to be refused", func() bool {
		return connect.CodeOf(second(ada.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{})))) == connect.CodeUnauthenticated
	})
	wantShut(t, "after a recovery", ways...)
}

func TestRevocationsAreRepeatedFromAnArchiveThatAnswersLate(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	ctx, journals, cluster := t.Context(), nodes(model.Journal, 1, 2, 3), operator.Cluster{API: c.Client}
	all, folder := slices.Concat(journals, nodes(model.Worker, 1, 2)), c.ArchiveLocation()
	c.Start(all...)
	created, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	olga := atFirst(t, c, created.Token)
	ask := func() error { return second(olga.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{}))) }
	must(t, cluster.AwaitHealthy(ctx))
	c.Stop(journals[2])
	must(t, second(client.Call(ctx, c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: created.Info.Id})))
	c.Stop(all...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	must(t, os.Rename(folder, folder+"-unmounted"))
	c.Archive, c.AcceptLoss = "", true
	c.Start(all...)
	c.Wait(c.Submit("def main(args):\n    pass\n", nil))
	c.Stop(journals[2])
	c.Archive, c.AcceptLoss = "archive", false
	c.Start(journals[2])
	c.Wait(c.Submit("def main(args):\n    pass\n", nil))
	historytest.Eventually(t, "the revocation to be lost", func() bool { return ask() == nil })
	must(t, os.Rename(folder+"-unmounted", folder))
	historytest.Eventually(t, "the token to be refused", func() bool { return connect.CodeOf(ask()) == connect.CodeUnauthenticated })
}

// The archive is absent only from the start that accepts the loss, and has a notice of both.
func TestARecoveryWithoutTheArchiveKeepsRemovalsAndRevokedKeys(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	journals := nodes(model.Journal, 1, 2, 3)
	all := slices.Concat(journals, nodes(model.Worker, 1, 2))
	c.Start(all...)
	c.Wait(c.Submit(returnsOne, nil))
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(t.Context()))
	c.Stop(journals[2])
	ways := endTwoKeys(t, c)
	awaitNotices(t, c)
	wantShut(t, "before the loss", ways...)
	c.Stop(all...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	c.Archive, c.AcceptLoss = "", true
	c.Start(all...)
	c.Wait(c.Submit(returnsOne, nil))
	c.Stop(journals...)
	c.Archive, c.AcceptLoss = "archive", false
	c.Start(journals...)
	c.Wait(c.Submit(returnsOne, nil))
	wantShut(t, "after a recovery", ways...)
	historytest.Eventually(t, "the removal to be saved", func() bool { return isRemoved(t, c, model.NodeOf(model.Agent, 4)) })
}

// endTwoKeys removes one agent and revokes the key of another, and returns their ways in.
func endTwoKeys(t *testing.T, c *nodetest.Cluster) (ways []way) {
	ctx, cluster := t.Context(), operator.Cluster{API: c.Client}
	for _, id := range nodes(model.Agent, 4, 5) {
		must(t, c.Issue(pki.Identity{Node: id, Provider: id.String()}))
		key, err := c.NodeCredentials(id)
		must(t, err)
		if ways = append(ways, waysOfKey(t, c, id.String(), key)...); id.Number() == 4 {
			must(t, cluster.Remove(ctx, id, 0))
		} else {
			must(t, cluster.Revoke(ctx, id.String(), key.Summary().Ends.Add(time.Second), false))
		}
	}
	return ways
}

func TestARecoveryRefusesTheKeyOfARemovedJournalNodeThatItDoesWithout(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	ctx, journals, cluster := t.Context(), nodes(model.Journal, 1, 2, 3), operator.Cluster{API: c.Client}
	all, leaver := slices.Concat(journals, nodes(model.Worker, 1, 2)), model.NodeOf(model.Journal, 4)
	c.Start(all...)
	must(t, cluster.AwaitHealthy(ctx))
	ways := waysOfKey(t, c, leaver.String(), addJournal(t, c, cluster, leaver))
	historytest.Eventually(t, "the survivor to list the node", func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool {
			return node.Node == journals[2].String() && node.TopologyVersion > 1
		})
	})
	c.Stop(journals[2])
	must(t, cluster.Remove(ctx, leaver, 0))
	awaitNotices(t, c)
	c.Stop(all...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	c.AcceptLoss, c.Lost = true, []model.NodeID{leaver}
	c.Start(all...)
	c.Wait(c.Submit(returnsOne, nil))
	wantShut(t, "after a recovery", ways...)
}

// Its old disk is the only one left, so the recovery cannot do without it.
func TestARecoveryKeepsTheRemovalOfAJournalNode(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: time.Hour})
	ctx, journals, cluster := t.Context(), nodes(model.Journal, 1, 2, 3, 4), operator.Cluster{API: c.Client}
	workers, leaver := nodes(model.Worker, 1, 2), journals[2]
	c.Start(slices.Concat(journals[:3], workers)...)
	must(t, cluster.AwaitHealthy(ctx))
	addJournal(t, c, cluster, journals[3])
	c.Start(journals[3])
	historytest.Eventually(t, "every node to list the successor", func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && len(status.Problems) == 0 && !slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool { return node.TopologyVersion < 2 })
	})
	kept := c.Wait(c.Submit(returnsOne, nil))
	c.Stop(leaver)
	must(t, cluster.Remove(ctx, leaver, 0))
	awaitNotices(t, c)
	others := slices.Concat(nodes(model.Journal, 1, 2, 4), workers)
	c.Stop(others...)
	for _, id := range others[:3] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}

	c.AcceptLoss = true
	c.Start(append(others, leaver)...)
	historytest.Eventually(t, "the node to be removed again", func() bool { return isRemoved(t, c, leaver) })
	c.Wait(kept)
}

// isRemoved tries to resume the node, which must not hold up its removal.
func isRemoved(t *testing.T, c *nodetest.Cluster, id model.NodeID) bool {
	_, err := client.Call(t.Context(), c.Client, client.API.ChangeTopology, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: id.String()}})
	return err != nil && strings.Contains(err.Error(), "has been removed")
}

// awaitNotices revokes an operator's token, which returns once they are all posted.
func awaitNotices(t *testing.T, c *nodetest.Cluster) {
	created, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	must(t, second(client.Call(t.Context(), c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: created.Info.Id})))
}
