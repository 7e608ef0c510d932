package trials

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// plodder answers about 100 messages a second with plodderMillicores, on any machine.
const (
	plodder = `
def main(args):
    count = 0
    while True:
        m = recv()
        for _ in range(args["rounds"]):
            count += 1
        reply(m.origin, tag = m.tag)
`
	plodderRounds, plodderMillicores = 20_000, 10
	// Messages are posted every postEvery, for floodFor. Only those that are saved after settleFor count towards waits.
	postEvery, floodFor, settleFor = 3 * time.Millisecond, 9 * time.Second, 5 * time.Second
	// longestQueue is far above what the door allows, and far below what such a flood leaves without it.
	longestQueue = 4 * time.Second
)

// Flow is what one session saw of its messages to one job. They are tagged from 0.
type Flow struct {
	Posted, Saved, Answered []time.Duration
	Tags                    []int64
}

// Door is what was seen of a flood, and then of a dead lane.
type Door struct {
	// Flooded outruns its job. Beside shares its session with that, and Sound with Stranded, whose lane is dead meanwhile.
	Flooded, Beside, Sound, Stranded Flow
	// NewJobs are the states of those that were submitted while the lane was dead.
	NewJobs []reprisev1.JobState
}

// Judge records whether overload was refused, and whether that or the dead lane hurt other jobs.
func (d *Door) Judge(r *trace.Recorder) {
	for name, f := range map[string]*Flow{"flooded job": &d.Flooded, "job beside a flood": &d.Beside, "job beside a dead lane": &d.Sound, "job in a dead lane": &d.Stranded} {
		inOrder := len(f.Tags) == len(f.Posted) && len(f.Saved) == len(f.Posted) && len(f.Posted) > 0
		for i, tag := range f.Tags {
			inOrder = inOrder && tag == int64(i)
		}
		if r.Try(trace.Delivery, "a "+name+" takes each message once and in order", true, inOrder); !inOrder {
			return
		}
	}
	within := func(what string, from, to []time.Duration) {
		var longest time.Duration
		for i := range from {
			if from[i] > from[0]+settleFor {
				longest = max(longest, to[i]-from[i])
			}
		}
		r.Try(trace.Limits, fmt.Sprintf("%s, for %v at most, is within %v", what, longest.Round(time.Millisecond), longestQueue), true, longest < longestQueue)
	}
	within("the wait of a flood's saved messages", d.Flooded.Saved, d.Flooded.Answered)
	within("the wait to save beside a flood", d.Beside.Posted, d.Beside.Saved)
	within("the wait to save beside a dead lane", d.Sound.Posted, d.Sound.Saved)
	r.Try(trace.Containment, "jobs that are submitted beside a dead lane", []reprisev1.JobState{succeeded}, slices.Compact(slices.Clone(d.NewJobs)))
}

// TryDoor floods a job in a cluster of its own, and then kills the majority of one data lane. It returns nil if it could not.
func TryDoor(ctx context.Context, r *trace.Recorder, dir, binary string) *Door {
	c, err := local.Create(dir, local.Shape{Journals: 9, Replicas: 3, Lanes: 2})
	if !r.Must(trace.Limits, "making a cluster that will lose a lane", err) {
		return nil
	}
	c.Binary = binary
	defer func() { r.Must(trace.Limits, "stopping the cluster that lost a lane", c.Stop()) }()
	t := &doorTrial{Cluster: c, recorder: r}
	if !r.Must(trace.Limits, "going through a flood and a dead lane", t.run(ctx)) {
		return nil
	}
	t.seen.Judge(r)
	return &t.seen
}

type doorTrial struct {
	*local.Cluster
	recorder *trace.Recorder
	api      *client.Client
	mu       sync.Mutex
	seen     Door
}

func (t *doorTrial) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*load.Patience)
	defer cancel()
	operator, err := t.Client()
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := t.Start(ctx); err != nil {
		return err
	}
	t.api = operator.As(newName("flooder")).RetryingFor(load.Patience)
	var slow uint64
	quick := map[model.LaneID]uint64{}
	for rounds := plodderRounds; len(quick) < 2; rounds = 0 {
		spec := &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"rounds": %d}`, rounds), Millicores: plodderMillicores}
		job, err := t.api.Submit(ctx, &reprisev1.SubmitRequest{Source: plodder, Spec: spec})
		if err != nil {
			return err
		} else if rounds > 0 {
			slow = job.Id
		} else {
			quick[model.CellOf(model.JobID(job.Id), 0, int(job.Lanes)).Lane()] = job.Id
		}
	}
	if err := t.post(ctx, map[uint64]*Flow{slow: &t.seen.Flooded, quick[1]: &t.seen.Beside}, func() error { return nil }); err != nil {
		return err
	}
	majority := t.Topology().Lanes[2].Replicas[:2]
	if err := errors.Join(t.Kill(model.NodeID(majority[0])), t.Kill(model.NodeID(majority[1]))); err != nil {
		return err
	}
	return t.post(ctx, map[uint64]*Flow{quick[1]: &t.seen.Sound, quick[2]: &t.seen.Stranded}, func() error {
		t.submitBeside(ctx)
		load.Sleep(ctx, longestQueue)
		return errors.Join(t.StartNode(model.NodeID(majority[0])), t.StartNode(model.NodeID(majority[1])))
	})
}

func (t *doorTrial) submitBeside(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 4*longestQueue)
	defer cancel()
	for range 4 {
		job, err := t.api.Submit(ctx, &reprisev1.SubmitRequest{Source: "def main(args): pass"})
		if err == nil {
			job, _ = t.api.Wait(ctx, job.Id) // One that does not end has no state.
		}
		t.seen.NewJobs = append(t.seen.NewJobs, job.GetState())
	}
}

// post sends to some jobs in turn through one session, calls then, and waits for all replies.
func (t *doorTrial) post(ctx context.Context, flows map[uint64]*Flow, then func() error) error {
	stamp := func(times *[]time.Duration) {
		t.mu.Lock()
		defer t.mu.Unlock()
		*times = append(*times, t.recorder.Now())
	}
	session, err := t.api.OpenSession(ctx, func(reply *reprisev1.Reply) {
		f := flows[reply.Job]
		f.Tags = append(f.Tags, reply.Tag)
		stamp(&f.Answered)
	})
	if err != nil {
		return err
	}
	defer session.Close()
	for due, end := time.Now(), time.Now().Add(floodFor); due.Before(end); {
		for job, f := range flows {
			due = due.Add(postEvery / time.Duration(len(flows)))
			load.Sleep(ctx, time.Until(due))
			stamp(&f.Posted)
			if err := session.Post(client.Message{Job: job, Tag: int64(len(f.Posted) - 1), WantReply: true}, func(err error) {
				if err == nil {
					stamp(&f.Saved)
				}
			}); err != nil {
				return err
			}
		}
	}
	return errors.Join(then(), load.Await(ctx, func() error {
		t.mu.Lock()
		defer t.mu.Unlock()
		for job, f := range flows {
			if min(len(f.Saved), len(f.Answered)) < len(f.Posted) {
				return fmt.Errorf("of %d messages to job %d, %d are saved and %d answered", len(f.Posted), job, len(f.Saved), len(f.Answered))
			}
		}
		return nil
	}))
}
