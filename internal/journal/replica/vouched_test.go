package replica

import (
	"testing"
	"time"
)

func TestOnlyARecentLeaderVouchesForAReplica(t *testing.T) {
	g := &Group{self: node(1), term: 3, committed: position{2, 10}}
	for _, step := range []struct {
		what    string
		change  func()
		vouched bool
	}{
		{"at a start", func() {}, false},
		{"under a leader", func() { g.leader = node(2) }, true},
		{"during an election", func() { g.leader, g.now = 0, g.now+time.Second }, true},
		{"long without a leader", func() { g.now += vouchedFor }, false},
		{"with a leader again", func() { g.leader = node(2) }, true},
		{"as it wakes from a freeze", func() { g.now, g.last = g.now+vouchedFor, g.committed }, false},
		{"with the entries that have waited for it", func() { g.committed.index++ }, false},
		{"once that leader has lasted", func() { g.now += thawFor }, true},
		{"as it wakes and leads", func() { g.now, g.last, g.leader = g.now+vouchedFor, g.committed, g.self }, false},
		{"once it has committed anew", func() { g.committed.index++ }, true},
	} {
		step.change()
		if g.checkVouched(); g.Vouched() != step.vouched {
			t.Errorf("%s, it is vouched for: %t", step.what, g.Vouched())
		}
	}
}
