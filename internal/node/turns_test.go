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

func TestABusyHeapIsCollectedWhileABurstStillHasRoom(t *testing.T) {
	p := pacer{node: model.NodeOf(model.Journal, 1), goal: 700 * mib, last: heapState{live: 200 * mib}}
	heap, now, looks := p.last.live, time.Duration(0), 0
	for wait, watched := p.untilRunway(heap, now); wait > 0 && watched; wait, watched = p.untilRunway(heap, now) {
		heap, now, looks = heap+uint64(wait.Seconds()*800*mib), now+wait, looks+1
	}
	if left := (int64(p.goal) - int64(heap)) / mib; left < 80 || left > 100 || looks > 10 {
		t.Errorf("it is collected with %d MiB left, after %d looks", left, looks)
	}
	if _, watched := p.untilRunway(heap, time.Minute); watched {
		t.Error("an idle node watches its heap")
	}
	p.node = 0
	if _, watched := p.untilRunway(heap, now); watched {
		t.Error("a replay collects early")
	}
}
