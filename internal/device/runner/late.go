package runner

import (
	"context"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// A result counts from when its device returned it, so its window stays open until it has been passed on. That can take seconds for a list.
// And to an agent that was paused until after a window's end, a result that came in time seems late.

// The window waits so long for the first word of a device after a pause, and for each further word of one that has returned.
const latePatience, deliveryPatience = time.Second, 10 * time.Second

// delivery is the passing on of what a device has returned.
type delivery struct {
	isOn  bool
	since model.Time
	// inVain says that the device's present work gives no answer unless more follows.
	inVain bool
}

// Calling comes before each call to the device. With inVain, what that returns is of no use without another.
func (t *Task) Calling(inVain bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.delivery = delivery{inVain: inVain}
}

// Returned says that the call has given results. All that is answered until the next call counts from now.
// It takes a context that stems from the command's.
func Returned(ctx context.Context) {
	t := taskOf(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := &t.delivery; !d.isOn && !d.inVain {
		d.isOn, d.since = true, t.startAt+model.Time(t.Elapsed())
	}
}

// Heard takes a context that stems from a command's. It returns the one that ends only once no more of its answers count.
func Heard(ctx context.Context) context.Context { return taskOf(ctx).ctx }

// Delivers reports whether the device has returned from its latest call with results.
func (t *Task) Delivers() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.delivery.isOn
}

// late is a task that is still heard after its window has ended, or was revoked.
type late struct {
	task      *Task
	announced []byte
	// It has given no answer for silent, not counting pauses of the agent, as of lookedAt.
	silent   time.Duration
	lookedAt model.Time
}

// AwaitLate comes before Release, for a device that works on while its agent is paused.
// After a pause it tells the running command to stop, but still takes its results for a moment.
func (d *Driver) AwaitLate(now model.Time, window *agent.Window) {
	if dev := d.devices[window.Device]; dev.task != nil && dev.task.agentPulse.stoppedLately(latePatience) {
		d.hearOut(now, dev)
	}
}

// hearOut lets a device's task begin no more work, but finish its answers.
func (d *Driver) hearOut(now model.Time, dev *device) {
	dev.task.stop()
	d.late, dev.task = append(d.late, &late{task: dev.task, announced: dev.announced, lookedAt: now}), nil
}

// reportLate keeps their windows from closing meanwhile.
func (d *Driver) reportLate(now model.Time, report agent.Reporter, progress *agent.Progress) {
	d.late = slices.DeleteFunc(d.late, func(l *late) bool {
		l.silent, l.lookedAt = l.silent+min(time.Duration(now-l.lookedAt), pulsePatience), now
		if l.task.report(report, &l.announced, l.backdate) || l.silent >= deliveryPatience || l.silent >= latePatience && !l.task.Delivers() {
			l.task.cancel()
			return true
		}
		progress.Through, progress.Delivering = min(progress.Through, l.inWindow()), progress.Delivering || l.task.Delivers()
		progress.WakeBy(now + model.Time(PollInterval))
		return false
	})
}

// inWindow returns the latest time that is known to lie in the window.
func (l *late) inWindow() model.Time { return max(l.task.startAt, l.task.polledAt-1) }

// backdate puts a result into its window. An error that comes after its end says only that the window is over, unless it came with results.
func (l *late) backdate(a *answer) {
	if a.returned {
		l.silent = 0
	}
	if a.returned || a.Flags&(model.FlagError|model.FlagTimeout) == 0 {
		a.At = min(a.At, l.inWindow())
	}
}
