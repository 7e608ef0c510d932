package runner

import (
	"errors"
	"time"

	"github.com/reprise-grid/reprise/internal/device/agent"
)

// ErrPassedOver has a text that sessions know.
var ErrPassedOver = errors.New("passed over, as the command before it failed")

// CheckTurn refuses a command that follows one which failed, so that it cannot overtake another try of that.
func (t *Task) CheckTurn(r Request) error {
	if r.Follows && t.afterFailure {
		return ErrPassedOver
	}
	return nil
}

// Waiting returns up to so many of the commands behind this one, once no more have come for a while. They can be read, but not answered.
func (t *Task) Waiting(most int, quiet time.Duration) (next []*Task) {
	var commands []*agent.Command
	for since := time.Now(); len(commands) < most && time.Since(since) < quiet && t.ctx.Err() == nil; {
		had := len(commands)
		if !t.atNextPoll(func(j agent.Joiner) { commands = j.Waiting(t.Command, most) }) {
			return nil
		} else if len(commands) > had {
			since = time.Now()
		}
	}
	for _, command := range commands {
		// They end with this one, and have its times.
		each := &Task{Command: command, Device: t.Device, ctx: t.ctx, work: t.work, startAt: t.startAt, began: t.began, end: t.end, length: t.length}
		each.rowsTogether.Store(1)
		next = append(next, each)
	}
	return next
}

// Join reports whether the device may begin the first so many of those now.
func (t *Task) Join(count int) bool {
	may := false
	return t.atNextPoll(func(j agent.Joiner) { may = j.Join(t.Command, count) }) && may
}

// atNextPoll has the agent's thread do something, and reports whether it did before the command was abandoned.
func (t *Task) atNextPoll(do func(agent.Joiner)) bool {
	done := make(chan struct{})
	t.errand.Store(new(func(j agent.Joiner) {
		do(j)
		close(done)
	}))
	select {
	case <-done:
		return true
	case <-t.ctx.Done():
		return false
	}
}

func (t *Task) runErrand(report agent.Reporter) {
	if joiner, joins := report.(agent.Joiner); joins && t.errand.Load() != nil {
		(*t.errand.Swap(nil))(joiner)
	}
}
