package runner

import (
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// These have texts that sessions know.
var errPassedOver, errWithdrawn = errors.New(model.PassedOver), errors.New(model.Withdrawn)

// isPassedOver reports whether a command follows one which failed. It must not overtake another try of that.
func isPassedOver(command *agent.Command) bool {
	if !command.AfterFailure {
		return false
	}
	r, _ := requestOf(command) // A malformed one fails in any case.
	return r.Follows
}

// MayShareAJob reports whether a command may be begun before the one ahead of it has succeeded.
func (r Request) MayShareAJob() bool { return !r.Follows || r.Joins }

// Waiting returns up to so many of the commands behind this one, once no more have come for a while. They can be read, but not answered.
func (t *Task) Waiting(most int, quiet time.Duration) (next []*Task) {
	var commands []*agent.Command
	for since := time.Now(); len(commands) < most && time.Since(since) < quiet && t.work.Err() == nil; {
		had := len(commands)
		if !t.atNextPoll(func(j agent.Joiner) { commands = j.Waiting(t.Command, most) }) {
			return nil
		} else if len(commands) > had {
			since = time.Now()
		}
	}
	for _, command := range commands {
		// They end with this one, and have its times.
		each := &Task{Command: command, window: t.window, Device: t.Device, ctx: t.ctx, work: t.work, startAt: t.startAt, began: t.began, end: t.end, length: t.length}
		each.rowsTogether.Store(1)
		next = append(next, each)
	}
	return next
}

// Join reports whether the device may begin the first of those now. This task then carries out each of them, after its present command.
func (t *Task) Join(next []*Task) bool {
	may := false
	if !t.atNextPoll(func(j agent.Joiner) { may = j.Join(t.Command, len(next)) }) || !may {
		return false
	}
	for _, each := range next {
		t.joined = append(t.joined, each.Command)
	}
	return true
}

// KeepJoined leaves the task only the first so many of those. The device has said that the rest did not run, so they are started in their own turns.
func (t *Task) KeepJoined(count int) { t.joined = t.joined[:count] }

// GoesOn reports whether a later command has been begun with the present one.
func (t *Task) GoesOn() bool { return len(t.joined) > 0 }

// advance makes the next joined command the present one, and reports whether there is one.
func (t *Task) advance() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.answered || !t.GoesOn() || t.ctx.Err() != nil {
		return false
	}
	t.Command, t.joined, t.answered, t.later, t.watch = t.joined[0], t.joined[1:], false, nil, stopwatch{}
	t.Whole.Store(false)
	t.byRow.Store(false)
	t.rowsTogether.Store(1)
	t.RowsAhead.Store(true)
	return true
}

// atNextPoll has the agent's thread do something, and reports whether it did before the command was told to stop.
func (t *Task) atNextPoll(do func(agent.Joiner)) bool {
	done := make(chan struct{})
	t.errand.Store(new(func(j agent.Joiner) {
		do(j)
		close(done)
	}))
	select {
	case <-done:
		return true
	case <-t.work.Done():
		if t.errand.Swap(nil) == nil { // It has just begun.
			<-done
		}
		return false
	}
}

func (t *Task) runErrand(report agent.Reporter) {
	if joiner, joins := report.(agent.Joiner); joins {
		if do := t.errand.Swap(nil); do != nil {
			(*do)(joiner)
		}
	}
}
