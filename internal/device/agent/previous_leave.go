package agent

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// departUnderEarlierRules can hand over nothing. It journals the outcomes of running commands, and then reports their devices down.
// So commands that never started are revoked, and only one that outlasts it has an unknown outcome.
func (a *Agent) departUnderEarlierRules(d *departure) {
	if d.sent {
		if !slices.ContainsFunc(a.devices, func(each *device) bool { return !a.settled(each) }) {
			a.env.Send(*d.asker, Leave{})
		}
		return
	}
	busy := make([]bool, len(a.devices))
	for _, w := range a.windows {
		busy[w.Device] = busy[w.Device] || w.running != nil || !w.runsFreely && len(w.unsaved)+w.results > 0
	}
	var idle []int
	for i := range busy {
		if !busy[i] {
			idle = append(idle, i)
		}
	}
	if len(idle) == len(a.devices) || a.env.Uptime() >= d.deadline {
		d.sent = true
		reporter{a}.Down(a.now(), idle, reprisev1.Reason_REASON_PROVIDER_OUTAGE, a.env.Self().Node.String()+" was stopped")
	}
}
