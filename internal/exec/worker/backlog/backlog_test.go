package backlog

import (
	"math"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/platform/fair"
	"github.com/reprise-grid/reprise/test/knownbug"
)

const (
	tick     = 250 * time.Millisecond
	capacity = 4000.0
)

type queue struct {
	shard.Backlog
	owner           string
	offered, ration float64
	// longest is the most that has waited, and blamed says that its owner has been named.
	longest         int
	refused, blamed bool
}

// worker gives its cells equal turns. A ration holds from the tick after it was planned.
type worker struct {
	Planner
	now    time.Duration
	queues []*queue
}

func (w *worker) add(n int, owner string, offered float64) (last *queue) {
	for range n {
		last = &queue{owner: owner, offered: offered / float64(n), ration: math.Inf(1)}
		last.Cell = model.CellOf(model.JobID(len(w.queues)+1), 0, 1)
		w.queues = append(w.queues, last)
	}
	return last
}

// run returns the share of the capacity that was used.
func (w *worker) run(span time.Duration, perS float64) float64 {
	done := 0
	for range span / tick {
		w.now += tick
		var demands []float64
		for _, q := range w.queues {
			arrived := int(min(q.offered, q.ration) * tick.Seconds())
			q.Arrived, q.Waiting, q.refused = q.Arrived+arrived, q.Waiting+arrived, q.refused || q.ration < q.offered
			if q.owner == "service" {
				q.Calls += arrived
			}
			demands = append(demands, float64(q.Waiting))
		}
		for _, q := range w.queues {
			taken := int(min(float64(q.Waiting), fair.Level(demands, perS*tick.Seconds())))
			q.Waiting, q.Fuel, done = q.Waiting-taken, q.Fuel+int64(taken)*1e9/capacity, done+taken
			q.Lag = time.Duration(float64(q.Waiting) / q.offered * float64(time.Second))
			q.Fed, q.longest, q.ration = model.Time(w.now), max(q.longest, q.Waiting), math.Inf(1)
			w.Note(w.now, []shard.Backlog{q.Backlog}, false)
			w.Own(map[model.JobID]string{q.Cell.Job(): q.owner})
		}
		rations, _ := w.Plan(w.now)
		for _, r := range rations {
			q := w.queues[model.CellID(r.Cell).Job()-1]
			q.ration, q.blamed = r.PerS, q.blamed || r.Owner == q.owner
		}
	}
	return float64(done) / span.Seconds() / capacity
}

func TestAFloodIsHeldToCapacity(t *testing.T) {
	var w worker
	hog, light := w.add(10, "hog", 3*capacity), w.add(1, "light", 100)
	if used := w.run(10*time.Second, capacity); used < 0.95 || hog.longest > 3*capacity/10 || !hog.blamed {
		t.Errorf("%.2f of the capacity was used; the hog: %+v", used, hog)
	}
	hog.longest = 0
	if used := w.run(time.Minute, capacity); used < 0.99 || hog.longest > capacity/10/2 || light.refused || light.blamed {
		t.Errorf("later, %.2f was used; the hog: %+v; the bystander: %+v", used, hog, light)
	}
	for _, q := range w.queues {
		q.offered /= 6
	}
	if w.run(5*time.Second, capacity); len(w.cells) > 0 {
		t.Errorf("%d cells are still watched after the flood", len(w.cells))
	}
}

func TestASteepFloodIsNotTakenWhole(t *testing.T) {
	knownbug.Fails(t, "of work were taken")
	var w worker
	hog := w.add(1, "hog", 50*capacity)
	if w.run(5*time.Second, capacity); hog.longest > 10*capacity {
		t.Errorf("%d s of work were taken", hog.longest/capacity)
	}
}

func TestASteepFloodIsRationedOnceItsPaceIsKnown(t *testing.T) {
	for perTick, rationed := range map[int]bool{5000: true, 500: false} {
		var p Planner
		b := shard.Backlog{Cell: model.CellOf(1, 0, 1)}
		for now := tick; now <= 2*tick; now += tick {
			b.Arrived, b.Waiting, b.Lag, b.Fed = b.Arrived+perTick, b.Waiting+perTick-100, now*4/5, model.Time(now)
			p.Note(now, []shard.Backlog{b}, false)
			p.Own(map[model.JobID]string{1: "hog"})
		}
		if rations, _ := p.Plan(2 * tick); (len(rations) > 0) != rationed || rationed && rations[0].Owner != "" {
			t.Errorf("at %d times its pace, the rations are %v", perTick/100, rations)
		}
	}
}

func TestWhatAFailoverLeavesIsNoOverload(t *testing.T) {
	var w worker
	q := w.add(1, "steady", 0.7*capacity)
	w.run(time.Second, capacity)
	q.Arrived, q.Waiting = q.Arrived+3*capacity, 3*capacity
	if w.run(20*time.Second, capacity); q.refused || q.blamed || q.Waiting > 0 {
		t.Errorf("after a burst of 3 s: %+v", q)
	}
	w.run(time.Second, 0)
	if w.run(20*time.Second, capacity); q.refused || q.blamed {
		t.Errorf("after a stall of 1 s: %+v", q)
	}
}

func TestABurstThatIsWorkedOffUnevenlyIsNoOverload(t *testing.T) {
	var w worker
	q := w.add(1, "steady", 0.7*capacity)
	w.run(time.Second, capacity)
	q.Arrived, q.Waiting = q.Arrived+3*capacity, 3*capacity
	for range 20 {
		w.run(5*tick, capacity)
		w.run(tick, capacity/2)
	}
	if q.refused || q.blamed {
		t.Errorf("%+v", q)
	}
}

// After a failover a copy may be fed faster than its lane runs, and faster than it can follow.
func TestACellThatGainsOnItsLaneIsNotOverloaded(t *testing.T) {
	for speed, rationed := range map[float64]bool{0.5: true, 1.5: false} {
		var p Planner
		for now := tick; now <= 3*time.Second; now += tick {
			fed, done := 4*now, time.Duration(speed*float64(now))
			p.Note(now, []shard.Backlog{lagging(fed, fed-done)}, false)
		}
		if rations, _ := p.Plan(3 * time.Second); (len(rations) > 0) != rationed {
			t.Errorf("at %.1f times the lane's speed, the rations are %v", speed, rations)
		}
	}
}

// lagging describes a cell that gets an input each millisecond.
func lagging(fed, lag time.Duration) shard.Backlog {
	b := shard.Backlog{Cell: model.CellOf(1, 0, 1), Waiting: int(lag.Milliseconds()), Lag: lag, Fed: model.Time(fed)}
	b.Arrived = int(fed.Milliseconds())
	return b
}

func TestAnOwnerWhoIsCrowdedOutIsNotTheCause(t *testing.T) {
	var w worker
	hog, modest := w.add(40, "hog", 3*capacity), w.add(1, "modest", capacity/8)
	if used := w.run(time.Minute, capacity); used < 0.9 || !hog.blamed || modest.refused || modest.blamed {
		t.Errorf("%.2f of the capacity was used; the modest one: %+v", used, modest)
	}
}

func TestAServicesOwnerIsNotBlamedForItsCallers(t *testing.T) {
	var w worker
	service := w.add(1, "service", 3*capacity)
	if w.run(10*time.Second, capacity); service.blamed || !service.refused {
		t.Errorf("%+v", service)
	}
}

func TestAFullShardCountsTheFeedThatItHasYetToTake(t *testing.T) {
	for speed, rationed := range map[float64]bool{1.0 / 3: true, 2: false} {
		var p Planner
		b := shard.Backlog{Cell: model.CellOf(1, 0, 1), Waiting: 10, Lag: 1}
		for now := tick; now <= 3*time.Second; now += tick {
			b.Arrived, b.Fed = b.Arrived+100, model.Time(speed*float64(now))
			p.Note(now, []shard.Backlog{b}, true)
		}
		if rations, _ := p.Plan(3 * time.Second); (len(rations) == 1 && rations[0].PerS == 0) != rationed {
			t.Errorf("at %.1f times the lane's speed, the rations are %v", speed, rations)
		}
	}
}

func TestAFewDearInputsAreNoBacklog(t *testing.T) {
	var p Planner
	b := shard.Backlog{Cell: model.CellOf(1, 0, 1), Lag: 700 * time.Millisecond}
	for now := tick; now <= 5*time.Second; now += tick {
		b.Arrived, b.Waiting = int(now/time.Second), 3-int(now%time.Second/(2*tick))
		p.Note(now, []shard.Backlog{b}, false)
	}
	if rations, _ := p.Plan(5 * time.Second); len(rations) > 0 {
		t.Errorf("the rations are %v", rations)
	}
}
