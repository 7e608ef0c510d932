package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A lane grows onto nodes that its founders' disks call drained, while any one worker is down, and any founder that does not forget.
// After a power cut the founders start with every choice of workers, where the others' folders are kept or wiped, or one is rolled back.
func TestALaneThatGrewOntoDrainedNodesIsNotForked(t *testing.T) {
	workers := among(worker(1), worker(2), worker(3))
	for _, size := range [][2]int{{3, 5}, {4, 5}, {6, 7}} {
		for _, started := range subsets(1<<len(workers) - 1) {
			for _, folders := range []string{"kept", "wiped", "rolled back"} {
				if folders == "rolled back" && size[0]%2 == 0 {
					continue // The start seems to have lost a machine, and so allows for no such worker: see journal/limits.md.
				}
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

// The workers have saved the newcomers' return, which lets the lane grow, and fail before it does.
func TestWorkersThatFailJustAsALaneGrowsDoNotLetItFork(t *testing.T) {
	workers := among(worker(1), worker(2), worker(3))
	for _, size := range [][2]int{{3, 5}, {4, 5}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c, all := warm(t, 1, size[0], withWorkers), nodes(size[1])
			backups, stale := c.backUp(), len(all)/2
			c.sim.Node(all[stale]).Crash()
			c.resumedIn = 1
			c.sim.Run(time.Second)
			for _, id := range workers {
				c.sim.Node(id).Crash()
			}
			c.growTo(all)

			c.wanted, c.drained, c.resumedIn = nil, all[size[0]:], 0
			for _, id := range slices.Concat(all[:stale], workers[:1]) {
				c.sim.Node(id).Disk().Restore(backups[id])
			}
			c.start(slices.Concat(all[:stale+1], workers)...)
			c.refuses(node(1), "waiting to hear from")
			c.start(all...)
			c.settle(5*time.Second, all...)
		})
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

func TestDeadDrainedNodesHoldUpNoStartBesideMostWorkers(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 4} {
		c := warm(t, 1, replicas, withWorkers)
		c.drained = nodes(7)[4:]
		c.cutPower()
		c.start(node(1), node(2), node(3), worker(1), worker(2))
		if replicas == 3 { // Otherwise its machine is the one that is lost.
			c.start(worker(3))
		}
		c.settle(5*time.Second, nodes(3)...)
	}
}

func TestDeadDrainedNodesHoldUpNoStartThatLacksOneWorker(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "(?s)waiting to hear from journal-4, journal-5.*still waiting for progress")
	c := warm(t, 1, 3, withWorkers)
	c.drained = nodes(5)[3:]
	c.cutPower()
	c.start(node(1), node(2), node(3), worker(1), worker(2))
	c.settle(10*time.Second, nodes(3)...)
}

func TestDeadDrainedNodesHoldUpNoLaneThatIsAddedAsThePowerFails(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	c.cutPower()
	c.drained, c.lanes = nodes(7)[4:], append(c.lanes, newCluster(t, 1, 0, 1).lanes...)
	for id := range c.hosts {
		c.hosts[id] = make([]*host, len(c.lanes))
	}
	c.start(node(1), node(2), node(3), worker(1), worker(2), worker(3))
	c.settle(5*time.Second, nodes(3)...)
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
