package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

func rackOf(node model.NodeID) string { return fmt.Sprint("rack-", (node-1)/4) }

// runInRacks has the first workers of an easyRig, four to a rack.
func (r *rig) runInRacks(workers, ticks int) {
	r.alive = nil
	for node := model.NodeID(1); int(node) <= workers; node++ {
		r.alive = append(r.alive, node)
		r.Hello(node, false, nil)
		r.Cores(node, 4000)
		r.Zone(node, rackOf(node))
	}
	r.run(ticks)
}

func (r *rig) wantRacks(t *testing.T, n int) {
	t.Helper()
	r.wantCopies(t, Copies)
	for shard := range r.Workers {
		if got := r.zonesBesides(shard); len(got) != n {
			t.Fatalf("shard %d has these copies in the racks: %v", shard, got)
		}
	}
}

func TestCopiesSpreadOverZonesAndAgainWhenOneReturns(t *testing.T) {
	for _, c := range []struct{ millicores, least, most int }{{0, 3, 3}, {100, 3, 3}, {240, 6, 9}, {900, 12, 12}} {
		r := easyRig()
		for shard := range r.shards {
			r.shards[shard].Millicores = c.millicores
		}
		r.runInRacks(12, 20*patience)
		r.wantRacks(t, 3)
		r.runInRacks(8, 4*patience)
		r.wantRacks(t, 2)
		r.runInRacks(12, 2*patience)
		r.wantRacks(t, 3)
		r.leaving = r.Workers[0][0]
		r.runInRacks(12, patience)
		r.wantRacks(t, 3)
		r.leaving = 0
		r.runInRacks(12, 20*patience)
		r.wantSteady(t, c.least, c.most)
		r.wantRacks(t, 3)
	}
}

func TestANewLeaderDropsTheCopyThatSharesAZone(t *testing.T) {
	r := newRig()
	for _, node := range []model.NodeID{1, 9, 2, 5} {
		r.alive = append(r.alive, node)
		r.Hello(node, false, []int{0})
		r.Zone(node, rackOf(node))
	}
	if r.run(1); len(r.Workers[0]) != Copies || len(r.zonesBesides(0)) != Copies {
		t.Errorf("the shard runs on %v", r.Workers[0])
	}
}

func TestAZoneThatIsShortOfMemoryIsNotOverfilled(t *testing.T) {
	r := easyRig()
	for shard := range r.shards {
		r.bytes[shard] = 100 << 20
	}
	r.runInRacks(9, 20*patience)
	if r.wantSteady(t, 9, 9); len(r.shardsOf(9)) != 7 {
		t.Errorf("the third rack's only worker has room for 7 shards, and runs %v", r.shardsOf(9))
	}
}

func TestEachLaneGetsItsShareOfEveryZone(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		lanes, sizes := 1+random.IntN(9), zones.Tally{}
		var r Roster
		for zone := range 1 + random.IntN(5) {
			for range 1 + random.IntN(1+random.IntN(30)) {
				w, _ := r.Enlist(model.NodeOf(model.Worker, r.Len()+1), nil)
				w.Zone = fmt.Sprint(zone)
				sizes[w.Zone]++
			}
			r.Balance(lanes, nil) // The racks are switched on one by one.
		}
		if again := r.Balance(lanes, nil); len(again) > 0 || r.HasIdle() {
			t.Fatalf("seed %d: %d lanes in %v: %d workers move again; some are idle: %t", seed, lanes, sizes, len(again), r.HasIdle())
		}
		for lane := 1; lane <= lanes; lane++ {
			got := zones.Tally{}
			for _, w := range r.serving(uint32(lane)) {
				got[w.Zone]++
			}
			short := slices.ContainsFunc(slices.Collect(maps.Keys(sizes)), func(zone string) bool { return got[zone] < sizes[zone]/lanes-1 })
			if short || len(got) < min(Copies, len(sizes)) {
				t.Fatalf("seed %d: lane %d of %d has %v of %v", seed, lane, lanes, got, sizes)
			}
		}
	}
}

func TestOnlyWorkersThatCanBeUsedCount(t *testing.T) {
	for _, c := range []struct {
		workers, zones, lanes int
		room                  int64
		cores                 int
	}{
		{48, 0, 1, 47, 32}, {395, 0, 1, 48, 32}, {395, 0, 9, 394, 263}, {3, 3, 1, 3, 2}, {30, 3, 1, 20, 20}, {30, 2, 1, 29, 20},
	} {
		var r Roster
		for i := range c.workers {
			w, _ := r.Enlist(model.NodeOf(model.Worker, i+1), nil)
			if w.Share, w.Cores = 3, 2; c.zones > 0 {
				w.Zone = fmt.Sprint(i % c.zones)
			}
		}
		if u := r.Usable(nil); u.Room(c.lanes) != c.room || u.Cores(c.lanes) != c.cores {
			t.Errorf("%+v: got room for %d, and %d cores", c, u.Room(c.lanes), u.Cores(c.lanes))
		}
	}
}

func TestAnotherWorkerNeverLowersTheRoom(t *testing.T) {
	for _, sizes := range [][]int{{10, 10, 10}, {100, 1, 1}, {1, 5, 20, 3}} {
		var workers Usable
		var before int64
		for zone, size := range sizes {
			for range size {
				workers = append(workers, &Enlisted{Zone: fmt.Sprint(zone), Share: 300})
				room := workers.Room(3)
				if room < before {
					t.Errorf("zones of %v: worker %d lowers the room from %d to %d", sizes, len(workers), before, room)
				}
				before = room
			}
		}
	}
}
