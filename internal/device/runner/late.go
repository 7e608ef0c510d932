package runner

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

// An answer gets its time when the agent reads it. So to an agent that was paused until after a window's end, an outcome that came in time seems late.

// latePatience is how long such an agent waits for what its device has to say.
const latePatience = model.Time(time.Second)

// late is a command whose window has ended, or was revoked, during a pause of the agent.
type late struct {
	task      *Task
	announced []byte
	until     model.Time
}

// AwaitLate comes before Release, for a device that works on while its agent is paused.
// After a pause it tells the running command to stop, but still takes its results for a moment.
func (d *Driver) AwaitLate(now model.Time, window *agent.Window) {
	dev := d.devices[window.Device]
	if t := dev.task; t != nil && t.agentPulse.stoppedLately(time.Duration(latePatience)) {
		t.stop()
		d.late, dev.task = append(d.late, &late{t, dev.announced, now + latePatience}), nil
	}
}

// reportLate keeps their windows from closing meanwhile.
func (d *Driver) reportLate(now model.Time, report agent.Reporter, progress *agent.Progress) {
	d.late = slices.DeleteFunc(d.late, func(l *late) bool {
		if l.task.report(backdated{report, l.task.startAt}, &l.announced) != nil || now >= l.until {
			l.task.cancel()
			return true
		}
		progress.Through = min(progress.Through, l.task.startAt)
		progress.WakeBy(now + model.Time(PollInterval))
		return false
	})
}

// backdated puts results into their window. An error that comes after its end says only that the window is over.
type backdated struct {
	agent.Reporter
	to model.Time
}

func (b backdated) Answer(command *agent.Command, result *agent.Result) {
	if result.Flags&(model.FlagError|model.FlagTimeout) == 0 {
		result.At = b.to
	}
	b.Reporter.Answer(command, result)
}
