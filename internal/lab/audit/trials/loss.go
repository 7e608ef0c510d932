package trials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// rally counts between two lanes, and fails if a message is lost or doubled. It ends some hops after a client's message.
const rally = `
def main(args):
    while part() == 1:
        n = recv().value
        sleep(0.002)
        send(pid(0, 0), n + 1)
    n, last = 0, None
    send(pid(1, 0), n)
    while last == None or n < last:
        got = recv().value
        if got == "go":
            last = n + 10
        elif got != n + 1:
            fail("got %d after %d" % (got, n))
        else:
            n += 2
            send(pid(1, 0), n)
`

// experiment runs commands that bear its name: for ever, or after a client's message, until one succeeds.
const experiment = `
def operate(args):
    while True:
        window = book(args["device"], 0.2)
        error = run(window, args["name"]).error
        release(window)
        if not error and args["once"]:
            return

def main(args):
    if args["once"]:
        recv()
    spawn(operate, args, domain = "quantum", supervisor = supervisor(restarts = 1000), watch = True)
    recv(kind = "exit")
`

// Loss is a way for a cluster of its own to lose the end of its journal, under load.
type Loss struct {
	// Restore has a new cluster go on from the archive. Otherwise two of three disks are lost, and the third is behind.
	Restore     bool
	Dir, Binary string
	// Before, if set, is the executable that runs the cluster until the loss, and Semantics the version that it founds with.
	Before    string
	Semantics uint32
}

type lossRun struct {
	Loss
	recorder  *trace.Recorder
	cluster   *local.Cluster
	api       *client.Client
	device    tally
	stopAgent func()
}

// Try loses a stretch in which commands have run. None may run again, the jobs that could repeat one must be told
// by a fault, and all others must go on with no message lost or doubled.
func (l Loss) Try(ctx context.Context, recorder *trace.Recorder) {
	ctx, cancel := context.WithTimeout(ctx, 3*load.Patience)
	defer cancel()
	r := &lossRun{Loss: l, recorder: recorder}
	recorder.Must(trace.Recovery, r.after("going on"), r.run(ctx))
	recorder.Must(trace.Recovery, r.after("stopping"), r.stop())
}

func (r *lossRun) after(what string) string {
	if r.Restore {
		return what + " after a restore under load"
	}
	return what + " after a recovery under load"
}

func (r *lossRun) run(ctx context.Context) error {
	old, err := r.create("old")
	if err == nil {
		err = r.start(ctx, old)
	}
	if err != nil {
		return err
	}
	first := model.NodeOf(model.Journal, 1)
	if !r.Restore { // Whatever is saved meanwhile is surely on the disk that will be left.
		if err := old.Kill(first); err != nil {
			return err
		}
	}
	var jobs []*reprisev1.Job
	for _, name := range []string{"rally", "rally", "loop", "loop", "once"} {
		job, err := r.submit(ctx, name)
		if err != nil {
			return err
		}
		jobs = append(jobs, job)
	}
	once := jobs[len(jobs)-1]
	next, err := r.fixCut(ctx, once.StartEpoch)
	if err == nil {
		_, err = r.release(ctx, once)
	}
	if err == nil {
		err = r.awaitLoops(ctx)
	}
	if err == nil {
		err = r.stop()
	}
	if err != nil {
		return err
	}
	before := len(r.device.commands())
	if next.Binary = r.Binary; !r.Restore {
		next.Flags = acceptLoss
		err = errors.Join(os.RemoveAll(old.DataDir(first)), os.RemoveAll(old.DataDir(model.NodeOf(model.Journal, 2))))
	}
	if err := cmp.Or(err, r.start(ctx, next)); err != nil {
		return err
	}
	return r.judge(ctx, jobs, before)
}

// fixCut has the history that will be left end soon after an epoch, and returns the cluster that will go on from it.
func (r *lossRun) fixCut(ctx context.Context, epoch uint64) (*local.Cluster, error) {
	old := r.cluster
	if !r.Restore {
		if _, err := r.history().Await(ctx, model.Epoch(epoch)); err != nil {
			return nil, err
		}
		if err := old.Start(ctx); err != nil {
			return nil, err
		}
		return old, old.Kill(model.NodeOf(model.Journal, 3))
	}
	if err := awaitArchived(ctx, r.api, old.ArchiveLocation(), epoch); err != nil {
		return nil, err
	}
	next, err := r.create("new")
	if err != nil {
		return nil, err
	}
	for _, id := range next.Nodes()[:len(next.Journals)] {
		options := restore.Options{
			From: old.ArchiveLocation(), Archive: next.ArchiveLocation(), Topology: next.Topology(), Node: id, Dir: next.DataDir(id), Cluster: next.ID,
		}
		if _, err := restore.Node(ctx, options); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// awaitLoops waits until the device has run a further command of the jobs that never end.
func (r *lossRun) awaitLoops(ctx context.Context) error {
	before := len(r.device.commands())
	return load.Await(ctx, func() error {
		if !slices.Contains(r.device.commands()[before:], "loop") {
			return errors.New("the device stands idle")
		}
		return nil
	})
}

// judge takes the jobs from before the loss, and how many commands had run by then.
func (r *lossRun) judge(ctx context.Context, jobs []*reprisev1.Job, before int) error {
	fresh, err := r.submit(ctx, "fresh")
	if err != nil {
		return err
	}
	var last uint64
	ends := map[string][]string{}
	for _, job := range append(jobs, fresh) {
		if job.Spec.Name == "loop" {
			continue
		}
		ended, err := r.release(ctx, job)
		if err != nil {
			return err
		}
		last, ends[job.Spec.Name] = ended.EndEpoch, append(ends[job.Spec.Name], fmt.Sprint(ended.State, ended.Reason))
	}
	repeats := slices.DeleteFunc(r.device.commands()[before:], func(command string) bool { return command == "fresh" })
	r.recorder.Try(trace.Delivery, r.after("commands that may have run twice"), []string{}, repeats)
	succeeded := fmt.Sprint(reprisev1.JobState_JOB_STATE_SUCCEEDED, reprisev1.Reason_REASON_UNSPECIFIED)
	stopped := fmt.Sprint(reprisev1.JobState_JOB_STATE_TERMINATED, reprisev1.Reason_REASON_OUTCOME_UNKNOWN)
	r.recorder.Try(trace.Delivery, r.after("the jobs' ends"), map[string][]string{"rally": {succeeded, succeeded}, "once": {stopped}, "fresh": {succeeded}}, ends)

	if _, err := r.history().Await(ctx, model.Epoch(last)); err != nil {
		return err
	}
	_, err = jobNames(ctx, r.history())
	r.recorder.Must(trace.Replay, r.after("replaying"), err)
	listed, err := client.Call(ctx, r.api, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
	diverged := slices.ContainsFunc(listed.GetFaults(), func(f *reprisev1.Fault) bool { return f.Reason == reprisev1.Reason_REASON_DIVERGENCE })
	r.recorder.Try(trace.Replay, r.after("a divergence is logged"), false, diverged)
	return err
}

func (r *lossRun) history() *cluster.Source { return cluster.Dial(r.api.HTTP(), r.api.Endpoints()) }

func (r *lossRun) submit(ctx context.Context, name string) (*reprisev1.Job, error) {
	request := &reprisev1.SubmitRequest{Source: rally, Spec: &reprisev1.JobSpec{Name: name, Parts: 2}}
	if name != "rally" {
		args := fmt.Sprintf(`{"device": %q, "name": %q, "once": %t}`, tallyDevice, name, name != "loop")
		request.Source, request.Spec = experiment, &reprisev1.JobSpec{Name: name, ArgsJson: args}
	}
	return r.api.Submit(ctx, request)
}

// release sends a job the message that it waits for, and returns its end.
func (r *lossRun) release(ctx context.Context, job *reprisev1.Job) (*reprisev1.Job, error) {
	if err := sendValue(ctx, r.api, "loss", job.Id, 1, `"go"`); err != nil {
		return nil, err
	}
	return r.api.Wait(ctx, job.Id)
}

func (r *lossRun) create(name string) (*local.Cluster, error) {
	shape := local.Shape{Lanes: 2, Workers: 2, CheckpointEvery: 300 * time.Millisecond}
	if r.Restore {
		shape.Archive = "archive"
	}
	c, err := local.Create(filepath.Join(r.Dir, name), shape)
	if err != nil {
		return nil, err
	}
	c.Binary, c.Semantics = cmp.Or(r.Before, r.Binary), cmp.Or(r.Semantics, c.Semantics)
	return c, c.Save()
}

// start starts a cluster, and an agent for the device.
func (r *lossRun) start(ctx context.Context, c *local.Cluster) error {
	r.cluster = c
	api, err := c.Client()
	if err != nil {
		return err
	}
	r.api = api.RetryingFor(load.Patience)
	if err := c.Start(ctx); err != nil {
		return err
	}
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	id := model.NodeOf(model.Agent, 1)
	credentials, err := authority.Credentials(pki.Identity{Node: id, Provider: tallyProvider})
	if err != nil {
		return err
	}
	running, err := node.StartAgent(node.Options{Cluster: c.Cluster, ID: id, Log: slog.New(slog.DiscardHandler)}, credentials, &tallyDriver{tally: &r.device})
	if err != nil {
		return err
	}
	r.stopAgent = func() { running.Close() }
	return load.Await(ctx, func() error {
		listed, err := client.Call(ctx, r.api, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		if err == nil && len(listed.Devices) == 0 {
			err = errors.New("the device is not registered")
		}
		return err
	})
}

// stop ends every node at once.
func (r *lossRun) stop() (err error) {
	if r.cluster != nil {
		for _, id := range r.cluster.Nodes() {
			err = errors.Join(err, r.cluster.Kill(id))
		}
	}
	if r.stopAgent != nil {
		r.stopAgent()
	}
	if r.api != nil {
		r.api.Close()
	}
	r.cluster, r.stopAgent, r.api = nil, nil, nil
	return err
}
