package placement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// wideRace has a worker for each copy.
func wideRace(t *testing.T) *race {
	var workers []model.NodeID
	for node := range model.NodeID(Copies * model.ShardsPerLane) {
		workers = append(workers, node+1)
	}
	r := newRace(workers...)
	for _, node := range workers {
		if shards := r.shardsOf(node); len(shards) != 1 {
			t.Fatalf("worker %d runs shards %v", node, shards)
		}
	}
	return r
}

func TestAShardLeavesSlowWorkersThatRunNothingElse(t *testing.T) {
	r := wideRace(t)
	starved := r.Workers[5]
	r.race(150, slowOn(starved...))
	r.wantCopies(t, 3)
	if slices.ContainsFunc(r.Workers[5], func(node model.NodeID) bool { return slices.Contains(starved, node) }) {
		t.Errorf("the shard runs on %v, and %v are slow", r.Workers[5], starved)
	}
}

func TestABusyJobIsSeldomTriedElsewhereAndStays(t *testing.T) {
	r := wideRace(t)
	before := r.Workers[5]
	// A new copy starts from a checkpoint that the others have agreed on.
	r.checkpoint = func() model.Epoch { return r.reached(5, before[0]) - 100 }
	r.race(36_000, func(shard int, _ model.NodeID) model.Epoch {
		if shard == 5 {
			return 3
		}
		return 100
	})
	if _, slow := r.Crew(); r.started == 0 || r.started > 5 || len(slow) > 0 || !slices.Equal(r.Workers[5], before) {
		t.Errorf("%d copies were started in an hour, the shard went from %v to %v, and workers %v count as slow", r.started, before, r.Workers[5], slow)
	}
}

func TestASlowWorkerThatKeepsUpWithIdleShardsIsFoundByItsWaitingTwin(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	starved := r.Workers[5][0]
	r.shards[5].Lopsided = true
	r.race(100, func(shard int, node model.NodeID) model.Epoch {
		switch {
		case shard != 5 || !slices.Contains(r.Workers[5], starved):
			return 100
		case node == starved:
			return 3
		}
		limit := r.reached(5, starved) + 50
		return limit - min(limit, r.reached(5, node))
	})
	if r.wantCopies(t, 3); slices.Contains(r.Workers[5], starved) {
		t.Errorf("the shard still runs on %v", r.Workers[5])
	}
}
