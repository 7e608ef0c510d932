package restore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/replay"
)

func newCluster(t *testing.T, shape local.Shape) *nodetest.Cluster {
	shape.CheckpointEvery = 300 * time.Millisecond
	c := nodetest.New(t, shape)
	c.KeepLocal = config.Duration{Duration: time.Nanosecond}
	return c
}

// ring has parts in every lane, so it needs both decisions and crossings.
func ring(hops string) *reprisev1.JobSpec {
	return &reprisev1.JobSpec{Parts: 3, ArgsJson: `{"hops": ` + hops + `}`}
}

func nodesOf(c *nodetest.Cluster, role model.Role) []model.NodeID {
	return slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id.Role() != role })
}

// awaitReleased waits until no journal node holds an epoch any more.
func awaitReleased(t *testing.T, c *nodetest.Cluster, epoch uint64) {
	t.Helper()
	historytest.Eventually(t, "the logs to be compacted", func() bool {
		kept, _, err := archive.OpenAt(t.Context(), c.ArchiveLocation(), lineageOf(t, c))
		if err != nil {
			return false
		}
		defer kept.Close()
		for lane := range model.LaneID(c.Lanes + 1) {
			var number uint64
			for ; ; number++ {
				segment, err := kept.Summary(t.Context(), lane, number)
				if err != nil {
					return false
				}
				if segment.End.Epoch > epoch {
					break
				}
			}
			for _, id := range nodesOf(c, model.Journal) {
				files, _ := filepath.Glob(filepath.Join(c.DataDir(id), "history", fmt.Sprintf("lane-%d", lane), "*.index"))
				if len(files) > 0 && filepath.Base(files[0]) <= fmt.Sprintf("%012d.index", number) {
					return false
				}
			}
		}
		return true
	})
}

func wipe(t *testing.T, c *nodetest.Cluster, ids ...model.NodeID) {
	t.Helper()
	c.Stop(ids...)
	for _, id := range ids {
		if err := os.RemoveAll(c.DataDir(id)); err != nil {
			t.Fatal(err)
		}
	}
	c.Start(ids...)
}

func wantReplay(t *testing.T, src history.Source) *replay.Report {
	t.Helper()
	report, err := replay.Grid(t.Context(), src, replay.Options{Workers: 2})
	if err != nil || report.Divergence != nil || report.EpochsVerified != uint64(report.Through) {
		t.Fatalf("replay: %+v, %v", report, err)
	}
	return report
}

// wantJob checks that an ended job can be looked up and replayed, and still has its logs.
func wantJob(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job, logs []*reprisev1.Block) {
	t.Helper()
	got := c.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.EndEpoch})
	if len(logs) == 0 || !slices.EqualFunc(got, logs, func(a, b *reprisev1.Block) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %d blocks that differ from the %d wanted", len(got), len(logs))
	}
	verdict, err := c.Client.ReplayJob(t.Context(), job.Id, nil)
	if err != nil || len(verdict.Divergences) > 0 || verdict.EpochsVerified == 0 {
		t.Fatalf("replay of job %d: %v, %v", job.Id, verdict, err)
	}
}

// wantEachHopOnce checks that a relay has gone on after an epoch, and has neither lost nor repeated a message.
func wantEachHopOnce(t *testing.T, c *nodetest.Cluster, job *reprisev1.Job, through, after uint64) {
	t.Helper()
	var count int64
	var last uint64
	for _, b := range c.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: through, Kinds: []string{"telemetry"}}) {
		if n := b.Records[0].GetTelemetry().GetInts()[0]; n != count {
			t.Fatalf("hop %d is numbered %d", count, n)
		}
		count, last = count+1, b.Epoch
	}
	if last <= after {
		t.Fatalf("the running job's last hop is in epoch %d, and not after %d", last, after)
	}
}

// restoreAll calls between after each node.
func restoreAll(t *testing.T, c *nodetest.Cluster, from string, between func()) (end restore.End) {
	t.Helper()
	for _, id := range nodesOf(c, model.Journal) {
		options := restore.Options{From: from, Archive: c.ArchiveLocation(), Setting: c.Archive, Topology: c.Topology(), Node: id, Dir: c.DataDir(id), Cluster: c.ID}
		got, err := restore.Node(t.Context(), options)
		if err != nil || (end.Epoch != 0 && !reflect.DeepEqual(got, end)) {
			t.Fatalf("%s was restored through %+v, %v; others through %+v", id, got, err, end)
		}
		end = got
		between()
		if _, err := restore.Node(t.Context(), options); err == nil || !strings.Contains(err.Error(), "already holds a journal") {
			t.Fatalf("restoring over a journal: %v", err)
		}
	}
	return end
}

func TestHistoryOutlivesLogsCachesAndTheCluster(t *testing.T) {
	old := newCluster(t, local.Shape{Archive: "archive"})
	old.Start(old.Nodes()...)
	endless := old.Submit(nodetest.Relay, ring("1000000"))
	job := old.Wait(old.Submit(nodetest.Relay, ring("40")))
	logs := old.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.EndEpoch})

	// The job is now only in the archive, without its carried bytes or its telemetry.
	awaitReleased(t, old, job.EndEpoch)
	wipe(t, old, nodesOf(old, model.Worker)...)
	wantJob(t, old, job, logs)
	wipe(t, old, model.NodeOf(model.Journal, 1))
	wantJob(t, old, job, logs)
	saved, err := old.History().Hashes(t.Context(), 1, wantReplay(t, old.History()).Through)
	if err != nil {
		t.Fatal(err)
	}
	old.Stop(old.Nodes()...)

	offline, err := keeper.OpenArchive(t.Context(), old.ArchiveLocation(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer offline.Close()
	replayed := wantReplay(t, offline.Source())

	// The new cluster has other nodes, and a lane more.
	c := newCluster(t, local.Shape{Archive: "archive", Journals: 4, Lanes: 3, Workers: 4})
	end := restoreAll(t, c, old.ArchiveLocation(), func() {})
	if end.Epoch != replayed.Through || end.Hash != replayed.Hash || uint64(end.Epoch) < job.EndEpoch ||
		(int(end.Epoch) <= len(saved) && end.Hash != saved[end.Epoch-1]) {
		t.Fatalf("restored through %+v; the archive replays as %+v", end, replayed)
	}
	c.Start(c.Nodes()...)
	next := c.Wait(c.Submit(nodetest.Relay, ring("20")))
	if next.Id <= job.Id+1 || next.StartEpoch <= uint64(end.Epoch) {
		t.Fatalf("the first new job is %v", next)
	}
	wantJob(t, c, job, logs)

	wantEachHopOnce(t, c, endless, next.EndEpoch, uint64(end.Epoch)+1)
	awaitReleased(t, c, next.EndEpoch)
	wantReplay(t, c.History())
}

func TestRehearsalWhileTheOldClusterRuns(t *testing.T) {
	old := newCluster(t, local.Shape{Archive: "archive"})
	old.Start(old.Nodes()...)
	old.Submit(nodetest.Relay, ring("1000000"))
	grow := func() { awaitReleased(t, old, old.Wait(old.Submit(nodetest.Relay, ring("3"))).EndEpoch) }
	grow()
	c := newCluster(t, local.Shape{Archive: "archive"})
	restoreAll(t, c, old.ArchiveLocation(), grow)
	c.Start(c.Nodes()...)
	c.Wait(c.Submit(nodetest.Relay, ring("10")))
	wantReplay(t, c.History())
	wantReplay(t, old.History())
}

func TestAnArchiveThatHangsOrRefusesStallsNoJob(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	refuse := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-refuse:
			w.WriteHeader(http.StatusForbidden)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(store.Close)
	// A founding waits for its archive.
	c := newCluster(t, local.Shape{})
	c.Start(c.Nodes()...)
	c.Stop(c.Nodes()...)
	c.Archive = "s3://journal?region=us-east-1&use_path_style=true&endpoint=" + store.URL
	c.Start(c.Nodes()...)
	job := c.Wait(c.Submit(nodetest.Relay, ring("60")))
	wantJob(t, c, job, c.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.EndEpoch}))

	close(refuse)
	historytest.Eventually(t, "the cluster to report the archive", func() bool {
		status, err := client.Call(t.Context(), c.Client, client.API.GetCluster, &reprisev1.GetClusterRequest{})
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "not being archived")
	})
	c.Wait(c.Submit(nodetest.Relay, ring("10")))
	wantReplay(t, c.History())
}

func TestAnEmptyOrMissingArchiveIsNamed(t *testing.T) {
	for _, from := range []string{t.TempDir(), filepath.Join(t.TempDir(), "typo")} {
		_, err := restore.Node(t.Context(), restore.Options{From: from, Archive: t.TempDir(), Dir: t.TempDir()})
		if err == nil || !strings.Contains(err.Error(), from) {
			t.Errorf("got %v", err)
		}
	}
}

// The configuration of a cluster that has grown still has the lanes that it was founded with.
func TestARestoreAddsTheLanesThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	old := newCluster(t, local.Shape{Archive: "archive", Lanes: 3})
	old.Start(old.Nodes()...)
	endless := old.Submit(nodetest.Relay, ring("1000000"))
	awaitArchived(t, old, old.Wait(old.Submit(nodetest.Relay, ring("10"))).EndEpoch)
	old.Stop(old.Nodes()...)

	c := newCluster(t, local.Shape{Archive: "archive", Journals: 4, Lanes: 1})
	end := restoreAll(t, c, old.ArchiveLocation(), func() {})
	for range 2 {
		c.Start(c.Nodes()...)
		wantEachHopOnce(t, c, endless, c.Wait(c.Submit(nodetest.Relay, ring("20"))).EndEpoch, uint64(end.Epoch)+1)
		wantReplay(t, c.History())
		c.Stop(c.Nodes()...)
	}
}
