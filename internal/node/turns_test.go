package node

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestFiveNodesInARowCollectAtDifferentTimes(t *testing.T) {
	now := time.Unix(1_800_000_000, 123_456_789)
	var waits []time.Duration
	for number := 7; number < 12; number++ {
		id := model.NodeOf(model.Worker, number)
		wait := untilTurn(id, now)
		if next := untilTurn(id, now.Add(wait)); wait <= 0 || wait > turnPeriod || next != turnPeriod {
			t.Errorf("%s has a turn in %v, and another %v later", id, wait, next)
		}
		waits = append(waits, wait)
	}
	slices.Sort(waits)
	for i, wait := range waits[1:] {
		if wait-waits[i] < turnLength {
			t.Fatalf("turns overlap: %v", waits)
		}
	}
}

func TestAHeapIsCollectedInTurnOnlyIfItWouldSoonBeFull(t *testing.T) {
	p := pacer{goal: 1200 * mib, last: heapState{live: 200 * mib}}
	for name, heap := range map[string]struct {
		garbage uint64
		age     time.Duration
		due     bool
	}{
		"mostly empty":      {400, time.Second, false},
		"filling slowly":    {600, time.Minute, false},
		"filling fast":      {600, 3 * time.Second, true},
		"short of a burst":  {760, time.Minute, true},
		"faster than turns": {760, 200 * time.Millisecond, false},
		"being collected":   {1000, time.Minute, false},
	} {
		if due := p.due((200+heap.garbage)*mib, heap.age); due != heap.due {
			t.Errorf("a heap that is %s is due: %v", name, due)
		}
	}
}
