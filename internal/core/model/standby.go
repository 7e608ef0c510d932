package model

import "time"

// StandbySeats is how many standbys an agent can have.
const StandbySeats = 8

// StandbyLease is how long a standby is listed after it was last heard.
const StandbyLease = 1500 * time.Millisecond

// firstSeat is past every role.
const firstSeat Role = 128

// Seat returns the id under which a journal node knows one of an agent's standbys, which all have the agent's certificate. It has no role.
func (n NodeID) Seat(seat int) NodeID { return NodeOf(firstSeat+Role(seat), n.Number()) }

// StandsBy returns the agent whose seat this is, if it is one, and otherwise the node itself.
func (n NodeID) StandsBy() (agent NodeID, isSeat bool) {
	if n.Role() < firstSeat {
		return n, false
	}
	return NodeOf(Agent, n.Number()), true
}
