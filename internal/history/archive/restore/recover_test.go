package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// relay keeps crossings going between its two parts, until it has made so many hops.
const relay = `
def main(args):
    n = 0 if part() == 0 else recv().value
    while n < args["hops"]:
        sleep(0.01)
        send(pid(1 - part(), 0), n + 1)
        n = recv().value
    send(pid(1 - part(), 0), n)
`

func relayOf(hops int) *reprisev1.JobSpec {
	return &reprisev1.JobSpec{Parts: 2, ArgsJson: fmt.Sprintf(`{"hops": %d}`, hops)}
}

func replicasOf(c *nodetest.Cluster, lane int) (nodes []model.NodeID) {
	for _, id := range c.Topology().Lanes[lane].Replicas {
		nodes = append(nodes, model.NodeID(id))
	}
	return nodes
}

func destroy(t *testing.T, c *nodetest.Cluster, ids ...model.NodeID) {
	t.Helper()
	c.Stop(c.Nodes()...)
	for _, id := range ids {
		if err := os.RemoveAll(c.DataDir(id)); err != nil {
			t.Fatal(err)
		}
	}
}

func awaitHashed(t *testing.T, c *nodetest.Cluster, epoch uint64) {
	t.Helper()
	if _, err := c.History().Await(t.Context(), model.Epoch(epoch)); err != nil {
		t.Fatal(err)
	}
}

// lineageOf names that of the cluster's first journal node.
func lineageOf(t *testing.T, c *nodetest.Cluster) *historypb.Origin {
	const checksumBytes = 8
	file, err := os.ReadFile(filepath.Join(c.DataDir(c.Nodes()[0]), identity.FileName))
	noError(t, err)
	saved := new(journalpb.Identity)
	noError(t, proto.Unmarshal(file[:len(file)-checksumBytes], saved))
	return &historypb.Origin{Lineage: archive.LineageOf(saved.Name)}
}

func awaitArchived(t *testing.T, c *nodetest.Cluster, epoch uint64) {
	t.Helper()
	historytest.Eventually(t, "the archive", func() bool {
		kept, at, err := archive.OpenAt(t.Context(), c.ArchiveLocation(), lineageOf(t, c))
		return err == nil && kept.Close() == nil && at.Epoch > epoch
	})
}

func TestARecoveryGoesOnFromTheBestLogsThatFit(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		journals, lane, lost int
		archive              string
		behind               bool
	}{
		{3, 0, 2, "", false},
		{3, 1, 2, "archive", false},
		{3, 0, 3, "archive", false},
		{4, 0, 2, "", true},
		{4, 1, 2, "archive", true},
		{5, 1, 2, "", true},
		{5, 2, 3, "archive", false},
		{6, 0, 2, "archive", true},
		{6, 2, 2, "", true},
		{6, 2, 3, "archive", false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, local.Shape{Journals: test.journals, Replicas: 3, Workers: 2, Archive: test.archive})
			c.Start(c.Nodes()...)
			// The relay runs across the loss, so a crossing that is lost or doubled would stop it.
			running, kept := c.Submit(relay, relayOf(400)), c.Wait(c.Submit(relay, relayOf(4)))
			if awaitHashed(t, c, kept.EndEpoch+50); test.archive != "" {
				awaitArchived(t, c, kept.EndEpoch)
			}
			replicas := replicasOf(c, test.lane)
			last := replicas[2]
			if test.behind {
				c.Stop(last)
				awaitHashed(t, c, c.Wait(c.Submit(relay, relayOf(10))).EndEpoch)
			}
			destroy(t, c, replicas[:test.lost]...)

			c.AcceptLoss = true
			c.Start(slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id == last })...)
			time.Sleep(4 * time.Second) // The others must not go on alone.
			c.Start(last)
			if job := c.Wait(kept); job.EndEpoch != kept.EndEpoch {
				t.Fatalf("the job that was saved everywhere ended in epoch %d, and now in %d", kept.EndEpoch, job.EndEpoch)
			}
			c.Wait(running)

			c.AcceptLoss = false
			c.Stop(c.Nodes()...)
			c.Start(c.Nodes()...)
			end := c.Wait(c.Submit(relay, relayOf(4))).EndEpoch
			awaitHashed(t, c, end)
			wantReplay(t, c.History())
			if test.archive != "" {
				c.Submit(relay, relayOf(1<<30))
				awaitArchived(t, c, end)
			}
		})
	}
}

func TestTheFlagCostsASoundClusterNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Journals: 4, Replicas: 3, Workers: 2})
	c.Start(c.Nodes()...)
	running, journals := c.Submit(relay, relayOf(200)), nodesOf(c, model.Journal)
	c.AcceptLoss = true
	c.Stop(journals[0])
	c.Start(journals[0])
	last := c.Submit(relay, relayOf(4))
	c.Stop(c.Nodes()...)
	c.Start(c.Nodes()...)
	c.Wait(last)
	awaitHashed(t, c, c.Wait(running).EndEpoch)
	wantReplay(t, c.History())
	if aside, _ := filepath.Glob(filepath.Join(c.DataDir(journals[0]), "..", "*", "wal-before-*")); len(aside) > 0 {
		t.Fatalf("logs were given up: %v", aside)
	}
}

func TestALaneWithNoLogLeftDoesNotTakeTheOthersWithIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Journals: 6, Replicas: 3, Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	awaitHashed(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch+20)
	destroy(t, c, replicasOf(c, 1)...)
	var nodes sync.WaitGroup
	for _, id := range nodesOf(c, model.Journal) {
		nodes.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := node.Run(ctx, node.Options{Cluster: c.Cluster, ID: id, AcceptLoss: true, Log: node.NewLog(t.Output(), id)})
			if err == nil || !strings.Contains(err.Error(), "no log of lane 1 is left") {
				t.Errorf("the error of %s: %v", id, err)
			}
		})
	}
	nodes.Wait()
}

func TestWorkersThatRunOnThroughARecoveryBringNothingThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Workers: 2})
	c.Start(c.Nodes()...)
	running, journals := c.Submit(relay, relayOf(300)), nodesOf(c, model.Journal)
	awaitHashed(t, c, c.Wait(c.Submit(relay, relayOf(4))).EndEpoch+20)
	c.Stop(journals[2])
	c.Wait(c.Submit(relay, relayOf(10)))
	c.Stop(journals...)
	for _, id := range journals[:2] {
		if err := os.RemoveAll(c.DataDir(id)); err != nil {
			t.Fatal(err)
		}
	}
	c.AcceptLoss = true
	c.Start(journals...)
	awaitHashed(t, c, c.Wait(running).EndEpoch)
	wantReplay(t, c.History())
}

func TestOnlyTheOperatorWritesANodeOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, local.Shape{Workers: 2})
	c.Start(c.Nodes()...)
	kept, journals := c.Wait(c.Submit(relay, relayOf(4))), nodesOf(c, model.Journal)
	awaitHashed(t, c, kept.EndEpoch+20)
	destroy(t, c, journals[:2]...)

	c.AcceptLoss = true
	c.Start(c.Nodes()[1:]...)
	historytest.Eventually(t, "word of who is waited for", func() bool {
		_, err := client.Call(t.Context(), c.Client.RetryingFor(time.Millisecond), client.API.ListJobs, &reprisev1.ListJobsRequest{})
		return err != nil && strings.Contains(err.Error(), "waiting for journal-1, which may hold the best log")
	})
	c.Stop(journals[2])
	c.Lost = journals[:1]
	c.Start(journals[2])
	c.Wait(c.Submit(relay, relayOf(4)))
}
