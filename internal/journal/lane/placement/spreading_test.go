package placement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// smallWorkers has workers of one core, which their copies share evenly. A new copy starts 5 s behind.
type smallWorkers struct {
	*rig
	epoch float64
	at    [model.ShardsPerLane]map[model.NodeID]float64
}

const epochsPerTick, usableMillicores = 10, 600

func newSmallWorkers() *smallWorkers {
	w := &smallWorkers{rig: newRig(1, 2, 3, 4, 5, 6, 7, 8, 9), epoch: 1000}
	for _, node := range w.alive {
		w.Cores(node, 1000)
	}
	w.run(20 * patience)
	for shard := range w.shards {
		w.at[shard] = map[model.NodeID]float64{}
		for _, node := range w.Workers[shard] {
			w.at[shard][node] = w.epoch
		}
		w.shards[shard].CaughtUp = func(node model.NodeID) bool { return w.at[shard][node]+3*epochsPerTick >= w.epoch }
	}
	return w
}

// tick lets each copy use its share of what the copies that have less to do leave over.
func (w *smallWorkers) tick(millicores int) {
	w.epoch += epochsPerTick
	for _, node := range w.alive {
		shards, left := w.shardsOf(node), epochsPerTick*usableMillicores/float64(millicores)
		for shard := range w.at {
			if !slices.Contains(shards, shard) {
				delete(w.at[shard], node)
			} else if w.at[shard][node] == 0 {
				w.at[shard][node] = w.epoch - 50*epochsPerTick
			}
		}
		slices.SortFunc(shards, func(a, b int) int { return int(w.at[b][node] - w.at[a][node]) })
		for i, shard := range shards {
			ran := min(left/float64(len(shards)-i), w.epoch-w.at[shard][node])
			w.at[shard][node], w.shards[shard].Millicores, left = w.at[shard][node]+ran, millicores, left-ran
		}
	}
	w.Judge(model.Epoch(w.epoch), func(shard int, node model.NodeID) model.Epoch { return model.Epoch(w.at[shard][node]) })
	w.run(1)
}

func (w *smallWorkers) keepsUp() bool {
	for shard, workers := range w.Workers {
		if len(slices.DeleteFunc(slices.Clone(workers), w.shards[shard].CaughtUp)) > len(workers)-Quorum {
			return false
		}
	}
	return true
}

func TestALaneThatOutgrowsThreeSmallWorkersSpreadsAndCatchesUp(t *testing.T) {
	for _, millicores := range []int{45, 50, 55, 60} {
		w, lastBehind := newSmallWorkers(), 0
		if w.inUse() != Copies {
			t.Fatalf("the idle lane is on %d workers", w.inUse())
		}
		for tick := range 1200 {
			if w.tick(millicores); !w.keepsUp() {
				lastBehind = tick
			}
		}
		if lastBehind > 120 {
			t.Errorf("at %d millicores a shard, some shard lacks two current copies until tick %d", millicores, lastBehind)
		}
	}
}

func TestTheSmallWorkersThatReplaceADeadOneCatchUpAndAreNotCalledSlow(t *testing.T) {
	const millicores = 31 // All sixteen are just at ease on one core.
	w := newSmallWorkers()
	for range 100 {
		w.tick(millicores)
	}
	dead := w.Workers[0][0]
	w.alive = slices.DeleteFunc(w.alive, func(node model.NodeID) bool { return node == dead })
	for range 100 {
		w.tick(millicores)
	}
	for shard, workers := range w.Workers {
		if current := slices.DeleteFunc(slices.Clone(workers), func(n model.NodeID) bool { return !w.shards[shard].CaughtUp(n) }); len(current) != Copies {
			t.Fatalf("after 10 s, only %v of %v are current; the verdicts are %v", current, workers, w.Verdicts())
		}
	}
	if verdicts := w.Verdicts(); len(verdicts) > 0 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

func TestACopyThatIsBehindRetiresOnlyForItsReplacementAndAfterItsUpload(t *testing.T) {
	const old, newcomer = model.NodeID(1), model.NodeID(4)
	for name, c := range map[string]struct {
		newcomerAt         model.Epoch
		uploading, retires bool
	}{"passed": {500, false, true}, "not yet started": {0, false, false}, "storing a checkpoint": {500, true, false}} {
		r := newRig(1, 2, 3)
		r.Hello(newcomer, false, nil)
		r.Workers[0], r.retiring[0], r.bytes[0] = []model.NodeID{old, 2, 3, newcomer}, old, bulkyBytes
		at := map[model.NodeID]model.Epoch{old: 100, 2: 50, 3: 200, newcomer: c.newcomerAt}
		r.Judge(500, func(_ int, node model.NodeID) model.Epoch { return at[node] })
		r.Workers[0] = []model.NodeID{old, newcomer, 2, 3} // as a change of keeper leaves it
		r.finishMove(0, &Shard{Uploading: c.uploading, CaughtUp: func(node model.NodeID) bool { return at[node] == 500 }})
		if slices.Contains(r.Workers[0], old) == c.retires {
			t.Errorf("%s: the shard is on %v", name, r.Workers[0])
		}
	}
}
