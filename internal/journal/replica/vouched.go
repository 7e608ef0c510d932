package replica

import "time"

// What a replica holds as committed is the lane's history, unless an accepted loss has given it up. Its own disk
// cannot show that. Each such loss begins a lineage, and leaves the old one without a majority, so a leader does.

const (
	// vouchedFor outlasts an election, and is over before anyone has recovered a lane without this replica.
	vouchedFor = 10 * time.Second
	// thawFor outlasts a replica's belief in a leader that is gone, and the messages that have waited for it.
	thawFor = 3 * time.Second
)

type voucher struct {
	until time.Duration
	// renewed says that the last turn had such a leader.
	renewed bool
	// A replica that was frozen for longer than vouchedFor is thawing until then. Its log ended at frozenAt.
	thawed   time.Duration
	frozenAt uint64
}

func (g *Group) checkVouched() {
	v := &g.voucher
	if v.renewed && g.now >= v.until {
		v.thawed, v.frozenAt = g.now+thawFor, g.last.index
	}
	// A leader need not wait once a majority has taken an entry that it has made since.
	awake := g.now >= v.thawed || g.leader == g.self && g.committed.index > v.frozenAt
	if v.renewed = awake && g.leader != 0; v.renewed {
		v.until = g.now + vouchedFor
	}
}

// Vouched reports whether a leader has lately shown that no recovery has given up what the replica has applied.
func (g *Group) Vouched() bool { return g.now < g.voucher.until }
