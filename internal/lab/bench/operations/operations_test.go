package operations

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

const (
	// resident holds 8 KiB of state that does not compress, until it is told anything.
	resident = `
def main(args):
    state = word.stream(1024, args["seed"])
    recv()
    return len(state)
`
	// talker emits its records in batches of 100, 5,000 to an epoch.
	talker = `
def main(args):
    for i in range(args["records"] // 100):
        emit_each("t", word.stream(100, i))
        if i % 50 == 49:
            sleep(0.01)
`
	trivial = "def main(args):\n    return 1\n"

	parallelCalls = 256
	poll          = 5 * time.Millisecond
	patience      = 3 * time.Minute
)

type size struct {
	name                       string
	jobs, records, sourceLines int
}

// BenchmarkOperations reports the median and the longest of b.N runs of each operation. Use -benchtime 5x.
func BenchmarkOperations(b *testing.B) {
	for _, s := range []size{{"small", 10, 1000, 10}, {"large", 20_000, 5_000_000, 20_000}} {
		b.Run(s.name, func(b *testing.B) {
			c := &cluster{Cluster: nodetest.New(b, local.Shape{}), size: s}
			c.CheckpointEvery = config.Duration{Duration: time.Hour}
			c.Start(c.Nodes()...)
			c.fill(b)
			for _, op := range []struct {
				name string
				run  func(*testing.B)
			}{
				{"submit", c.submit}, {"submit-and-wait", c.submitAndWait}, {"submit-new-program", c.submitNewProgram},
				{"status", c.status}, {"list-jobs", c.listJobs}, {"cluster-status", c.clusterStatus},
				{"logs-quiet-job", c.quietLogs}, {"logs-last-epoch", c.lastLogs}, {"logs-all", c.allLogs},
				{"checkpoint", c.checkpoint}, {"restart-worker", c.restartWorker}, {"restart-journal", c.restartJournal},
				{"restart-cluster", c.restartCluster}, {"logs-all-uncached", c.uncachedLogs}, {"empty-disk", c.emptyDisk},
			} {
				b.Run(op.name, func(b *testing.B) { c.measure(b, op.run) })
			}
		})
	}
}

type cluster struct {
	*nodetest.Cluster
	size
	quiet, talked *reprisev1.Job
	programs      int
	// began is when the operation did. One that needs preparing sets it again.
	began time.Time
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

func (c *cluster) measure(b *testing.B, run func(*testing.B)) {
	var times []time.Duration
	for b.Loop() {
		c.began = time.Now()
		run(b)
		times = append(times, time.Since(c.began))
	}
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1e3, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1e3, "longest-ms")
}

func (c *cluster) fill(b *testing.B) {
	c.submitAndWait(b) // by then the workers have their shards
	c.quiet = c.Submit(resident, &reprisev1.JobSpec{ArgsJson: `{"seed": 0}`})
	c.talked = c.Wait(c.Submit(talker, &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"records": %d}`, c.records)}))
	began := time.Now()
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i := range c.jobs {
		group.Go(func() error {
			spec := &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"seed": %d}`, i<<20)}
			_, err := c.Client.Submit(b.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: resident, Spec: spec})
			return err
		})
	}
	must(b, group.Wait())
	b.Logf("submitted %d jobs in %v", c.jobs, time.Since(began))
	c.awaitVerified(b)
}

func (c *cluster) submit(*testing.B)        { c.Submit(trivial, nil) }
func (c *cluster) submitAndWait(*testing.B) { c.Wait(c.Submit(trivial, nil)) }

func (c *cluster) submitNewProgram(*testing.B) {
	c.programs++
	c.Submit(fmt.Sprintf("def main(args):\n    x = %d\n", c.programs)+strings.Repeat("    x = (x * 31 + 7) % 1000\n", c.sourceLines), nil)
}

func (c *cluster) status(b *testing.B) {
	_, err := c.Client.Job(b.Context(), c.quiet.Id)
	must(b, err)
}

func (c *cluster) listJobs(b *testing.B) {
	_, err := client.Call(b.Context(), c.Client, client.API.ListJobs, &reprisev1.ListJobsRequest{Limit: 100})
	must(b, err)
}

func (c *cluster) clusterStatus(b *testing.B) {
	c.await(b, true, func(*reprisev1.GetClusterResponse) bool { return true })
}

func (c *cluster) count(b *testing.B, req *reprisev1.LogsRequest) (blocks, records int) {
	must(b, c.Client.Logs(b.Context(), req, func(response *reprisev1.LogsResponse) error {
		blocks += len(response.Blocks)
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				records += len(record.GetTelemetry().GetInts())
			}
		}
		return nil
	}))
	if blocks == 0 {
		b.Fatal("the query found nothing")
	}
	return blocks, records
}

func (c *cluster) quietLogs(b *testing.B) { c.count(b, &reprisev1.LogsRequest{Job: c.quiet.Id}) }

func (c *cluster) lastLogs(b *testing.B) {
	c.count(b, &reprisev1.LogsRequest{Job: c.talked.Id, FromEpoch: max(c.talked.EndEpoch, 10) - 10})
}

func (c *cluster) allLogs(b *testing.B) {
	if _, records := c.count(b, &reprisev1.LogsRequest{Job: c.talked.Id}); records != c.records {
		b.Fatalf("got %d of %d records", records, c.records)
	}
}

// uncachedLogs reads them with every worker's cache wiped, so that they are derived again.
func (c *cluster) uncachedLogs(b *testing.B) {
	c.Stop(c.Nodes()...)
	for _, id := range c.Nodes() {
		must(b, os.RemoveAll(filepath.Join(c.DataDir(id), "telemetry")))
	}
	c.Start(c.Nodes()...)
	c.awaitVerified(b)
	c.began = time.Now()
	c.allLogs(b)
}

// checkpoint lasts until every shard's state is saved in its lane.
func (c *cluster) checkpoint(b *testing.B) {
	taken, err := client.CallSlow(b.Context(), c.Client, time.Second, client.API.Checkpoint, &reprisev1.CheckpointRequest{})
	must(b, err)
	c.await(b, false, func(status *reprisev1.GetClusterResponse) bool {
		return !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.CheckpointEpoch < taken.Epoch })
	})
}

// restart stops nodes, and times from their start until a new job has run and been verified.
func (c *cluster) restart(b *testing.B, ids ...model.NodeID) {
	c.Stop(ids...)
	c.began = time.Now()
	c.Start(ids...)
	c.submitAndWait(b)
	c.awaitVerified(b)
}

func (c *cluster) restartWorker(b *testing.B)  { c.restart(b, model.NodeOf(model.Worker, 1)) }
func (c *cluster) restartCluster(b *testing.B) { c.restart(b, c.Nodes()...) }
func (c *cluster) restartJournal(b *testing.B) { c.rejoin(b, false) }
func (c *cluster) emptyDisk(b *testing.B)      { c.rejoin(b, true) }

// rejoin times a journal node from its start until each of its replicas has caught up and may vote.
func (c *cluster) rejoin(b *testing.B, wiped bool) {
	id := model.NodeOf(model.Journal, 3)
	c.Stop(id)
	if wiped {
		b.ReportMetric(float64(folderBytes(b, filepath.Join(c.DataDir(id), "wal")))/1e6, "log-MB")
		must(b, os.RemoveAll(c.DataDir(id)))
	}
	c.began = time.Now()
	c.Start(id)
	c.await(b, true, func(status *reprisev1.GetClusterResponse) bool {
		return slices.ContainsFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool {
			return n.Node == id.String() && n.Ready && n.StartedAt.AsTime().After(c.began)
		})
	})
}

func folderBytes(b *testing.B, dir string) (total int64) {
	must(b, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return err
	}))
	return total
}

func (c *cluster) awaitVerified(b *testing.B) {
	var epoch uint64
	c.await(b, false, func(status *reprisev1.GetClusterResponse) bool {
		if epoch == 0 {
			epoch = status.Epoch
		}
		return epoch > 0 && status.VerifiedEpoch >= epoch
	})
}

func (c *cluster) await(b *testing.B, withNodes bool, done func(*reprisev1.GetClusterResponse) bool) {
	for deadline := time.Now().Add(patience); ; time.Sleep(poll) {
		status, err := client.CallSlow(b.Context(), c.Client, time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{WithNodes: withNodes})
		must(b, err)
		if done(status) {
			return
		}
		if time.Now().After(deadline) {
			b.Fatalf("gave up after %v: %v", patience, status)
		}
	}
}
