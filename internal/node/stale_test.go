package node_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/ports"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

const returnsOne = "def main(args): return 1"

// addJournal lists a journal node that never starts, and returns its key.
func addJournal(t *testing.T, c *nodetest.Cluster, cluster operator.Cluster, id model.NodeID) *pki.Credentials {
	free, err := ports.Free(2)
	must(t, err)
	must(t, c.AddJournal(config.Journal{Name: id.String(), API: free[0], Mesh: free[1]}))
	add := &reprisev1.AddJournal{Node: id.String(), ApiAddress: free[0], MeshAddress: free[1]}
	must(t, cluster.Change(t.Context(), &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: add}}))
	key, err := c.NodeCredentials(id)
	must(t, err)
	return key
}

func awaitArchive(t *testing.T, cluster operator.Cluster) {
	historytest.Eventually(t, "the archive", func() bool {
		status, err := cluster.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.ArchivedEpoch == 0 })
	})
}

// revokedWithoutFirst ends the first operator's token and a journal node's key while journal-1 is down, and then stops
// every node. It returns their ways to the nodes' list and the journal, and a valid operator's.
func revokedWithoutFirst(t *testing.T) (c *nodetest.Cluster, ended, valid []way) {
	c = nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	c.Start(c.Nodes()...)
	ctx, cluster, leaver := t.Context(), operator.Cluster{API: c.Client}, model.NodeOf(model.Journal, 4)
	c.Submit(ticker, nil)
	olga, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	must(t, err)
	first, key := atFirst(t, c, c.Client.Config().Token), addJournal(t, c, cluster, leaver)
	ended = []way{listNodes("the revoked token", first), declareLost("the revoked token", first), waysOfKey(t, c, "the revoked key", key)[1]}
	awaitArchive(t, cluster)
	c.Stop(model.NodeOf(model.Journal, 1))
	must(t, cluster.Revoke(ctx, leaver.String(), key.Summary().Ends.Add(time.Second), false))
	// A token that revokes itself is refused, as revoked, if the call has to be repeated.
	olgas := c.Client.Config()
	olgas.Token = olga.Token
	successor, err := client.New(olgas)
	must(t, err)
	defer successor.Close()
	must(t, second(client.Call(ctx, successor.RetryingFor(time.Minute), client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: pki.HashToken(c.Client.Config().Token).ID()})))
	c.Stop(c.Nodes()...)
	return c, ended, []way{declareLost("a valid operator", atFirst(t, c, olga.Token))}
}

// briefly gives up on ways that stay silent.
func briefly(ways []way) (bounded []way) {
	for _, w := range ways {
		bounded = append(bounded, way{w.name, func(ctx context.Context) (func(), error) {
			ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
			defer cancel()
			return nil, second(w.enter(ctx))
		}})
	}
	return bounded
}

func TestAnEmptyNodeHonoursNoCredentialUntilAPeerHasToldIt(t *testing.T) {
	t.Parallel()
	c, ended, valid := revokedWithoutFirst(t)
	journals := nodes(model.Journal, 1, 2)
	must(t, os.RemoveAll(c.DataDir(journals[0])))
	c.Start(journals[0])
	wantShut(t, "at an empty node", briefly(ended)...)
	// Without an archive, the cluster may be new, and its status is all that the node tells.
	c.Stop(journals[0])
	kept := c.Archive
	c.Archive = ""
	c.Start(journals[0])
	wantShut(t, "with no archive", briefly(ended[1:])...)
	c.Stop(journals[0])
	c.Archive = kept
	c.Start(journals...)
	wantOpen(t, valid...)
	wantShut(t, "once it has a peer", briefly(ended[:2])...)
}

func TestALoneNodeThatMissedARevocationRefusesTheCredential(t *testing.T) {
	t.Parallel()
	c, ended, valid := revokedWithoutFirst(t)
	c.Start(model.NodeOf(model.Journal, 1))
	wantOpen(t, valid...)
	wantShut(t, "at a node that was down", briefly(ended)...)
}

// With no archive it cannot differ from a node that has missed nothing, which must answer an operator and its peers.
func TestALoneNodeWithNoArchiveRefusesWhatWasRevokedInItsAbsence(t *testing.T) {
	tier.RealClock(t)
	knownbug.Fails(t, `at a node that was down, the revoked`)
	c, ended, valid := revokedWithoutFirst(t)
	c.Archive = ""
	c.Start(model.NodeOf(model.Journal, 1))
	wantOpen(t, valid...)
	wantShut(t, "at a node that was down", briefly(ended)...)
}

func TestANodeThatIsOutOfTouchLearnsOfARevocationFromTheArchive(t *testing.T) {
	t.Parallel()
	c, ended, _ := revokedWithoutFirst(t)
	posted, err := filepath.Glob(filepath.Join(c.ArchiveLocation(), "notices-*", "[rt]*"))
	must(t, err)
	for _, notice := range posted {
		must(t, os.Rename(notice, notice+".hidden"))
	}
	c.Start(model.NodeOf(model.Journal, 1))
	open := wantOpen(t, ended...)
	for _, notice := range posted {
		must(t, os.Rename(notice+".hidden", notice))
	}
	wantEnded(t, open)
	historytest.Eventually(t, "the token is refused", func() bool { return connect.CodeOf(second(ended[0].enter(t.Context()))) == connect.CodeUnauthenticated })
	wantShut(t, "once the archive has told it", briefly(ended)...)
}

func TestALoneNodeTakesNobodysWordForALoss(t *testing.T) {
	t.Parallel()
	c, _, _ := revokedWithoutFirst(t)
	c.Archive = ""
	c.Start(model.NodeOf(model.Journal, 1))
	revoked := atFirst(t, c, c.Client.Config().Token)
	declare := func() (*reprisev1.DeclareLostResponse, error) {
		return client.Call(t.Context(), revoked, client.API.DeclareLost, &reprisev1.DeclareLostRequest{Nodes: []string{"journal-3"}})
	}
	if answer, err := declare(); !strings.Contains(answer.GetPending(), "a majority must be") {
		t.Fatalf("got %v, error %v", answer, err)
	}
	c.Start(model.NodeOf(model.Journal, 2))
	historytest.Eventually(t, "the token is refused", func() bool { return connect.CodeOf(second(declare())) == connect.CodeUnauthenticated })
}

func TestALoneEmptyNodeWithNoArchiveTellsARevokedTokenNothing(t *testing.T) {
	t.Parallel()
	c, ended, _ := revokedWithoutFirst(t)
	first := model.NodeOf(model.Journal, 1)
	must(t, os.RemoveAll(c.DataDir(first)))
	c.Archive = ""
	c.Start(first)
	wantShut(t, "at an empty node", briefly(ended[:1])...)
}

func TestANodeThatNeedsNoOtherGivesThoseThatDialItTimeBeforeItServes(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	c.Stop(c.Nodes()...)
	began := time.Now()
	c.Start(c.Nodes()...)
	// A dial that is lost takes a second, and the next follows within 200 ms.
	if waited := time.Since(began); waited < 1200*time.Millisecond {
		t.Errorf("it serves after %v", waited)
	}
	c.Wait(c.Submit(returnsOne, nil))
}

func TestAnEmptyFolderFoundsNothingBesideItsArchiveAtAnyStart(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	c.Start(c.Nodes()...)
	c.Submit(ticker, nil)
	awaitArchive(t, operator.Cluster{API: c.Client})
	c.Stop(c.Nodes()...)
	c.Data += "-mistyped"
	for start := range 2 {
		c.Start(c.Nodes()...)
		if _, err := c.Client.RetryingFor(4*time.Second).Submit(t.Context(), &reprisev1.SubmitRequest{Source: returnsOne}); err == nil {
			t.Errorf("at start %d, an empty cluster has taken a job", start+1)
		}
		c.Stop(c.Nodes()...)
	}
}

func TestWorkersGiveUpATopologyThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	ctx, cluster, journals := t.Context(), operator.Cluster{API: c.Client}, nodes(model.Journal, 1, 2, 3)
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	c.Stop(journals[2])
	for _, id := range nodes(model.Agent, 7, 8, 9) {
		must(t, cluster.Revoke(ctx, id.String(), time.Now(), false))
	}
	agreed := func() bool {
		status, err := cluster.Status(ctx)
		return err == nil && !slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool {
			return config.ID(node.Node).Role() == model.Worker && node.TopologyVersion != status.TopologyVersion
		}) && len(status.Nodes) == len(c.Nodes())
	}
	historytest.Eventually(t, "the workers have the latest topology", agreed)
	c.Stop(c.Nodes()...)
	for _, id := range journals[:2] {
		must(t, os.RemoveAll(c.DataDir(id)))
	}
	c.AcceptLoss = true
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(returnsOne, nil))
	historytest.Eventually(t, "the workers have the recovery's topology", agreed)
}

type introducer struct{ said *journalpb.Identity }

func (i introducer) Introduction() proto.Message          { return i.said }
func (introducer) Meet(model.NodeID, proto.Message) error { return nil }

func (introducer) Admit(model.NodeID, proto.Message, proto.Message) error { return nil }

// A removed journal machine still holds its own key, and the one with which earlier releases signed word of growth.
func TestARemovedNodesWordOfGrowthStopsNobody(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive"})
	c.Start(c.Nodes()...)
	lineage := c.OpenArchive().Lineage()
	ctx, cluster, leaver := t.Context(), operator.Cluster{API: c.Client}, model.NodeOf(model.Journal, 4)
	key := addJournal(t, c, cluster, leaver)
	must(t, cluster.Remove(ctx, leaver, 0))

	signing, err := c.SigningKey()
	must(t, err)
	mac := hmac.New(sha256.New, signing.Seed())
	fmt.Fprintf(mac, "growth %q %q %d %d", c.ID, lineage, 0, 9)
	word := &journalpb.Growth{Journals: 9, Signature: mac.Sum(nil)}

	holder := atFirst(t, c, c.Client.Config().Token)
	settings := holder.Config()
	settings.Token, settings.Growth = pki.NewToken(), base64.RawURLEncoding.EncodeToString(model.Marshal(word))
	stranger, err := client.New(settings)
	must(t, err)
	defer stranger.Close()
	if err := second(stranger.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{}))); err == nil {
		t.Error("an unknown token is let in")
	}

	signed := &journalpb.Growth{Journals: 9, Lineage: lineage}
	signed.Signature, signed.Certificate, err = key.Sign(fmt.Sprintf("growth %q %q 0 9", c.ID, lineage))
	must(t, err)

	// The first link shows that journal-2 knows of the removal.
	for _, shown := range []*journalpb.Growth{nil, word, signed} {
		mesh, err := live.Start(live.Config{
			TLS: key, Peers: c.MeshAddresses(), Log: slog.New(slog.DiscardHandler),
			Introducer: introducer{&journalpb.Identity{Name: &journalpb.ClusterName{Id: c.ID, Lineage: lineage}, Growth: shown}},
		})
		must(t, err)
		historytest.Eventually(t, "journal-2 tells it that it is removed", func() bool {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			answer, _ := mesh.Call(ctx, actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortMonitor}, &reprisev1.NodeStatus{})
			noted, _ := answer.(*meshpb.StatusNoted)
			return noted.GetRemoved()
		})
		mesh.Close()
	}

	// A node that has heard such word takes no job before it has checked it.
	for _, journal := range c.Journals[:2] {
		for _, shown := range []*journalpb.Growth{word, signed} {
			settings := holder.Config()
			settings.Endpoints, settings.Growth = []string{"https://" + journal.API}, base64.RawURLEncoding.EncodeToString(model.Marshal(shown))
			direct, err := client.New(settings)
			must(t, err)
			defer direct.Close()
			must(t, second(direct.Submit(ctx, &reprisev1.SubmitRequest{Source: returnsOne})))
		}
	}
}

func TestARemovedNodesWordStopsNoNodeThatMissedTheRemoval(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive"})
	c.Start(c.Nodes()...)
	ctx, cluster, first, leaver := t.Context(), operator.Cluster{API: c.Client}, model.NodeOf(model.Journal, 1), model.NodeOf(model.Journal, 4)
	word := &journalpb.Growth{Journals: 9, Lineage: c.OpenArchive().Lineage()}
	var err error
	word.Signature, word.Certificate, err = addJournal(t, c, cluster, leaver).Sign(fmt.Sprintf("growth %q %q 0 9", c.ID, word.Lineage))
	must(t, err)
	c.Stop(first)
	must(t, cluster.Remove(ctx, leaver, 0))
	others := slices.Concat(nodes(model.Journal, 2, 3), nodes(model.Worker, 1, 2))
	c.Stop(others...)

	c.Archive = "" // which would tell of the removal
	c.Start(first)
	settings := atFirst(t, c, c.Client.Config().Token).Config()
	settings.Growth = base64.RawURLEncoding.EncodeToString(model.Marshal(word))
	bearer, err := client.New(settings)
	must(t, err)
	defer bearer.Close()
	must(t, second(client.Call(ctx, bearer.RetryingFor(time.Minute), client.API.GetCluster, &reprisev1.GetClusterRequest{})))
	c.Start(others...)
	must(t, second(bearer.RetryingFor(time.Minute).Submit(ctx, &reprisev1.SubmitRequest{Source: returnsOne})))
}

func TestASessionOutlastsTheControlLanesOutage(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	job := c.Submit("def main(args):\n    m = recv()\n    sleep(1)\n    reply(m.origin, 7)\n", nil)
	holder := atFirst(t, c, c.Client.Config().Token)
	open := wantOpen(t, waysOfToken(t, "an operator", holder, false)...)
	const patience = 6 * time.Second
	replies := make(chan *reprisev1.Reply, 1)
	session, err := holder.RetryingFor(patience).OpenSession(t.Context(), func(reply *reprisev1.Reply) { replies <- reply })
	must(t, err)
	defer session.Close()
	must(t, session.Send(t.Context(), client.Message{Job: job.Id, WantReply: true}))

	c.Stop(nodes(model.Journal, 2, 3)...)
	wantEnded(t, open)
	time.Sleep(patience + 3*time.Second)
	must(t, session.Err())
	c.Start(nodes(model.Journal, 2, 3)...)
	select {
	case <-replies:
	case <-session.Done():
		t.Fatal(session.Err())
	case <-time.After(time.Minute):
		t.Fatal("the reply has not come")
	}
}
