package check

import (
	"context"
	"fmt"
	"math"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// account compares what a job says it handled with what it was offered. It
// covers every input of the run, and reads logs only where the two differ.
func (c *checker) account(ctx context.Context, j *job) {
	if err := c.readTally(ctx, j); err != nil {
		c.violation(Answers, "job %d: %v", j.ID, err)
		return
	}
	class, handled := c.Plan.Classes[j.Class], j.tally.Totals()
	c.note(func(v *Verdict) {
		v.Delivered.Add(load.Volume{Inputs: handled.Inputs, Messages: handled.Messages, Telemetry: handled.Messages * uint64(class.Telemetry)})
		if v.Stamped += uint64(j.tally.Crossed); class.Shape == workload.Service {
			v.Stamped += 2 * handled.Messages
		}
	})
	processes := int64(class.Processes)
	if told := j.tally.Told; told > processes*j.notices || told < processes*j.noticesWhileRunning && !j.terminated() {
		c.violation(Containment, "the %d processes of job %d were told of a fault %d times, but %d faults name it", processes, j.ID, told, j.notices)
	}
	if class.Shape == workload.Service {
		return
	}

	accounted := handled
	if !sameInputs(accounted, j.Offered) {
		if err := c.addRejections(ctx, j, &accounted); err != nil {
			c.violation(Delivery, "reading the rejections of job %d: %v", j.ID, err)
		}
	}
	if !sameInputs(accounted, j.Offered) && j.terminated() { // Only its whole log shows whether a step was cut short.
		c.audit(ctx, j, math.MaxInt64)
		accounted.Add(j.undone.Totals())
	}
	switch {
	case !sameInputs(accounted, j.Offered):
		c.violation(Delivery, "job %d (%v) was offered %d inputs and %d timeouts, but handled %d and %d, and rejected %d; the payloads' sums differ by %#x",
			j.ID, j.State, j.Offered.Inputs, j.Offered.Timeouts, handled.Inputs, handled.Timeouts, len(j.rejected), j.Offered.Proof-accounted.Proof)
	case accounted.Messages != j.Offered.Messages && !j.terminated():
		c.violation(Answers, "job %d counts %d messages, but its inputs cause %d", j.ID, handled.Messages, j.Offered.Messages-accounted.Messages+handled.Messages)
	}
}

func sameInputs(a, b traffic.Totals) bool {
	a.Messages = b.Messages
	return a == b
}

func (c *checker) readTally(ctx context.Context, j *job) (err error) {
	switch j.State {
	case reprisev1.JobState_JOB_STATE_SUCCEEDED:
		if !j.Finished {
			return fmt.Errorf("it ended before it was asked to")
		}
		j.tally, err = traffic.ParseTally(j.Result)
		return err
	case reprisev1.JobState_JOB_STATE_TERMINATED:
		return c.readShares(ctx, j)
	default:
		return fmt.Errorf("it was left in the state %v", j.State)
	}
}

// readShares adds up the tallies that a terminated job's processes have logged. One that is cut short as it finishes logs the same tally twice.
func (c *checker) readShares(ctx context.Context, j *job) error {
	j.shares = map[uint32]traffic.Tally{}
	seen := map[uint64]traffic.Tally{}
	req := &reprisev1.LogsRequest{Job: j.ID, FromEpoch: j.closingAt, Kinds: []string{"telemetry"}}
	return c.read(ctx, req, func(block *reprisev1.Block, record *reprisev1.Record) error {
		t := record.GetTelemetry()
		if t.GetName() != traffic.TallyTelemetry {
			return nil
		}
		tally, err := traffic.ReadTally(t.Ints)
		if share := j.shares[block.Part]; err == nil && tally != seen[t.Process] {
			share.Add(tally)
			j.tally.Add(tally)
			j.shares[block.Part], seen[t.Process] = share, tally
		}
		return err
	})
}

// addRejections adds the job's rejected inputs to totals. None is valid before
// the job began to end or lost a reservation, so earlier epochs are not read.
func (c *checker) addRejections(ctx context.Context, j *job, totals *traffic.Totals) error {
	j.rejected = map[int64]bool{}
	req := &reprisev1.LogsRequest{Job: j.ID, FromEpoch: j.closingAt, Kinds: []string{"rejection"}}
	for _, epoch := range j.revoked {
		req.FromEpoch = min(req.FromEpoch, epoch)
	}
	err := c.read(ctx, req, func(block *reprisev1.Block, record *reprisev1.Record) error {
		r := record.GetRejection()
		in, position, ours := c.identify(r.GetKind(), r.GetTag())
		if !ours || position != oracle.Entry {
			return nil
		}
		if j.rejected[in.Tag] {
			c.violation(Delivery, "job %d rejected input %d twice", j.ID, in.Tag)
		}
		c.judgeRejection(j, block, r)
		j.rejected[in.Tag] = true
		c.Plan.Enter(totals, in)
		return nil
	})
	c.note(func(v *Verdict) { v.Rejected += uint64(len(j.rejected)) })
	return err
}

func (c *checker) judgeRejection(j *job, block *reprisev1.Block, r *reprisev1.Rejection) {
	var since uint64
	switch r.Reason {
	case reprisev1.Reason_REASON_JOB_ENDED:
		since = j.closingAt
	case reprisev1.Reason_REASON_RESERVATION_REVOKED:
		if since = j.revoked[reservation{block.Part, r.Sender}]; model.IsShared(r.Sender) {
			since = j.revoked[reservation{id: r.Sender}]
		}
	}
	if since == 0 || block.Epoch < since {
		c.violation(Delivery, "job %d had no ground in epoch %d for the rejection %v", j.ID, block.Epoch, r)
	}
}

// identify returns the input and the route position behind a logged message, or false for a notice.
func (c *checker) identify(kind reprisev1.MessageKind, tag int64) (in traffic.Input, position int, ours bool) {
	if kind > reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT {
		return in, 0, false
	}
	if _, position = c.Plan.Split(tag); kind == reprisev1.MessageKind_MESSAGE_KIND_ANSWER {
		position++ // an answer is logged with its call's tag
	}
	in, ours = c.Plan.Remake(tag)
	return in, position, ours
}
