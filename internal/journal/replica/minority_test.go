package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestALaneServesUnaidedWhileOnlyAMinorityIsEverDown(t *testing.T) {
	t.Parallel()
	beside := func(id model.NodeID) (string, uint64) { return "", uint64(id.Number()) }
	for replicas := 3; replicas <= 6; replicas++ {
		takeTurnsIn(t, "a worker on each machine", replicas, placed(replicas, beside))
		takeTurnsIn(t, "a worker on three", replicas, placed(3, beside))
		takeTurnsIn(t, "one host", replicas, placed(replicas, func(model.NodeID) (string, uint64) { return "", 1 }))
	}
	takeTurnsIn(t, "a zone each", 3, placed(3, zoneEach))
}

func TestALaneServesUnaidedThoughAMinorityOfWorkersFailsTooOnMachinesOfTheirOwn(t *testing.T) {
	t.Parallel()
	takeTurnsIn(t, "workers apart", 3, placed(3, ownMachine))
	takeTurnsIn(t, "workers apart", 5, placed(5, ownMachine))
}

func TestALaneServesUnaidedWhileOnlyTwoZonesOfFiveAreEverDown(t *testing.T) {
	t.Parallel()
	takeTurnsIn(t, "a zone each", 5, placed(5, zoneEach))
}

// The journal nodes stop counting a worker as running once it has been silent for some minutes.
func TestAWorkerThatHasLongBeenAwayIsStillOneOfTheWorkers(t *testing.T) {
	t.Parallel()
	for _, placeOf := range []func(model.NodeID) (string, uint64){ownMachine, func(model.NodeID) (string, uint64) { return "", 1 }} {
		c := warm(t, 1, 3, placed(3, placeOf))
		c.sim.Isolate(node(3), worker(3))
		for _, id := range c.founders {
			c.on(id, 0, func(h *host) { h.SetDrained(nil, among(worker(1), worker(2))) })
		}
		c.sim.Run(2 * settledWithin)
		c.sim.Node(node(1)).Crash()
		c.sim.Node(worker(1)).Crash()
		c.sim.Heal()
		c.settle(2*time.Second, node(2), node(3))
	}
}

func zoneEach(id model.NodeID) (string, uint64) { return fmt.Sprint("rack-", id.Number()), uint64(id) }

func takeTurnsIn(t *testing.T, name string, replicas int, layout func(*cluster)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("%d replicas, %s, seed %d", replicas, name, seed), func(t *testing.T) {
			t.Parallel()
			takeTurnsToFail(warm(t, seed, replicas, layout), rand.New(rand.NewPCG(seed, uint64(replicas))))
		})
	}
}

// takeTurnsToFail keeps a minority of the replicas down, each with the worker of its number. As some return, others fail.
// One that has restarted counts as down until it has caught up, since its disk may be old.
func takeTurnsToFail(c *cluster, random *rand.Rand) {
	withWorker := func(id model.NodeID) []model.NodeID {
		return slices.DeleteFunc(among(id, worker(id.Number())), func(id model.NodeID) bool { return !slices.Contains(c.witnesses, id) })
	}
	cut, down := map[model.NodeID]bool{}, []model.NodeID{}
	up := func() []model.NodeID {
		return slices.DeleteFunc(slices.Clone(c.founders), func(id model.NodeID) bool { return slices.Contains(down, id) })
	}
	for range 10 {
		if len(down) == (len(c.founders)-1)/2 || len(down) > 0 && random.IntN(2) == 0 {
			at := random.IntN(len(down))
			back := down[at]
			down = slices.Delete(down, at, at+1)
			c.t.Logf("at %v, %s returns", c.sim.Now(), back)
			if delete(cut, back); !c.sim.Node(back).Up() {
				c.start(withWorker(back)...)
				c.settle(3*time.Second, up()...)
			}
			for _, id := range withWorker(back) {
				c.sim.Node(id).Resume()
			}
		}
		victim, kind := up()[random.IntN(len(up()))], []string{"crashes", "stalls", "is cut off"}[random.IntN(3)]
		c.t.Logf("at %v, %s %s", c.sim.Now(), victim, kind)
		down, cut[victim] = append(down, victim), kind == "is cut off"
		for _, id := range withWorker(victim) {
			switch kind {
			case "crashes":
				c.sim.Node(id).Crash()
			case "stalls":
				c.sim.Node(id).Pause()
			}
		}
		c.sim.Heal()
		for _, id := range down {
			if cut[id] {
				c.sim.Isolate(withWorker(id)...)
			}
		}
		c.settle(5*time.Second, up()...)
		c.sim.Run([]time.Duration{0, absentAfter, settledWithin, witnessLostAfter + settledWithin}[random.IntN(4)])
	}
}
