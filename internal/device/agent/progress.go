package agent

import "github.com/reprise-grid/reprise/internal/platform/stall"

// Progress answers a stall.Ask. The grid sends a later epoch of the schedule at least twice a second.
func (a *Agent) Progress() stall.Mark {
	if !a.inCharge {
		return stall.Mark{What: "its schedule", Cause: "it has had none that puts it in charge, so its devices run nothing; see its log, and those of lane 0's nodes"}
	}
	return stall.Mark{What: "its schedule", At: uint64(a.epoch), Cause: "no grid sends it a later one; check lane 0, and the links to its nodes"}
}
