package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// easyRig has a dozen workers, each with four cores and a GiB for the lane.
func easyRig() *rig {
	r := newRig(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	for _, node := range r.alive {
		r.Cores(node, 4000)
		r.Memory(node, 1<<30, new([model.ShardsPerLane]int64))
	}
	r.run(20)
	return r
}

func (r *rig) inUse() int {
	return len(slices.DeleteFunc(slices.Clone(r.alive), func(node model.NodeID) bool { return len(r.shardsOf(node)) == 0 }))
}

func (r *rig) wantSteady(t *testing.T, least, most int) {
	t.Helper()
	r.wantCopies(t, 3)
	before, used := fmt.Sprint(r.Workers), r.inUse()
	if r.run(20 * patience); used < least || used > most || fmt.Sprint(r.Workers) != before {
		t.Fatalf("%d workers are in use, want %d to %d for good: %v, and then %v", used, least, most, before, r.Workers)
	}
}

func TestALaneTakesMoreThanThreeWorkersOnlyWhileItNeedsThem(t *testing.T) {
	for name, c := range map[string]struct {
		millicores  int
		bytes       int64
		least, most int
	}{
		"light": {100, 1 << 20, 3, 3},
		"busy":  {240, 0, 6, 8},
		"large": {0, 32 << 20, 6, 8},
	} {
		t.Run(name, func(t *testing.T) {
			r := easyRig()
			r.wantSteady(t, 3, 3)
			for shard := range r.shards {
				r.shards[shard].Millicores, r.bytes[shard] = c.millicores, c.bytes
			}
			r.run(patience / 2)
			r.wantSteady(t, c.least, c.most)
			for shard := range r.shards {
				r.shards[shard].Millicores, r.bytes[shard] = 50, 0
			}
			r.run(20 * patience)
			r.wantSteady(t, 3, 3)
		})
	}
}

func TestALoadThatNoWorkerCarriesWithEaseIsEvenedOut(t *testing.T) {
	r := easyRig()
	for shard := range r.shards {
		r.shards[shard].Millicores = 900
	}
	r.run(20 * patience)
	r.wantSteady(t, 12, 12)
	for _, node := range r.alive {
		if n := len(r.shardsOf(node)); n != 4 {
			t.Errorf("worker %d runs %d of 48 copies", node, n)
		}
	}
}

func TestOneWorkerTakesOverFromADeadOne(t *testing.T) {
	r := easyRig()
	r.alive = slices.DeleteFunc(r.alive, func(node model.NodeID) bool { return node == r.Workers[0][0] })
	r.run(20)
	r.wantSteady(t, 3, 3)
}
