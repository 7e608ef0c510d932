package producer

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestReplicaThatAnswersAgainIsNoLongerCalledUnreached(t *testing.T) {
	w := newWorld(1)
	var unreached []uint32
	w.Observe = func(_, to actor.Addr, msg any) {
		if m, ok := msg.(*meshpb.WhoLeads); ok && to.Node == journal(2) {
			unreached = m.Unreached
		}
	}
	w.Isolate(journal(1))
	w.leader, w.term = journal(2), 1
	w.add(1)
	if w.Run(3 * time.Second); !slices.Equal(unreached, []uint32{uint32(journal(1))}) {
		t.Fatalf("during the cut, the unreached are %v", unreached)
	}
	w.Heal()
	if w.Run(2*rollCallEvery + tickEvery); len(unreached) > 0 {
		t.Errorf("after it, they are %v", unreached)
	}
}

func TestNodeThatWasCutOffAccusesNobodyAsItsLinksReturn(t *testing.T) {
	w := newWorld(1)
	w.Observe = func(_, _ actor.Addr, msg any) {
		if m, ok := msg.(*meshpb.WhoLeads); ok && len(m.Unreached) > 0 {
			t.Fatalf("at %v it names %v", w.Now(), m.Unreached)
		}
	}
	w.Isolate(agent)
	w.add(1)
	w.Run(5 * time.Second)
	for number := 3; number > 0; number-- {
		w.Mend(agent, journal(number))
		w.Mend(journal(number), agent)
		w.Run(1500 * time.Millisecond)
	}
	w.drain(t, 1)
}
