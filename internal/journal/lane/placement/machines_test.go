package placement

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const perMachine = 6

// hall is a race on machines of one core, with perMachine workers each. Machine 1 has the first few.
type hall struct {
	*race
	zones map[Machine]string
	// others is what other lanes use of each machine.
	others map[Machine]int
}

func machineOf(node model.NodeID) Machine { return Machine(1 + (node-1)/perMachine) }

func newHall(lane model.LaneID, millicores int, zones ...string) *hall {
	h := &hall{race: &race{rig: &rig{Lane: Lane{Number: lane}}, epoch: 1, at: map[[2]int]model.Epoch{}}, zones: map[Machine]string{}, others: map[Machine]int{}}
	for node := range model.NodeID(perMachine * len(zones)) {
		h.alive, h.zones[machineOf(node+1)] = append(h.alive, node+1), zones[node/perMachine]
	}
	for shard := range h.shards {
		h.shards[shard] = Shard{Millicores: millicores, CaughtUp: func(node model.NodeID) bool { return h.reached(shard, node)+30 >= h.epoch }}
	}
	h.work(100, slowOn())
	h.started = 0
	return h
}

func (h *hall) used(id Machine) int {
	used := h.others[id]
	for shard, workers := range h.Workers {
		for _, node := range workers {
			if machineOf(node) == id {
				used += h.shards[shard].Millicores
			}
		}
	}
	return used
}

func (h *hall) work(ticks int, speed func(int, model.NodeID) model.Epoch) {
	for range ticks {
		for _, node := range h.alive {
			id := machineOf(node)
			h.Hello(node, false, nil)
			h.Cores(node, 1000)
			h.Zone(node, h.zones[id])
			h.Machine(node, id, Sharing{Lanes: 2, Seats: perMachine, Millicores: 1000, Used: min(1000, h.used(id))})
		}
		h.race.race(1, speed)
	}
}

func (h *hall) wantApart(t *testing.T) {
	t.Helper()
	for shard, workers := range h.Workers {
		var machines []Machine
		for _, node := range workers {
			machines = append(machines, machineOf(node))
		}
		if slices.Sort(machines); len(slices.Compact(machines)) != Copies || len(workers) != Copies {
			t.Fatalf("shard %d runs on workers %v", shard, workers)
		}
	}
}

func TestAShardsCopiesShareNoMachineWhereAnotherIsFree(t *testing.T) {
	h := newHall(1, 10, "", "", "")
	h.wantApart(t)
	all := h.alive
	h.alive = all[perMachine:]
	h.work(300, slowOn())
	h.wantCopies(t, Copies)
	h.alive = all
	h.work(600, slowOn())
	h.wantApart(t)
}

func TestLanesBeginOnDifferentMachinesOfAZone(t *testing.T) {
	busy := map[Machine]int{}
	for lane := range model.LaneID(2) {
		for _, node := range newHall(1+lane, 10, "a", "a", "b", "b", "c", "c").Workers[0] {
			busy[machineOf(node)]++
		}
	}
	if len(busy) != 6 {
		t.Errorf("the machines have %v lanes", busy)
	}
}

func TestALostZonesCopiesDoNotFillTheOthersCores(t *testing.T) {
	h := newHall(1, 20, "a", "b", "c")
	h.others[2], h.others[3] = 350, 350
	all := h.alive
	h.alive = all[perMachine:]
	for range 600 {
		if h.work(1, slowOn()); max(h.used(2), h.used(3)) > 10*fullPercent {
			t.Fatalf("the machines that are left use %d and %d millicores", h.used(2), h.used(3))
		}
	}
	if h.started == 0 {
		t.Error("no copy is replaced, though some fit")
	}
	h.alive = all
	h.work(600, slowOn())
	h.wantApart(t)
}

func TestNorDoALostMachinesInAClusterWithoutZones(t *testing.T) {
	h := newHall(1, 20, "", "", "", "")
	lost := machineOf(h.Workers[0][0])
	for id := range h.zones {
		h.others[id] = 750 - h.used(id)
	}
	h.alive = slices.DeleteFunc(h.alive, func(node model.NodeID) bool { return machineOf(node) == lost })
	for range 300 {
		h.work(1, slowOn())
		for id := range h.zones {
			if id != lost && h.used(id) > 10*fullPercent {
				t.Fatalf("machine %d uses %d millicores", id, h.used(id))
			}
		}
	}
}

func TestAShardGetsItsSecondCopyHoweverFullTheCoresAre(t *testing.T) {
	h := newHall(1, 20, "a", "b", "c")
	h.others[3], h.alive = 1000, h.alive[2*perMachine:]
	h.work(20, slowOn())
	h.wantCopies(t, Quorum)
}

func TestAWorkerCanLeaveFullCoresWhileAZoneIsLost(t *testing.T) {
	h := newHall(1, 20, "a", "b", "c")
	h.others[2], h.others[3], h.alive = 1000, 1000, h.alive[perMachine:]
	h.work(20, slowOn())
	h.leaving = h.Workers[0][0]
	if h.work(600, slowOn()); len(h.shardsOf(h.leaving)) > 0 {
		t.Errorf("it still runs shards %v", h.shardsOf(h.leaving))
	}
}

func TestAMachineThatReturnsGetsAllItsCopiesAtOnce(t *testing.T) {
	for _, zones := range [][]string{{"a", "b", "c"}, {"a", "a", "a"}, {"", "", ""}} {
		h := newHall(1, 55, zones...)
		all := h.alive
		h.alive = all[perMachine:]
		h.work(100, slowOn())
		h.alive = all
		h.work(2, slowOn())
		h.wantApart(t)
	}
}

func TestASlowCopyIsNotReplacedOnFullCores(t *testing.T) {
	h := newHall(1, 20, "a", "b", "c")
	slow := h.Workers[0][0]
	h.others[machineOf(slow)] = 1000
	before := h.used(machineOf(slow))
	for range 300 {
		if h.work(1, slowOn(slow)); h.used(machineOf(slow)) > before {
			t.Fatalf("a copy was started there: %v", h.Workers)
		}
	}
	delete(h.others, machineOf(slow))
	if h.work(900, slowOn(slow)); len(h.shardsOf(slow)) > 0 {
		t.Errorf("with room beside it, the slow worker keeps shards %v", h.shardsOf(slow))
	}
}

func TestCopiesLeaveAFullMachineForAnIdleOne(t *testing.T) {
	h := newHall(1, 20, "a", "a", "b", "c")
	full := slices.IndexFunc([]int{h.used(1), h.used(2)}, func(used int) bool { return used > 0 }) + 1
	h.others[Machine(full)] = 700
	if h.work(600, slowOn()); h.used(Machine(full)) > 10*fullPercent {
		t.Errorf("it still uses %d millicores, and its neighbour %d", h.used(Machine(full)), h.used(Machine(3-full)))
	}
	h.started = 0
	if h.work(3000, slowOn()); h.started > 0 {
		t.Errorf("%d more copies were moved", h.started)
	}
	h.wantApart(t)
}

func TestAMachinesUseIsThatOfAllItsWorkers(t *testing.T) {
	var r Roster
	for node, lanes := range [][]uint32{{1}, {1, 2}, {3}} {
		w, _ := r.Enlist(model.NodeID(node+1), lanes)
		w.Machine, w.MachineCores, w.UsedMillicores = Machine(1+node/2), 4, 700
	}
	if got, want := r.Sharing(r.workers[0]), (Sharing{Lanes: 2, Seats: 3, Millicores: 4000, Used: 1400}); got != want {
		t.Errorf("it is %+v, want %+v", got, want)
	}
}

func TestAZonesLossAndReturnUnseatNoWorkerThatRunsCopies(t *testing.T) {
	for seed := range uint64(100) {
		random, lanes := rand.New(rand.NewPCG(seed, 0)), 2+int(seed%4)
		order := random.Perm(9 * lanes)
		var r Roster
		enlist := func(zones string) {
			for _, node := range order {
				if zone := string(rune('a' + node%3)); strings.Contains(zones, zone) {
					w, _ := r.Enlist(model.NodeID(node+1), nil)
					w.Zone = zone
				}
			}
		}
		enlist("abc")
		r.Balance(lanes, nil)
		for lane := uint32(1); int(lane) <= lanes; lane++ {
			for _, zone := range []string{"b", "c"} {
				serving := slices.DeleteFunc(r.serving(lane), func(w *Enlisted) bool { return w.Zone != zone })
				serving[random.IntN(len(serving))].Running = []uint32{lane}
			}
		}
		// A lane may find the zone's workers slow before they leave the roster.
		for w := range r.All() {
			if w.Zone == "a" && random.IntN(2) == 0 {
				r.Demote(w.Node, w.Lanes[0], 0)
			}
		}
		for _, zones := range []string{"bc", "bc", "abc"} {
			enlist(zones)
			r.Age(1)
			for _, w := range r.Balance(lanes, nil) {
				if len(w.Running) > 0 && !slices.Contains(w.Lanes, w.Running[0]) {
					t.Fatalf("seed %d: with zones %s, worker %d leaves lane %d", seed, zones, w.Node, w.Running[0])
				}
			}
		}
	}
}
