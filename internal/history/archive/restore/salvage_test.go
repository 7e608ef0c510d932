package restore_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// copyLess copies an archive, less what matches some patterns.
func copyLess(t *testing.T, from string, patterns ...string) string {
	t.Helper()
	to := t.TempDir()
	err := os.CopyFS(to, os.DirFS(from))
	for _, pattern := range patterns {
		names, _ := filepath.Glob(filepath.Join(to, "lineage-*", pattern))
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(name))
		}
		if err != nil || len(names) == 0 {
			t.Fatalf("%d objects match %s: %v", len(names), pattern, err)
		}
	}
	return to
}

func restorePartly(t *testing.T, from string) (c *nodetest.Cluster, end restore.End) {
	t.Helper()
	c = newCluster(t, local.Shape{Archive: "archive", Lanes: 1, Workers: 2})
	for _, id := range nodesOf(c, model.Journal) {
		o := restore.Options{From: from, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID}
		if end.Epoch == 0 {
			if _, err := restore.Node(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--partial") {
				t.Fatalf("a restore that is not partial: %v", err)
			}
		}
		o.Partial = true
		got, err := restore.Node(t.Context(), o)
		if err != nil || got.Losses == nil || end.Epoch != 0 && got.Hash != end.Hash {
			t.Fatalf("%s was restored through %+v, %v; others through %+v", id, got, err, end)
		}
		end = got
	}
	return c, end
}

func TestAPartialRestoreSavesWhatLiesAroundALoss(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs clusters")
	}
	t.Parallel()
	old := newCluster(t, local.Shape{Archive: "archive", Lanes: 1, Workers: 2})
	old.Start(old.Nodes()...)
	old.Submit("def main(args):\n  while True: sleep(0.5)", nil) // An idle cluster seldom takes a checkpoint.
	from := old.ArchiveLocation()
	// beyond waits until every lane has more segments than a count, and the archive an epoch. It returns how many the longest then has.
	beyond := func(count, epoch uint64) (most uint64) {
		historytest.Eventually(t, "more segments", func() bool {
			time.Sleep(100 * time.Millisecond)
			kept, at, err := archive.OpenAt(t.Context(), from, nil)
			if err == nil {
				most, err = slices.Max(at.Extent), kept.Close()
			}
			return err == nil && slices.Min(at.Extent) > count && at.Epoch > epoch
		})
		return most
	}
	early := old.Wait(old.Submit(nodetest.Relay, ring("5")))
	lost := beyond(0, early.EndEpoch)
	beyond(lost+2, 0)
	late := old.Wait(old.Submit(nodetest.Relay, ring("5")))
	logs := old.Logs(&reprisev1.LogsRequest{Job: late.Id, ThroughEpoch: late.EndEpoch})
	middle := beyond(beyond(0, late.EndEpoch)+1, 0)
	kept := old.OpenArchive()
	beyond(middle+2, 0)
	after, err := kept.Summary(t.Context(), 1, middle+2)
	if err != nil {
		t.Fatal(err)
	}
	awaitReleased(t, old, after.End.Epoch) // Every shard then has a later checkpoint.
	historytest.Eventually(t, "a copy of the catalog", func() bool {
		latest, _ := kept.Copies(model.ControlLane).Latest(t.Context(), math.MaxUint64)
		return latest.GetSegments() > middle
	})
	last := model.Epoch(old.Wait(old.Submit(nodetest.Relay, ring("1"))).EndEpoch)
	beyond(0, uint64(last))
	old.Stop(old.Nodes()...)
	segment := func(lane string, number uint64) string { return fmt.Sprintf("lane-%s/%012d.*", lane, number) }
	gone := []string{segment("1", middle)}
	for number := range lost {
		gone = append(gone, segment("?", number))
	}

	t.Run("before the checkpoints", func(t *testing.T) {
		c, end := restorePartly(t, copyLess(t, from, append(gone, "origin", "../cluster")...))
		if losses := end.Losses; end.Epoch < last || !losses.Origin || losses.JobsThrough != 0 || len(losses.Stretches) != 3 ||
			losses.Stretches[0].Segments != lost || uint64(losses.Stretches[0].ThroughEpoch) < early.EndEpoch {
			t.Fatalf("restored through epoch %d of %d, less %+v", end.Epoch, last, *losses)
		}
		c.Start(c.Nodes()...)
		wantJob(t, c, late, logs)
		if _, err := c.Client.ReplayJob(t.Context(), early.Id, nil); !cluster.Damaged(err) {
			t.Errorf("replay of a job that is lost: %v", err)
		}

		// Only the copy of the catalog still knows the early job.
		c.Stop(c.Nodes()...)
		for _, id := range nodesOf(c, model.Journal) {
			if err := os.RemoveAll(filepath.Join(c.DataDir(id), keeper.Folder)); err != nil {
				t.Fatal(err)
			}
		}
		c.Start(c.Nodes()...)
		answer, err := c.History().Catalog(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: early.Id}}, end.Epoch)
		if jobs := answer.GetJobs(); err != nil || len(jobs) != 1 || !proto.Equal(jobs[0].Result, early.Result) {
			t.Errorf("the catalog has %v, %v", answer, err)
		}
		wantJob(t, c, late, logs)
		awaitHashed(t, c, c.Wait(c.Submit(nodetest.Relay, ring("5"))).EndEpoch)
	})
	t.Run("and with the copies of the catalog", func(t *testing.T) {
		c, end := restorePartly(t, copyLess(t, from, append(gone, "tables-0")...))
		if end.Losses.JobsThrough < early.Id {
			t.Errorf("got %+v", *end.Losses)
		}
		c.Start(c.Nodes()...)
		if _, err := c.History().Catalog(t.Context(), &journalpb.Query{Kind: &journalpb.Query_Job{Job: late.Id}}, end.Epoch); err != nil {
			t.Fatal(err)
		}
		status, err := operator.Cluster{API: c.Client}.Status(t.Context())
		if problems := strings.Join(status.GetProblems(), "\n"); err != nil || strings.Contains(problems, "catalog may lack") {
			t.Errorf("the accepted loss is still a problem: %s, %v", problems, err)
		}
	})
	t.Run("after the checkpoints", func(t *testing.T) {
		whole, at, err := archive.OpenAt(t.Context(), from, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer whole.Close()
		// The segment that holds the archive's last epoch is needed. One after it shows that it is lost.
		number := at.Extent[1] - 2
		for s, _ := whole.Summary(t.Context(), 1, number); s.GetStart().GetEpoch() > at.Epoch; s, _ = whole.Summary(t.Context(), 1, number) {
			number--
		}
		c, end := restorePartly(t, copyLess(t, from, append(gone, segment("1", number))...))
		if uint64(end.Epoch) >= at.Epoch || uint64(end.Epoch) < late.EndEpoch || !strings.Contains(end.Losses.String(), "ends before them") {
			t.Fatalf("restored through epoch %d of %d: %s", end.Epoch, at.Epoch, end.Losses)
		}
		c.Start(c.Nodes()...)
		awaitHashed(t, c, c.Wait(c.Submit(nodetest.Relay, ring("5"))).EndEpoch)
		wantJob(t, c, late, logs)
	})
}
