package e2e

import (
	"context"
	"crypto/rand"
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
	"github.com/reprise-grid/reprise/test/tier"
)

const (
	// No node may ever hold more than its budget. The kernel's cap is higher, because it
	// also counts the address space that Go has given back.
	budgetMiB = 1024
	capMiB    = budgetMiB * 4 / 3

	// hoarder keeps args["mib"] in each part, well within a part's limit, from its first message on.
	hoarder = `
def main(args):
    recv(kind = "client")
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

func newCappedCluster(t *testing.T) *cappedCluster {
	tier.RealClock(t)
	c := &cappedCluster{Cluster: must(local.Create(t.TempDir(), local.Shape{}))(t), t: t}
	c.Binary, c.NodeMemoryMiB = reprise, budgetMiB
	must(0, c.Save())(t)
	t.Cleanup(func() { must(0, c.Stop())(t) })
	c.start()
	c.api = must(c.Client())(t).RetryingFor(commandLimit)
	t.Cleanup(c.api.Close)
	return c
}

func (c *cappedCluster) start() {
	must(0, c.Start(c.t.Context()))(c.t)
	for _, id := range c.Nodes() {
		must(0, unix.Prlimit(c.PID(id), unix.RLIMIT_DATA, &unix.Rlimit{Cur: capMiB << 20, Max: capMiB << 20}, nil))(c.t)
	}
}

// untilDeath ends when a node other than the spared one dies, so that the test fails at once.
func (c *cappedCluster) untilDeath(spared model.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(c.t.Context(), commandLimit)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if slices.ContainsFunc(c.Nodes(), func(id model.NodeID) bool { return id != spared && c.PID(id) == 0 }) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// hoard starts a job whose parts each keep mib, in pieces of that many KiB.
func (c *cappedCluster) hoard(ctx context.Context, parts uint32, mib, piece int) *reprisev1.Job {
	return must(c.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "hoarder.star", Source: hoarder, Spec: &reprisev1.JobSpec{
		Parts: parts, ArgsJson: `{"mib": ` + strconv.Itoa(mib) + `, "piece": ` + strconv.Itoa(piece) + `}`,
	}}))(c.t)
}

// grow has a job allocate what it keeps.
func (c *cappedCluster) grow(ctx context.Context, job *reprisev1.Job) {
	session := rand.Text()
	for part := range job.Spec.Parts {
		must(client.Call(ctx, c.api, client.API.Send, &reprisev1.SendRequest{
			Session: session, Messages: []*reprisev1.ClientMessage{{Job: job.Id, Part: part, Seq: 1}},
		}))(c.t)
	}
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

func TestJobsThatOutgrowTheWorkersAllFinishAndNoNodeDies(t *testing.T) {
	c, lost := newCappedCluster(t), model.NodeOf(model.Worker, 1)
	defer c.checkNodes(lost)
	ctx, cancel := c.untilDeath(lost)
	defer cancel()
	pieces := map[uint64]int{}
	var small, large []*reprisev1.Job
	start := func(parts uint32, mib, piece int) *reprisev1.Job {
		job := c.hoard(ctx, parts, mib, piece)
		pieces[job.Id] = mib << 10 / piece
		return job
	}
	for range 20 {
		small = append(small, start(1, 1, 64))
	}
	if _, err := c.api.Submit(ctx, &reprisev1.SubmitRequest{Source: hoarder, Spec: &reprisev1.JobSpec{MemoryMib: budgetMiB}}); err == nil {
		t.Error("a part that no worker could hold was admitted")
	}

	// Each worker gets two thirds of 3 GB, and has room for one such job. Half of them allocate it all at once.
	for i := range 24 {
		large = append(large, start(1, 150-50*(i%2), []int{64, 100 << 10}[i%2]))
	}
	for i, job := range slices.Concat(small, large) {
		if c.grow(ctx, job); i == len(small) {
			must(client.Call(ctx, c.api, client.API.Checkpoint, &reprisev1.CheckpointRequest{}))(t)
		}
	}
	// The first shortage may be of garbage, and pass. One of a gigabyte lasts.
	lasting := regexp.MustCompile(`^jobs hold \d{4} MiB`)
	for !lasting.MatchString(must(client.CallSlow(ctx, c.api, time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{}))(t).Shortage) {
		time.Sleep(50 * time.Millisecond)
	}
	reasons, late := make(chan string, 1), make(chan *reprisev1.Job, 1)
	go func() {
		var told sync.Once
		job, _ := c.api.Waiting(func(reason string) { told.Do(func() { reasons <- reason }) }).Submit(ctx, &reprisev1.SubmitRequest{Source: "def main(args): pass"})
		late <- job
	}()
	select {
	case reason := <-reasons:
		if !strings.Contains(reason, "room for 204 MiB") {
			t.Errorf("a submission waits since %s", reason)
		}
	case job := <-late:
		t.Fatalf("a full cluster admitted %v", job)
	}

	// The others now run everything.
	c.checkNodes(0) // while the worker that is about to be lost still has a peak to read
	must(0, c.Kill(lost))(t)
	must(client.CallSlow(ctx, c.api, commandLimit, client.API.Checkpoint, &reprisev1.CheckpointRequest{}))(t)
	for _, job := range slices.Concat(small, large) {
		must(c.api.Finish(ctx, job.Id))(t)
	}
	for _, job := range slices.Concat(small, large) {
		if job = must(c.api.Wait(ctx, job.Id))(t); job.Result.GetJson() != strconv.Itoa(pieces[job.Id]) {
			t.Errorf("a job within its limits ended as %v", job)
		}
	}
	// Job numbers skip when a lane is passed over, so the jobs are counted.
	waited := <-late
	if all := must(client.Call(ctx, c.api, client.API.ListJobs, &reprisev1.ListJobsRequest{}))(t).Jobs; len(all) != len(pieces)+1 || all[0].Id != waited.GetId() {
		t.Errorf("the submission that waited became %v, among %d jobs", waited, len(all))
	}
	if verdict := must(c.api.ReplayJob(ctx, large[0].Id, nil))(t); len(verdict.Divergences) > 0 {
		t.Errorf("the replay of a job that was spilled differs: %v", verdict)
	}

	// Its parts together do not fit in a journal node.
	wide := start(16, 100, 64)
	c.grow(ctx, wide)
	must(c.api.Finish(ctx, wide.Id))(t)
	must(c.api.Wait(ctx, wide.Id))(t)
	if verdict := must(c.api.ReplayJob(ctx, wide.Id, nil))(t); len(verdict.Divergences) > 0 {
		t.Errorf("the replay of the wide job differs: %v", verdict)
	}
	if got := must(c.api.Rerun(ctx, &reprisev1.RerunRequest{Job: wide.Id, Source: hoarder}, nil))(t); got.Result.GetJson() != strconv.Itoa(pieces[wide.Id]) {
		t.Errorf("the rerun of the wide job gives %v", got)
	}
	if faults := must(client.Call(ctx, c.api, client.API.ListFaults, &reprisev1.ListFaultsRequest{}))(t).Faults; len(faults) > 0 {
		t.Errorf("unexpected faults: %v", faults)
	}
}
