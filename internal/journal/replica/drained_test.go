package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A lane grows onto nodes that its founders' disks call drained, while any one worker is down, and any founder that does not forget.
// After a power cut the founders start with every choice of workers, where the others' folders are kept or wiped, or one is rolled back.
func TestALaneThatGrewOntoDrainedNodesIsNotForked(t *testing.T) {
	workers := among(worker(1), worker(2), worker(3))
	for _, size := range [][2]int{{3, 5}, {4, 5}, {6, 7}} {
		for _, started := range subsets(1<<len(workers) - 1) {
			for _, folders := range []string{"kept", "wiped", "rolled back"} {
				t.Run(fmt.Sprintf("%d to %d, workers %03b, %s", size[0], size[1], started, folders), func(t *testing.T) {
					t.Parallel()
					c, all := warm(t, 1, size[0], withWorkers), nodes(size[1])
					backups, stale := c.backUp(), len(all)/2
					c.sim.Node(all[stale]).Crash()
					c.sim.Node(workers[0]).Crash()
					c.growTo(all)

					c.wanted, c.drained = nil, all[size[0]:]
					for _, id := range all[:stale] {
						c.sim.Node(id).Disk().Restore(backups[id])
					}
					c.start(all[:stale+1]...)
					for i, id := range workers {
						if i == 1 || i == 2 && folders == "wiped" {
							keptOrLost[folders](c.sim.Node(id), backups[id])
						}
						if started>>i&1 != 0 {
							c.start(id)
						}
					}
					c.sim.Run(10 * time.Second)
					c.check()
					c.start(all...)
					c.settle(5*time.Second, all...)
				})
			}
		}
	}
}

// Only the newcomers know of the growth, and the founders' files name some of them, as spares or as drained.
func TestAGrowthThatEveryWorkerMissedDoesNotForkALane(t *testing.T) {
	workers := among(worker(1), worker(2), worker(3))
	for _, size := range [][2]int{{3, 5}, {4, 5}} {
		all := nodes(size[1])
		for name, named := range map[string]struct{ spares, drained []model.NodeID }{
			"all are drained": {drained: all[size[0]:]},
			"one is drained":  {drained: all[len(all)-1:]},
			"one is a spare":  {spares: all[len(all)-1:]},
		} {
			t.Run(fmt.Sprint(size, name), func(t *testing.T) {
				t.Parallel()
				c := warm(t, 1, size[0], withWorkers)
				backups, stale := c.backUp(), len(all)/2
				for _, id := range append(among(all[stale]), workers...) {
					c.sim.Node(id).Crash()
				}
				c.growTo(all)

				c.wanted, c.drained, c.witnesses = nil, named.drained, slices.Concat(workers, named.spares)
				for _, id := range all[:stale] {
					c.sim.Node(id).Disk().Restore(backups[id])
				}
				c.start(slices.Concat(all[:stale+1], workers)...)
				c.sim.Run(10 * time.Second)
				c.check()
				c.refuses(node(1), "waiting to hear from")
				c.start(all...)
				c.settle(5*time.Second, all...)
			})
		}
	}
}

// growTo lets the lane commit on those nodes, and cuts the power.
func (c *cluster) growTo(all []model.NodeID) {
	c.wanted = all
	for _, id := range all[len(c.founders):] {
		c.add(id)
	}
	c.await(10*time.Second, "the growth", func() bool { h := c.leader(0); return h != nil && len(h.members.GetVoters()) == len(all) })
	c.settle(time.Second, node(1))
	c.cutPower()
	c.sim.Run(time.Second) // for what is in flight
}

func TestAfterAPowerCutDeadSparesMustBeNamed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicas, workers     int
		spares, drained, lost []model.NodeID
		addsALane             bool
	}{
		"one is a spare":          {replicas: 3, workers: 3, spares: among(node(4))},
		"three are drained":       {replicas: 3, workers: 3, drained: nodes(7)[4:]},
		"a worker is missing too": {replicas: 3, workers: 2, drained: nodes(5)[3:]},
		"so is a replica of four": {replicas: 4, workers: 2, drained: nodes(7)[4:], lost: among(node(4))},
		"a lane has just come":    {replicas: 3, workers: 3, drained: nodes(7)[4:], addsALane: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := warm(t, 1, test.replicas, withWorkers)
			c.cutPower()
			if test.addsALane {
				c.lanes = append(c.lanes, newCluster(t, 1, 0, 1).lanes...)
				for id := range c.hosts {
					c.hosts[id] = make([]*host, len(c.lanes))
				}
			}
			up := slices.Concat(nodes(3), c.witnesses[:test.workers])
			c.witnesses, c.drained = slices.Concat(c.witnesses, test.spares), test.drained
			c.start(up...)
			c.needsWordOfLoss(slices.Concat(test.lost, test.spares, test.drained), nodes(3)...)
		})
	}
}

func TestOneReplicaRestartsWhileAZoneWithTwoSparesIsDown(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := warm(t, 1, replicas, withWorkers)
		left := nodes(replicas/2 + 1)
		for _, id := range c.founders[len(left):] {
			c.sim.Node(id).Crash()
		}
		c.sim.Run(3 * settledWithin)
		c.witnesses = slices.Concat(c.witnesses, among(node(6), node(7)))
		restart := func(ids ...model.NodeID) {
			for _, id := range ids {
				c.sim.Node(id).Crash()
			}
			c.start(ids...)
		}
		for _, id := range left {
			restart(id)
			c.settle(2*time.Second, left...)
		}
		restart(left...)
		c.refuses(node(1), "waiting to hear from journal-6, journal-7")
	}
}
