package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// race is a lane that passes ten epochs a tick, and copies that each have a speed.
type race struct {
	*rig
	epoch model.Epoch
	at    map[[2]int]model.Epoch
	// started counts the copies that were added.
	started int
	// checkpoint, if set, returns the epoch from which those start.
	checkpoint func() model.Epoch
}

func newRace(workers ...model.NodeID) *race {
	r := &race{rig: newRig(workers...), epoch: 1, at: map[[2]int]model.Epoch{}}
	for shard := range r.shards {
		r.shards[shard].CaughtUp = func(node model.NodeID) bool { return r.reached(shard, node)+30 >= r.epoch }
	}
	r.race(20, func(int, model.NodeID) model.Epoch { return 100 })
	r.started = 0
	return r
}

func (r *race) reached(shard int, node model.NodeID) model.Epoch {
	return r.at[[2]int{shard, int(node)}]
}

func (r *race) race(ticks int, speed func(shard int, node model.NodeID) model.Epoch) {
	for range ticks {
		r.epoch += 10
		at := map[[2]int]model.Epoch{}
		for shard, workers := range r.Workers {
			for _, node := range workers {
				from := r.reached(shard, node)
				if from == 0 {
					from = max(r.epoch, 301) - 300 // its checkpoint
					if r.started++; r.checkpoint != nil {
						from = r.checkpoint()
					}
				}
				at[[2]int{shard, int(node)}] = min(r.epoch, from+speed(shard, node))
			}
		}
		r.at = at
		r.Judge(r.epoch, r.reached)
		r.run(1)
	}
}

func slowOn(nodes ...model.NodeID) func(int, model.NodeID) model.Epoch {
	return func(_ int, node model.NodeID) model.Epoch {
		if slices.Contains(nodes, node) {
			return 3
		}
		return 100
	}
}

func TestSlowWorkersLoseTheirCopiesAndGetThemBackOnceWell(t *testing.T) {
	for _, slow := range [][]model.NodeID{{1}, {1, 2}} {
		r := newRace(1, 2, 3, 4, 5)
		r.race(60, slowOn(slow...))
		r.wantCopies(t, 3)
		for _, node := range slow {
			if shards := r.shardsOf(node); len(shards) > 0 {
				t.Errorf("of the slow workers %v, %d still runs shards %v", slow, node, shards)
			}
		}
		if r.race(shunTicks+100, slowOn()); len(r.shardsOf(1)) < 5 {
			t.Errorf("a worker that has recovered runs only shards %v", r.shardsOf(1))
		}
	}
}

func TestASlowWorkerIsTriedAgainAtOnceAfterARestart(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.race(60, slowOn(1))
	r.alive = []model.NodeID{2, 3, 4}
	r.race(2*silenceLimit, slowOn())
	r.alive = append(r.alive, 1)
	if r.race(30, slowOn()); len(r.shardsOf(1)) == 0 {
		t.Error("it has no copies")
	}
}

func TestASlowWorkerIsTriedLessAndLessOften(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	// Each of five trials starts its share of 12 copies.
	if r.race(36_000, slowOn(1)); r.started > 5*12 {
		t.Errorf("%d copies were started in an hour", r.started)
	}
}

func TestAShardThatIsBehindOnEveryCopyStays(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.race(6000, func(shard int, node model.NodeID) model.Epoch {
		if shard == 5 {
			return model.Epoch(node)
		}
		return 100
	})
	if r.started > 0 {
		t.Errorf("%d copies were started for one busy job", r.started)
	}
}

func TestALoadedMachineDoesNotKeepCopiesMoving(t *testing.T) {
	r, random := newRace(1, 2, 3, 4), rand.New(rand.NewPCG(1, 2))
	// Some worker is always starved, each for four seconds.
	for range 900 {
		r.race(40, slowOn(model.NodeID(1+random.IntN(4))))
	}
	if r.started > 200 {
		t.Errorf("%d copies were started in an hour", r.started)
	}
}

func TestACopyThatIsCatchingUpIsLeftAlone(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.alive = r.alive[1:]
	r.race(200, func(int, model.NodeID) model.Epoch { return 14 })
	if _, slow := r.Crew(); len(slow) > 0 || r.started == 0 {
		t.Errorf("%d copies were started, and workers %v count as slow", r.started, slow)
	}
}

func TestAWorkerThatLeavesIsLetGoEvenToASlowOne(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.race(60, slowOn(1))
	r.leaving = 2
	r.race(400, func(_ int, node model.NodeID) model.Epoch {
		return map[model.NodeID]model.Epoch{1: 11, 2: 100, 3: 100, 4: 100}[node]
	})
	if shards := r.shardsOf(2); len(shards) > 0 {
		t.Errorf("it still runs shards %v", shards)
	}
}

// Each worker has cores for half as much again as its copies need, and shares them unevenly.
func TestWorkersThatAllCatchUpGetNoMoreCopies(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.epoch += 3000
	r.NoteSurge()
	for tick := range 900 {
		spare, lagging := map[model.NodeID]model.Epoch{}, map[model.NodeID][]int{}
		for shard, workers := range r.Workers {
			for _, node := range workers {
				if spare[node] += 10; r.reached(shard, node) < r.epoch {
					lagging[node] = append(lagging[node], shard)
				}
			}
		}
		r.race(1, func(shard int, node model.NodeID) model.Epoch {
			if shards := lagging[node]; len(shards) > 0 && shard == shards[int(node-1)*(len(shards)-1)/3] {
				return 10 + spare[node]/2
			}
			return 10
		})
		if _, slow := r.Crew(); len(slow) > 0 || r.started > 0 {
			t.Fatalf("at tick %d, %d copies were started, and workers %v count as slow", tick, r.started, slow)
		}
	}
}

func TestASlowWorkerIsFoundWhileOthersCatchUp(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.epoch += 3000
	r.NoteSurge()
	r.race(300, slowOn(1))
	if shards := r.shardsOf(1); len(shards) > 0 {
		t.Errorf("it still runs shards %v", shards)
	}
}

func TestANewLeaderPrefersOtherCopiesToASlowWorkersOldOnes(t *testing.T) {
	for _, order := range [][]model.NodeID{{1, 2, 3, 4}, {3, 1, 2, 4}, {3, 4, 1, 2}} {
		var l Lane
		l.Uphold(Verdict{1, shunTicks, shunTicks})
		l.Uphold(Verdict{2, shunTicks, shunTicks})
		for _, node := range order {
			l.Hello(node, false, []int{0})
		}
		if got := l.Workers[0]; !slices.Equal(got, []model.NodeID{3, 4, 1, 2}) {
			t.Errorf("after hellos from %v, the shard runs on %v", order, got)
		}
	}
}

// Every twin has to wait once it is half a second ahead.
func TestASlowWorkerIsFoundThoughItHoldsItsTwinsBack(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	r.race(300, func(shard int, node model.NodeID) model.Epoch {
		if node != 1 && slices.Contains(r.Workers[shard], 1) {
			limit := r.reached(shard, 1) + 50
			return limit - min(limit, r.reached(shard, node))
		}
		return slowOn(1)(shard, node)
	})
	if shards := r.shardsOf(1); len(shards) > 0 {
		t.Errorf("the slow worker still runs shards %v", shards)
	}
}

func TestACopyThatOnlyJustMakesALapGetsNoWholeOther(t *testing.T) {
	r := newRace(1, 2, 3)
	for tick := range lapTicks + promptTicks + 2 {
		r.race(1, func(_ int, node model.NodeID) model.Epoch {
			if node != 1 {
				return 100
			} else if tick == lapTicks-2 {
				return 10
			}
			return 0
		})
	}
	if !r.slow(1) {
		t.Error("a worker that is over a lap and a third behind does not count as slow")
	}
}

func TestASlowWorkerOfThreeKeepsItsCopiesButNotTheCheckpoints(t *testing.T) {
	r := newRace(1, 2, 3)
	r.race(600, slowOn(1))
	r.wantCopies(t, 3)
	for shard, workers := range r.Workers {
		if workers[0] == 1 || r.started > 0 {
			t.Fatalf("shard %d runs on %v, after %d new copies", shard, workers, r.started)
		}
	}
}

func TestAWorkerThatSpoilsCheckpointsKeepsItsCopiesButStoresNoMore(t *testing.T) {
	r := newRace(1, 2, 3)
	r.Spoiler = 1
	r.race(600, slowOn(2))
	r.wantCopies(t, 3)
	for shard, workers := range r.Workers {
		if workers[0] != 3 || r.started > 0 {
			t.Fatalf("shard %d runs on %v, after %d new copies", shard, workers, r.started)
		}
	}
}
