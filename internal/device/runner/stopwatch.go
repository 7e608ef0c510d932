package runner

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// Only the agent can tell a long command from a wait, so it states the time of one that is timed.

// The gaps between statements grow from the first of these to the second.
const leastUnstated, mostUnstated = 100 * time.Millisecond, time.Second

// stopwatch adds up how long the device has worked on a command. It is read at each poll, so a long gap is a pause of the agent.
type stopwatch struct {
	// last is zero unless it runs.
	last             time.Time
	stated, unstated time.Duration
}

// startStopwatch is for a command that is timed, and has its device.
func (t *Task) startStopwatch() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.watch.last = time.Now()
}

// stopStopwatch reports whether it ran. The caller holds mu.
func (t *Task) stopStopwatch() bool {
	ran := t.readStopwatch()
	t.watch.last = time.Time{}
	return ran
}

// readStopwatch reports whether it runs. The caller holds mu.
func (t *Task) readStopwatch() bool {
	w := &t.watch
	if w.last.IsZero() {
		return false
	}
	now := time.Now()
	if gap := now.Sub(w.last); gap <= pulsePatience {
		w.unstated += gap
	}
	w.last = now
	return true
}

// stateTimeIfDue is for a command that goes on. The caller holds mu.
func (t *Task) stateTimeIfDue() {
	if t.readStopwatch() && !t.delivery.isOn && t.watch.unstated >= min(max(t.watch.stated/8, leastUnstated), mostUnstated) {
		t.stateTime(t.startAt + model.Time(t.Elapsed()))
	}
}

// stateTime queues a result with the time since the last one. The caller holds mu.
func (t *Task) stateTime(at model.Time) {
	w := &t.watch
	t.queue(agent.Result{At: at, Flags: model.FlagJSON, Payload: model.DeviceTime(w.unstated.Seconds())})
	w.stated, w.unstated = w.stated+w.unstated, 0
}
