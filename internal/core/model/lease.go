package model

import "time"

// These values are part of the semantics.
const (
	// Lease is the longest that an agent may act on the schedule of one seal. It spans an idle epoch and an election.
	Lease = Time(time.Second)
	// RunOn is how long after its lease an agent may leave a device at work, so that a pause of the control lane costs no running command.
	RunOn = 4 * Lease
	// LongRunOn replaces it for an agent whose terms the grid has. It outlasts a stall of eight seconds, and the making of a new link.
	LongRunOn = 10 * Lease
	// Lead lets an agent hear of a new window before its start, and covers the skew of its clock.
	Lead = Time(50 * time.Millisecond)
	// leaseStep spares agents a change of schedule in every epoch.
	leaseStep = Lease / 10
)

// LeaseEnd returns the time before which the schedule of a seal has every window, and until which an agent may act on it.
func LeaseEnd(sealed Time) Time { return sealed - sealed%leaseStep + Lease }

// RunOnUnder returns LongRunOn for an agent whose terms the grid has, and otherwise RunOn.
func RunOnUnder(agreed bool) Time {
	if agreed {
		return LongRunOn
	}
	return RunOn
}
