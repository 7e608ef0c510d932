package agent

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Leave asks an agent to prepare its stop, and is sent back once it has. It starts no more commands, journals the outcomes of those that
// run, and then reports their devices down. So commands that never started are revoked, and only one that outlasts it has an unknown outcome.
type Leave struct {
	// Patience is how long running commands may take.
	Patience time.Duration
}

type departure struct {
	asker    actor.Addr
	deadline time.Duration // uptime
	reported bool
}

func (a *Agent) depart() {
	switch d := a.departure; {
	case d == nil:
	case !a.inCharge || !a.current(a.now()):
		a.env.Send(d.asker, Leave{}) // Nobody would hear of it.
	case !d.reported:
		if idle := a.idleDevices(); len(idle) == len(a.devices) || a.env.Uptime() >= d.deadline {
			d.reported = true
			reporter{a}.Down(a.now(), idle, reprisev1.Reason_REASON_PROVIDER_OUTAGE, a.env.Self().Node.String()+" was stopped")
		}
	case !slices.ContainsFunc(a.devices, func(each *device) bool { return !a.settled(each) }):
		a.env.Send(d.asker, Leave{})
	}
}

// idleDevices returns those on which every command that has started has its outcome in the journal.
func (a *Agent) idleDevices() (idle []int) {
	busy := make([]bool, len(a.devices))
	for _, w := range a.windows {
		busy[w.Device] = busy[w.Device] || w.running != nil || w.owes() || !w.runsFreely && len(w.unsaved)+w.results > 0
	}
	for i := range busy {
		if !busy[i] {
			idle = append(idle, i)
		}
	}
	return idle
}
