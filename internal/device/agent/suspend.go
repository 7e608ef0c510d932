package agent

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// An agent cannot tell whether the control lane is down or has given its devices to a successor, which the grid makes wait
// until its hold is over. So by then it lets go of each device. The window and its queued commands wait for news.

// OutOfNews reports whether it has gone without news for so long that it must let go of its devices.
func (a *Agent) OutOfNews() bool { return a.holdLeft() <= 0 }

// noteWaking follows a pause. The devices have run on through that, so their commands get as long again for news, or their outcomes, to come.
// That is only where no standby can have taken over meanwhile.
func (a *Agent) noteWaking(pause time.Duration) {
	if a.wokeAt = a.now(); !a.lease.agreed {
		a.sparesUntil = a.env.Uptime() + min(pause, time.Duration(model.RunOn))
	}
}

func (a *Agent) suspendOrResume(now model.Time, w *window) {
	stopper, stops := a.driver.(Stopper)
	switch holds := !a.OutOfNews(); {
	case w == nil:
	case !holds && stops && w.running != nil: // The window is suspended once the command has its outcome.
		if !w.running.stopped && a.env.Uptime() >= a.sparesUntil {
			w.running.stopped = true
			stopper.Stop(w.running)
		}
	case !w.suspended && (!holds || a.departure.lettingGo() && w.running == nil):
		w.suspended, w.suspendedAt = true, now
		a.driver.Release(now, &w.Window)
	case w.suspended && holds && a.current(now) && w.running == nil:
		w.suspended = false
		a.driver.Acquire(now, &w.Window)
	}
}

// failSuspended ends the command that a suspension has abandoned, once the driver has told all that it produced before.
func (a *Agent) failSuspended(w *window, through model.Time) {
	if w != nil && w.suspended && w.running != nil && through >= w.suspendedAt {
		reporter{a}.Answer(w.running, &Result{At: w.suspendedAt, Flags: model.FlagLast | model.FlagTimeout})
	}
}
