package agent

import "github.com/reprise-grid/reprise/internal/core/model"

// An agent cannot tell whether the control lane is down or has given its devices to a successor, which the grid makes wait
// for model.RunOn past the lease. So by then it lets go of each device. The window and its queued commands wait for news.

// OutOfNews reports whether it has gone without news for so long that it must let go of its devices.
func (a *Agent) OutOfNews() bool { return a.holdLeft() <= 0 }

func (a *Agent) suspendOrResume(now model.Time, w *window) {
	switch holds := !a.OutOfNews(); {
	case w == nil:
	case !w.suspended && !holds:
		w.suspended, w.suspendedAt = true, now
		a.driver.Release(now, &w.Window)
	case w.suspended && holds && a.current(now) && w.running == nil:
		w.suspended = false
		a.driver.Acquire(now, &w.Window)
	}
}

// stoppedKey tells a suspension's timeout from a device's own, since the device may have finished the command. session.star reads it.
const stoppedKey = 1

// failSuspended ends the command that a suspension has abandoned, once the driver has told all that it produced before.
func (a *Agent) failSuspended(w *window, through model.Time) {
	if w != nil && w.suspended && w.running != nil && through >= w.suspendedAt {
		reporter{a}.Answer(w.running, &Result{At: w.suspendedAt, Flags: model.FlagLast | model.FlagTimeout, Key: stoppedKey})
	}
}
