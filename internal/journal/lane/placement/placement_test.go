package placement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const silenceLimit = 3

type rig struct {
	Lane
	shards  [model.ShardsPerLane]Shard
	alive   []model.NodeID
	leaving model.NodeID
	behind  model.NodeID
}

func newRig(workers ...model.NodeID) *rig {
	r := &rig{alive: workers}
	for i := range r.shards {
		r.shards[i] = Shard{CaughtUp: func(node model.NodeID) bool { return node != r.behind }}
	}
	r.run(20)
	return r
}

func (r *rig) run(ticks int) {
	for range ticks {
		for _, node := range r.alive {
			r.Hello(node, node == r.leaving, nil)
		}
		r.Tick(silenceLimit, &r.shards)
	}
}

func (r *rig) shardsOf(node model.NodeID) (shards []int) {
	for shard, workers := range r.Workers {
		if slices.Contains(workers, node) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (r *rig) wantCopies(t *testing.T, n int) {
	t.Helper()
	for shard, workers := range r.Workers {
		if len(workers) != n || len(slices.Compact(slices.Sorted(slices.Values(workers)))) != n {
			t.Fatalf("shard %d runs on %v", shard, workers)
		}
	}
}

func TestNewWorkersTakeAShare(t *testing.T) {
	r := newRig(1, 2)
	r.alive = append(r.alive, 3, 4)
	r.run(20)
	r.wantCopies(t, 3)
	for _, node := range r.alive {
		if n := len(r.shardsOf(node)); n < 11 || n > 13 {
			t.Errorf("worker %d runs %d of 48 copies", node, n)
		}
	}
}

func TestADeadWorkersShardsGoElsewhere(t *testing.T) {
	r := newRig(1, 2, 3, 4)
	r.alive = r.alive[1:]
	r.run(silenceLimit + 1)
	r.wantCopies(t, 3)
	if left := r.shardsOf(1); len(left) > 0 {
		t.Errorf("the dead worker still has shards %v", left)
	}
}

func TestALeavingWorkerKeepsItsCopiesUntilTheNewOnesCatchUp(t *testing.T) {
	r := newRig(1, 2, 3)
	r.alive, r.leaving, r.behind = []model.NodeID{1, 2, 3, 4}, 1, 4
	r.run(20)
	if n := len(r.shardsOf(1)); n != model.ShardsPerLane {
		t.Fatalf("it gave up copies early, and has %d", n)
	}
	r.behind = 0
	r.run(20)
	r.wantCopies(t, 3)
	if left := r.shardsOf(1); len(left) > 0 {
		t.Errorf("it still has shards %v", left)
	}
}

func TestHotShardsMoveApartButNotAtOnce(t *testing.T) {
	r := newRig(1, 2, 3, 4, 5, 6)
	hot := r.shardsOf(1)[:2]
	for _, shard := range hot {
		r.shards[shard].Millicores = 900
	}
	together := func() bool {
		return slices.ContainsFunc(r.Workers[hot[0]], func(n model.NodeID) bool { return slices.Contains(r.Workers[hot[1]], n) })
	}
	if r.run(patience / 2); !together() {
		t.Fatal("a brief imbalance moved a busy shard")
	}
	if r.run(4 * patience); together() {
		t.Errorf("the hot shards still share a worker: %v and %v", r.Workers[hot[0]], r.Workers[hot[1]])
	}
	r.wantCopies(t, 3)
}

func TestAWorkerBackFromAPauseSparesItsReplacement(t *testing.T) {
	r := newRig(1, 2, 3)
	r.alive, r.behind = []model.NodeID{2, 3, 4}, 4
	for i := range r.shards {
		r.shards[i].Millicores = 100
	}
	r.run(silenceLimit + 1)
	r.alive = append(r.alive, 1)
	r.Hello(1, false, []int{0})
	if r.run(1); !slices.Equal(slices.Sorted(slices.Values(r.Workers[0])), []model.NodeID{1, 2, 3}) {
		t.Errorf("shard 0 runs on %v", r.Workers[0])
	}
}

func TestRosterGivesEachWorkerFewLanes(t *testing.T) {
	var r Roster
	var workers []*Enlisted
	for _, step := range []struct{ workers, lanes, most int }{{2, 4, 4}, {4, 4, 3}, {12, 4, 1}, {400, 4, 1}, {400, 16, 1}} {
		for len(workers) < step.workers {
			w, _ := r.Enlist(model.NodeOf(model.Worker, len(workers)+1), nil)
			workers = append(workers, w)
		}
		r.Balance(step.lanes, nil)
		serving := make([]int, step.lanes)
		for _, w := range workers {
			if len(w.Lanes) == 0 && step.workers <= step.lanes*MostWorkers || len(w.Lanes) > step.most {
				t.Fatalf("%+v: %s serves %v", step, w.Node, w.Lanes)
			}
			for _, lane := range w.Lanes {
				serving[lane-1]++
			}
		}
		least := max(min(step.workers, Copies), min(step.workers/step.lanes, MostWorkers))
		if slices.Min(serving) < least || slices.Max(serving)-slices.Min(serving) > 1 {
			t.Errorf("%+v: the lanes have %v workers", step, serving)
		}
		if changed := r.Balance(step.lanes, nil); len(changed) > 0 {
			t.Errorf("%+v: a balanced roster moved %d workers", step, len(changed))
		}
	}
}

func TestIdleShardsStayPutWhileLoadComesAndGoes(t *testing.T) {
	r := newRig(1, 2, 3)
	before := r.Workers
	for shard := range r.shards {
		r.shards[shard].Millicores = 500 // as while a new copy restores a large state
		r.run(2)
		r.shards[shard].Millicores = 0
		r.run(1)
		if !slices.EqualFunc(before[:], r.Workers[:], slices.Equal) {
			t.Fatalf("brief load on shard %d moved copies from %v to %v", shard, before, r.Workers)
		}
	}
}

// withMemory runs the rig with workers that have that much room each, and shards of those sizes.
func (r *rig) withMemory(ticks int, room map[model.NodeID]int64, sizes *[model.ShardsPerLane]int64) {
	for range ticks {
		for _, node := range r.alive {
			r.Hello(node, false, nil)
			r.Memory(node, room[node], sizes)
		}
		r.Tick(silenceLimit, &r.shards)
	}
}

func TestATakeoverGoesWhereThereIsRoom(t *testing.T) {
	r := newRig(1, 2, 3, 4, 5, 6)
	var sizes [model.ShardsPerLane]int64
	for shard := range sizes {
		sizes[shard] = 10 << 20
	}
	room := map[model.NodeID]int64{1: 1 << 30, 2: 110 << 20, 3: 1 << 30, 4: 1 << 30, 5: 1 << 30, 6: 1 << 30}
	r.withMemory(20, room, &sizes)
	before := len(r.shardsOf(2))
	r.alive = r.alive[1:]
	r.withMemory(500, room, &sizes)
	if r.wantCopies(t, 3); len(r.shardsOf(2)) != before {
		t.Errorf("the full worker went from %d copies to %d", before, len(r.shardsOf(2)))
	}
}

func TestLargeShardsLeaveACrowdedWorkerAndStayAway(t *testing.T) {
	r := newRig(1, 2, 3, 4, 5, 6)
	var sizes [model.ShardsPerLane]int64
	for _, shard := range r.shardsOf(1)[:4] {
		sizes[shard] = 100 << 20
	}
	room := map[model.NodeID]int64{1: 300 << 20, 2: 400 << 20, 3: 400 << 20, 4: 400 << 20, 5: 400 << 20, 6: 400 << 20}
	r.withMemory(1000, room, &sizes)
	settled := r.Workers
	r.withMemory(1000, room, &sizes)
	r.wantCopies(t, 3)
	for _, node := range r.alive {
		var used int64
		for _, shard := range r.shardsOf(node) {
			if used += sizes[shard]; !slices.Contains(settled[shard], node) {
				t.Errorf("shard %d is still moving", shard)
			}
		}
		if used > room[node]/4*3 {
			t.Errorf("worker %d holds %d MiB of its %d", node, used>>20, room[node]>>20)
		}
	}
}

func TestAnUploaderStaysUntilItsCheckpointIsUploaded(t *testing.T) {
	r := newRig(1, 2, 3)
	var sizes [model.ShardsPerLane]int64
	sizes[0], r.shards[0].Uploading = 1<<20, true
	r.withMemory(1, nil, &sizes)
	r.leaving = r.Workers[0][0]
	if r.run(20); r.Workers[0][0] != r.leaving {
		t.Fatal("the uploader left in the middle of an upload")
	}
	r.shards[0].Uploading = false
	if r.run(1); slices.Contains(r.Workers[0], r.leaving) {
		t.Error("the uploader stayed after it")
	}
}

func TestTwoWorkersRunTwoCopiesAndAThirdCanLeave(t *testing.T) {
	r := newRig(1, 2)
	r.wantCopies(t, 2)
	r.alive = append(r.alive, 3)
	r.run(1)
	r.wantCopies(t, 3)
	r.leaving = 1
	r.run(1)
	if r.wantCopies(t, 2); len(r.shardsOf(1)) > 0 {
		t.Fatalf("the worker that leaves still has shards %v", r.shardsOf(1))
	}
	r.shards[5].Disputed = true
	if r.run(1); !slices.Equal(r.shardsOf(1), []int{5}) {
		t.Errorf("to decide a dispute about shard 5, it runs shards %v", r.shardsOf(1))
	}
}

func TestAWorkerThatKeepsLosingVotesRestsLongerEachTime(t *testing.T) {
	r, losses := newRace(1, 2, 3), 0
	r.Outvote(5, 1)
	r.race(1, slowOn())
	r.wantCopies(t, 3)
	for range 36_000 {
		if r.race(1, slowOn()); slices.Contains(r.Workers[5], 1) {
			r.Outvote(5, 1)
			losses++
		}
	}
	if losses < 2 || losses > 5 {
		t.Errorf("it lost %d more votes in an hour", losses)
	}
}
