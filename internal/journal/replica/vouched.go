package replica

import "time"

// What a replica holds as committed is the lane's history, unless an accepted loss has given it up. Its own disk
// cannot show that. Each such loss begins an era, so a leader of the era of its last committed entry does.

// vouchedFor outlasts an election, and is over before anyone has recovered a lane without this replica.
const vouchedFor = 10 * time.Second

func (g *Group) checkVouched() {
	if g.leader != 0 && g.committed.term/eraTerms == g.term/eraTerms {
		g.vouchedUntil = g.now + vouchedFor
	}
}

// Vouched reports whether a leader has lately shown that no recovery has given up what the replica has applied.
func (g *Group) Vouched() bool { return g.now < g.vouchedUntil }
