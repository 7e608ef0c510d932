package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/gather"
)

// longestHint bounds the time to retry. Those who were told of earlier turns may not come back for them.
const longestHint = 2 * time.Second

// A ruling is a leader's refusal of one owner's work. While it holds, the gateway gives it too, and spends nothing on that work.
type ruling struct {
	busy producer.BusyError
	// next is the latest time to retry that has been given out, and since is when this spell of refusals began.
	until, next, since time.Time
}

// refuse gives each caller a later time than the last, so that they come back at the pace of the owner's turns.
// That pace may be a passing one, so none waits longer than the spell has lasted.
func (v *ruling) refuse(now time.Time) error {
	wait := min(max(v.until.Sub(now), v.next.Sub(now)+v.busy.RetryGap), max(producer.RetryAfter, now.Sub(v.since)), longestHint)
	v.next = now.Add(wait)
	return overloaded(wait, v.busy)
}

// mayStart returns the leader's refusal of the caller's submissions, if one holds.
func (d *door) mayStart(caller access.Caller) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v, now := &d.allowanceOf(caller).starts, time.Now(); now.Before(v.until) {
		return v.refuse(now)
	}
	return nil
}

// heedForStarts notes the ruling in a submission's error, if it has one, and returns the error for the caller.
func (d *door) heedForStarts(caller access.Caller, err error) error {
	busy, refused := errors.AsType[producer.BusyError](err)
	if !refused {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	v, now := &d.allowanceOf(caller).starts, time.Now()
	if now.Sub(v.until) > 2*longestHint {
		v.since = now
	}
	v.busy, v.until = busy, now.Add(producer.RetryAfter)
	return v.refuse(now)
}

// refusalOfMessages gives a lane's refusal its time to retry. It is not remembered: it says nothing of other lanes, and only that one knows a repeat.
func refusalOfMessages(err error) error {
	if busy, refused := errors.AsType[producer.BusyError](err); refused {
		return overloaded(producer.RetryAfter, busy)
	}
	return err
}

// unlessAccepted returns a refusal, or if it is that of a repeat, the job that the first attempt got. The refusals of a flood share their questions.
// A refusal says that the submission was never accepted, so it needs a look-up that has succeeded.
func (g *Gateway) unlessAccepted(ctx context.Context, submit *journalpb.Submit, refusal error) (job *reprisev1.Job, err error) {
	found, err := g.lookUps.grid.Ask(ctx, &journalpb.RequestName{Owner: submit.Owner, RequestId: submit.RequestId})
	if err = cmp.Or(err, found.err); found.job != nil && err == nil {
		job, err = g.admitted(ctx, submit)
	}
	if err != nil {
		return nil, refuse(connect.CodeUnavailable, "this node cannot tell whether request_id %q has a job already; retry the same request: %v", submit.RequestId, err)
	} else if job == nil {
		return nil, refusal
	}
	return job, nil
}

func (g *Gateway) findInGrid(ctx context.Context, calls []*gather.Call[*journalpb.RequestName, lookedUp]) {
	answer, err := g.uplink.Query(ctx, queryForRequests(calls))
	answerRequests(calls, answer, err)
}
