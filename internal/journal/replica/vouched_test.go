package replica

import (
	"testing"
	"time"
)

func TestOnlyARecentLeaderOfItsOwnEraVouchesForAReplica(t *testing.T) {
	g := &Group{term: 3, committed: position{2, 10}}
	for _, step := range []struct {
		what    string
		change  func()
		vouched bool
	}{
		{"at a start", func() {}, false},
		{"under a leader that follows a recovery", func() { g.leader, g.term = node(2), eraTerms+1 }, false},
		{"with an entry of that era", func() { g.committed = position{eraTerms, 11} }, true},
		{"during an election", func() { g.leader, g.now = 0, g.now+time.Second }, true},
		{"long without a leader", func() { g.now += vouchedFor }, false},
	} {
		step.change()
		if g.checkVouched(); g.Vouched() != step.vouched {
			t.Errorf("%s, it is vouched for: %t", step.what, g.Vouched())
		}
	}
}
