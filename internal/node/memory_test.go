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
	if ready := run(200*mib, 100*mib); p.goal != 1000*mib || !ready {
		t.Fatalf("under load the goal is %d MiB, and ready: %v", p.goal/mib, ready)
	}
	for i := range uint64(100) {
		if run((200+i%15/8*150)*mib, 100*mib); p.goal != 1000*mib {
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
	for _, heap := range []struct{ live, limit, goal uint64 }{{100, 16 << 10, 600}, {10, 16 << 10, 60}, {100, 3200, 500}, {100, 1 << 10, 292}} {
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

func TestReadersEarnAJournalNodeNoRoom(t *testing.T) {
	for logged, want := range map[uint64]uint64{mib: 400, 20 * mib: 1200} {
		p, h := pacer{node: model.NodeOf(model.Journal, 1)}, heapState{live: 200 * mib, scanned: 50 * mib, limit: 16 << 30}
		for range 3 {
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
