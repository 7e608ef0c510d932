package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// runLate gives the outputs of the workers that have copies those delays, and returns how many workers had any.
func (r *rig) runLate(ticks int, delay func(model.NodeID) time.Duration) int {
	used := map[model.NodeID]bool{}
	for range ticks {
		for _, node := range r.alive {
			if len(r.shardsOf(node)) > 0 {
				used[node] = true
				r.NoteOutputs(node, time.Millisecond+delay(node))
			}
		}
		r.now++
		r.noteLateness()
		r.run(1)
	}
	return len(used)
}

func TestOnlyAWorkerThatStaysClearlyLateLosesItsCopies(t *testing.T) {
	for _, c := range []struct {
		by          time.Duration
		ticks, used int
	}{{lateBy - time.Millisecond, 500, 3}, {time.Second / 2, lateTicks - 1, 3}, {lateBy, 500, 4}} {
		r := easyRig()
		late := r.Workers[0][0]
		used := r.runLate(c.ticks, func(node model.NodeID) time.Duration { return map[model.NodeID]time.Duration{late: c.by}[node] })
		if r.wantSteady(t, 3, 3); used != c.used || (len(r.shardsOf(late)) == 0) != (used == 4) {
			t.Errorf("%v late for %d ticks: %d workers were used, and now %v", c.by, c.ticks, used, r.Workers)
		}
	}
}

func TestAFarZoneCostsOneMoveAndKeepsItsCopies(t *testing.T) {
	r := easyRig()
	for _, node := range r.alive {
		r.Zone(node, fmt.Sprint(node%3))
	}
	r.run(20 * patience)
	used := r.runLate(1000, func(node model.NodeID) time.Duration { return time.Duration(node%3/2) * 2 * lateBy })
	for shard := range r.Workers {
		if zones := r.zonesBesides(shard); used != 4 || len(zones) != 3 {
			t.Fatalf("%d workers were used, and shard %d is in the zones %v", used, shard, zones)
		}
	}
}

func TestCopiesDoNotBounceBetweenALateWorkerAndABusyOne(t *testing.T) {
	r := newRig(1, 2, 3, 4)
	for _, node := range r.alive {
		r.Cores(node, 4000)
	}
	late, settled := model.NodeID(4), ""
	r.member(late).lateUntil = longestShun
	for round := range 10 {
		for shard := range r.shards {
			r.shards[shard].Millicores = 120 + round%2*10 // Sixteen are at ease in one round, and not in the next.
		}
		if r.run(2 * patience); round < 2 {
			settled = fmt.Sprint(r.shardsOf(late))
		} else if now := fmt.Sprint(r.shardsOf(late)); now != settled {
			t.Fatalf("in round %d, the late worker has %s after %s", round, now, settled)
		}
	}
}

// The first worker that takes its copies has only a third of its cores for them.
func TestALateWorkersCopiesGoToAsManyIdleWorkersAsTheyNeed(t *testing.T) {
	r := easyRig()
	for _, node := range r.alive {
		r.Cores(node, 4000)
	}
	for shard := range r.shards {
		r.shards[shard].Millicores = 110 // Sixteen are at ease, and twelve at leisure.
	}
	late := r.Workers[0][0]
	r.member(late).lateUntil = longestShun
	if r.run(4 * patience); len(r.shardsOf(late)) > 0 {
		t.Errorf("worker %d is late, and the shards are on %v", late, r.Workers)
	}
}

// A copy that is 0.3 s behind never counts as caught up. Its successor is as far behind for a while, but gains.
func TestAWorkerThatStaysHalfASecondBehindIsReplacedOnce(t *testing.T) {
	r := newRace(1, 2, 3)
	r.alive = append(r.alive, 4, 5, 6)
	for _, node := range r.alive {
		r.Hello(node, false, nil)
		r.Cores(node, 4000)
	}
	for shard := range r.shards {
		r.shards[shard].Millicores = 50
	}
	for tick := range 300 {
		for _, node := range r.alive {
			for _, shard := range r.shardsOf(node) {
				r.NoteOutputs(node, time.Millisecond+time.Duration(r.epoch-r.reached(shard, node))*10*time.Millisecond)
			}
		}
		r.race(1, func(_ int, node model.NodeID) model.Epoch {
			if node != 1 {
				return 14
			}
			return model.Epoch(min(tick/5, 1) * 10)
		})
	}
	if r.wantCopies(t, 3); len(r.shardsOf(1)) > 0 || r.started != model.ShardsPerLane {
		t.Errorf("%d copies were started, and the shards are on %v", r.started, r.Workers)
	}
}
