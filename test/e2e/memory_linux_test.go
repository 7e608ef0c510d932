package e2e

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	// No node may ever hold more than its budget. The kernel's cap is higher, because it
	// also counts the address space that Go has given back.
	budgetMiB = 1024
	capMiB    = budgetMiB * 4 / 3

	// hoarder keeps args["mib"] in each part, well within a part's limit.
	hoarder = `
def main(args):
    kept = [mix(words(args["piece"] << 7)) for _ in range((args["mib"] << 10) // args["piece"])]
    emit("kept", len(kept))
    recv(kind = "finish")
    return len(kept)
`
)

// cappedCluster has nodes that the kernel refuses more than capMiB.
type cappedCluster struct {
	*local.Cluster
	t   *testing.T
	api *client.Client
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func newCappedCluster(t *testing.T) *cappedCluster {
	c := &cappedCluster{Cluster: must(local.Create(t.TempDir(), local.Shape{}))(t), t: t}
	c.Binary, c.NodeMemoryMiB = reprise, budgetMiB
	must(0, c.Save())(t)
	t.Cleanup(func() { must(0, c.Stop())(t) })
	must(0, c.Start(t.Context()))(t)
	for _, id := range c.Nodes() {
		must(0, unix.Prlimit(c.PID(id), unix.RLIMIT_DATA, &unix.Rlimit{Cur: capMiB << 20, Max: capMiB << 20}, nil))(t)
	}
	c.api = must(c.Client())(t).RetryingFor(commandLimit)
	t.Cleanup(c.api.Close)
	return c
}

// hoard starts a job whose parts each keep mib, in pieces of that many KiB.
func (c *cappedCluster) hoard(ctx context.Context, parts uint32, mib, piece int) *reprisev1.Job {
	return must(c.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "hoarder.star", Source: hoarder, Spec: &reprisev1.JobSpec{
		Parts: parts, ArgsJson: `{"mib": ` + strconv.Itoa(mib) + `, "piece": ` + strconv.Itoa(piece) + `}`,
	}}))(c.t)
}

// awaitShed waits until at most that many of the jobs are live, and returns those that have ended.
func (c *cappedCluster) awaitShed(ctx context.Context, jobs []*reprisev1.Job, live int) (shed []*reprisev1.Job) {
	ctx, cancel := context.WithCancel(ctx)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer cancel()
	ended := make(chan *reprisev1.Job, len(jobs))
	for _, job := range jobs {
		waiting.Go(func() {
			job, _ := c.api.Wait(ctx, job.Id)
			ended <- job
		})
	}
	for len(shed) < len(jobs)-live {
		job := <-ended
		if job.GetState() != reprisev1.JobState_JOB_STATE_TERMINATED || job.Reason != reprisev1.Reason_REASON_LIMIT || !strings.Contains(job.Error, "ran out of memory") {
			c.t.Fatalf("after %d others, a large job ended as %v", len(shed), job)
		}
		shed = append(shed, job)
	}
	return shed
}

func (c *cappedCluster) checkNodes(killed model.NodeID) {
	for _, id := range c.Nodes() {
		status, _ := os.ReadFile("/proc/" + strconv.Itoa(c.PID(id)) + "/status")
		if peak := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status); peak != nil {
			mib := must(strconv.Atoi(string(peak[1])))(c.t) >> 10
			if c.t.Logf("%s held up to %d MiB", id, mib); mib > budgetMiB {
				c.t.Errorf("%s went past its budget", id)
			}
		} else if id != killed {
			log, _ := os.ReadFile(c.LogPath(id))
			c.t.Errorf("%s has died:\n%.2000s", id, log)
		}
	}
}

func TestJobsThatOutgrowTheWorkersAreTerminatedAndNoNodeDies(t *testing.T) {
	c, lost := newCappedCluster(t), model.NodeOf(model.Worker, 1)
	defer c.checkNodes(lost)
	ctx, cancel := context.WithTimeout(t.Context(), commandLimit)
	defer cancel()
	go func() { // so that a node's death fails the test at once
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if slices.ContainsFunc(c.Nodes(), func(id model.NodeID) bool { return id != lost && c.PID(id) == 0 }) {
				cancel()
			}
		}
	}()
	var small, large []*reprisev1.Job
	for range 20 {
		small = append(small, c.hoard(ctx, 1, 1, 64))
	}
	if _, err := c.api.Submit(ctx, &reprisev1.SubmitRequest{Source: hoarder, Spec: &reprisev1.JobSpec{MemoryMib: budgetMiB}}); err == nil {
		t.Error("a part that no worker could hold was admitted")
	}

	// Each worker gets two thirds of 3.6 GB, and has room for one such job. Half of them allocate it all at once.
	for i := range 24 {
		large = append(large, c.hoard(ctx, 1, 150-50*(i%2), []int{64, 100 << 10}[i%2]))
		if i == 12 {
			must(client.Call(ctx, c.api, client.API.Checkpoint, &reprisev1.CheckpointRequest{}))(t)
		}
	}
	shed := c.awaitShed(ctx, large, 3)
	c.checkNodes(0) // while the worker that is about to be lost still has a peak to read

	// The others now run everything, and replay the jobs that have just been terminated.
	must(0, c.Kill(lost))(t)
	c.awaitShed(ctx, large, 1)

	// A journal node replays several of its parts at once, and may have to refuse.
	wide := c.awaitShed(ctx, []*reprisev1.Job{c.hoard(ctx, 16, 100, 64)}, 0)[0]
	if _, err := c.api.ReplayJob(ctx, wide.Id, nil); err != nil && !strings.Contains(err.Error(), "too little memory") {
		t.Errorf("replaying the wide job: %v", err)
	} else {
		t.Log("replaying the wide job:", err)
	}

	for _, job := range small {
		must(c.api.Finish(ctx, job.Id))(t)
		if job = must(c.api.Wait(ctx, job.Id))(t); job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
			t.Errorf("a small job ended as %v", job)
		}
	}
	if verdict := must(c.api.ReplayJob(ctx, shed[0].Id, nil))(t); len(verdict.Divergences) > 0 {
		t.Errorf("a terminated job's replay differs: %v", verdict)
	}
	for _, fault := range must(client.Call(ctx, c.api, client.API.ListFaults, &reprisev1.ListFaultsRequest{}))(t).Faults {
		if fault.Reason != reprisev1.Reason_REASON_LIMIT || len(fault.Affected) != 1 {
			t.Errorf("an unexpected fault: %v", fault)
		}
	}
}
