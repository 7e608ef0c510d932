package node

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const mib = 1 << 20

func TestOnlyAHeapWithPointersMayTriple(t *testing.T) {
	for _, heap := range []struct {
		live, scanned uint64
		percent       int
	}{
		{mib, 0, mostPercent},
		{96 * mib, 10 * mib, 200},
		{1000 * mib, 700 * mib, 200},
		{1000 * mib, 125 * mib, 50},
		{100_000 * mib, mib, 10},
	} {
		if got, _ := new(pacer).next(heapState{live: heap.live, scanned: heap.scanned}); got != heap.percent {
			t.Errorf("%d MiB, of which %d are scanned, may grow by %d%%; want %d%%", heap.live/mib, heap.scanned/mib, got, heap.percent)
		}
	}
}

func TestTheGoalStaysThroughCheckpointsAndComesDownWithTheLoad(t *testing.T) {
	var p pacer
	h := heapState{scanned: 50 * mib, limit: 16 << 30}
	// run allocates at a rate for two seconds, and reports whether the goal is made ready.
	run := func(live, perSecond uint64) bool {
		h.live, h.at, h.allocated = live, h.at+2*time.Second, h.allocated+2*perSecond
		_, extend := p.next(h)
		return extend
	}
	if run(200*mib, 2000*mib); p.goal != 400*mib {
		t.Errorf("one burst raised the goal to %d MiB", p.goal/mib)
	}
	if ready := run(200*mib, 200*mib); p.goal != 1000*mib || !ready {
		t.Fatalf("under load the goal is %d MiB, and ready: %v", p.goal/mib, ready)
	}
	for i := range uint64(100) {
		if run((200+i%15/8*150)*mib, 200*mib); p.goal != 1000*mib {
			t.Fatalf("a checkpoint moved the goal to %d MiB", p.goal/mib)
		}
	}
	for range lowerAfter/(2*time.Second) + 1 {
		run(200*mib, mib)
	}
	if p.goal != 400*mib {
		t.Errorf("long after the load, the goal is %d MiB", p.goal/mib)
	}
}

func TestANodeNearItsLimitTakesNothingInAdvance(t *testing.T) {
	if _, extend := new(pacer).next(heapState{live: 300 * mib, scanned: 300 * mib, limit: 1 << 30}); extend {
		t.Error("memory is made ready")
	}
}

func TestTurnoverEarnsRoomOnlyWithinTheLimitAndInProportion(t *testing.T) {
	for _, heap := range []struct{ live, limit, goal uint64 }{{100, 16 << 10, 1100}, {10, 16 << 10, 110}, {100, 3200, 500}, {100, 1 << 10, 292}} {
		var p pacer
		h := heapState{live: heap.live * mib, scanned: 5 * mib, limit: heap.limit * mib}
		for range 3 {
			h.at, h.allocated = h.at+time.Second, h.allocated+2000*mib
			p.next(h)
		}
		if p.goal != heap.goal*mib {
			t.Errorf("%+v MiB: the goal is %d", heap, p.goal/mib)
		}
	}
}

func TestCatchingUpEarnsNoRoom(t *testing.T) {
	for name, calmSeconds := range map[string]int{"a node that has just started": 0, "one that was slow": 10} {
		p, h := pacer{node: model.NodeOf(model.Journal, 1)}, heapState{live: 130 * mib, scanned: 30 * mib, limit: 16 << 30}
		run := func(cycles int, each time.Duration, garbage uint64) {
			for range cycles {
				h.at, h.allocated, h.logged = h.at+each, h.allocated+garbage, h.logged+garbage/2
				p.next(h)
			}
		}
		run(calmSeconds, time.Second, 40*mib)
		if run(15, 200*time.Millisecond, 200*mib); p.goal != 130*mib+leastHeadroom {
			t.Errorf("%s has a goal of %d MiB", name, p.goal/mib)
		}
	}
}

// The figures are corvane's. A worker begins with little room, and an outage then allocates for three seconds in one.
func TestALoadedWorkerOutlastsABurstUntilItsTurn(t *testing.T) {
	const live, perSecond = 275 * mib, 85 * mib
	for goal := uint64(live); goal < 4*live; goal += 25 * mib {
		p, h := pacer{node: model.NodeOf(model.Worker, 1), goal: goal}, heapState{live: live, scanned: 82 * mib, limit: 16 << 30}
		for range 3 {
			h.at, h.allocated = h.at+3*time.Second, h.allocated+3*perSecond
			p.next(h)
		}
		var garbage uint64
		for age := turnPeriod; !p.due(live+garbage, h.at+age-turnPeriod) && garbage < 4*live; age += turnPeriod {
			garbage = uint64(perSecond * age.Seconds())
		}
		if spare := int64(p.goal-live) - int64(garbage); spare < 3*perSecond/2 {
			t.Errorf("from a goal of %d MiB, %d are spare at the turn in which it collects", goal/mib, spare/mib)
		}
	}
}

func TestReadersEarnAJournalNodeNoRoom(t *testing.T) {
	for logged, want := range map[uint64]uint64{mib: 400, 20 * mib: 2200} {
		p, h := pacer{node: model.NodeOf(model.Journal, 1)}, heapState{live: 200 * mib, scanned: 50 * mib, limit: 16 << 30}
		for range steadyFor / time.Second {
			h.at, h.allocated, h.logged = h.at+time.Second, h.allocated+2000*mib, h.logged+logged
			p.next(h)
		}
		if p.goal != want*mib {
			t.Errorf("logging %d MiB a second, the goal is %d MiB", logged/mib, p.goal/mib)
		}
	}
}

func TestGarbageLeavesRoomForALargeArray(t *testing.T) {
	for _, heap := range []struct{ live, scanned, goal uint64 }{{200, 10, 384}, {400, 10, 448}, {200, 150, 500}} {
		p := pacer{goal: 750 * mib}
		if p.next(heapState{live: heap.live * mib, scanned: heap.scanned * mib, limit: 768 * mib}); p.goal != heap.goal*mib {
			t.Errorf("%+v MiB: the goal is %d", heap, p.goal/mib)
		}
	}
}

func TestTheBenchmarksRoomStaysInProportionToItsHeap(t *testing.T) {
	for live, goal := range map[uint64]uint64{10: 110, 200: 1224} {
		p := pacer{room: 1024 * mib}
		if p.next(heapState{live: live * mib, scanned: 5 * mib}); p.goal != goal*mib {
			t.Errorf("with %d MiB live, the goal is %d", live, p.goal/mib)
		}
	}
}
