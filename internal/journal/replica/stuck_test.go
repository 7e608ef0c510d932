package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

var sicknesses = map[string]func(*disk.Mem){
	"takes no writes": func(d *disk.Mem) { d.SetCapacity(0) },
	"fails":           func(d *disk.Mem) { d.SetFailure(errors.New("input/output error")) },
	"hangs":           func(d *disk.Mem) { d.SetSpeed(disk.Speed{Sync: time.Hour}) },
}

// eachSickness runs a story in which the first node leads.
func eachSickness(t *testing.T, replicas int, story func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID))) {
	for name, sicken := range sicknesses {
		t.Run(fmt.Sprintf("one disk of %d %s", replicas, name), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				c := warm(t, seed, replicas, withWorkers)
				leader := c.leader(0).self
				story(c, append(among(leader), c.others(leader)...), func(id model.NodeID) { sicken(c.sim.Node(id).Disk()) })
			})
		})
	}
}

func (c *cluster) cutLinks(node model.NodeID, others ...model.NodeID) {
	for _, other := range others {
		c.sim.Cut(node, other)
		c.sim.Cut(other, node)
	}
}

func TestALeaderRestartsBesideAStuckDiskAndADeadNode(t *testing.T) {
	for name, test := range map[string]struct{ deadFor, within time.Duration }{
		"by an absence": {2 * settledWithin, time.Second}, "by a deposition": {0, 2 * voteLifetime},
	} {
		t.Run(name, func(t *testing.T) {
			eachSickness(t, 5, func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID)) {
				sicken(nodes[3])
				c.sim.Run(2 * sickAfter)
				c.sim.Node(nodes[4]).Crash()
				c.sim.Run(test.deadFor)
				c.sim.Node(nodes[0]).Crash()
				c.start(nodes[0])
				c.settle(test.within, nodes[:3]...)
			})
		})
	}
}

func TestAReplicaThatCouldNotSaveAnAbsenceFindsItAfterARestart(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 5, withWorkers)
	followers := c.others(c.leader(0).self)
	stuck, dead := c.sim.Node(followers[0]), followers[1]
	sicknesses["hangs"](stuck.Disk())
	c.sim.Node(dead).Crash()
	c.sim.Run(2 * settledWithin)
	if a := c.leader(0).absence.known; a.GetStage() != journalpb.Absence_STAGE_SETTLED || c.host(stuck.ID(), 0).absence.saved != nil {
		t.Fatalf("the absence is %v", a)
	}
	stuck.Crash()
	c.cure(stuck)
	c.await(time.Second, "its census", func() bool {
		h := c.host(stuck.ID(), 0)
		return h != nil && h.guard.fenced
	})
	if !c.host(stuck.ID(), 0).shunsAbsent(dead) {
		t.Error("it takes part without knowing of the absence")
	}
}

func TestSoundReplicasCopyWhatAStuckOneHasOnlyInMemory(t *testing.T) {
	eachSickness(t, 3, func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID)) {
		sound, sick := nodes[:2], nodes[2]
		sicken(sick)
		c.sim.Run(2 * sickAfter)
		for _, id := range sound {
			c.sim.Node(id).Disk().SetSpeed(disk.Speed{Access: 300 * ms, Sync: 300 * ms})
		}
		c.sim.Run(100 * ms)
		for _, id := range sound {
			c.sim.Node(id).Crash()
			c.cure(c.sim.Node(id))
		}
		c.settle(5*time.Second, sound...)
	})
}

func TestALeaderThatReachesTooFewWritersHandsOver(t *testing.T) {
	story := func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID)) {
		for _, id := range nodes {
			c.on(id, 0, func(h *host) { h.SetPreferred(nodes[0]) })
		}
		sicken(nodes[2])
		c.sim.Run(2 * sickAfter)
		c.cutLinks(nodes[0], nodes[3:]...)
		c.sim.Run(time.Second)
		c.settle(3*time.Second, slices.Concat(nodes[1:2], nodes[3:])...)
		term := c.leader(0).Term()
		if c.sim.Run(6 * time.Second); c.leader(0) == nil || c.leader(0).Term() != term {
			c.t.Error("the lead went back to the preferred replica")
		}
	}
	eachSickness(t, 4, story)
	eachSickness(t, 5, story)
	t.Run("full", func(t *testing.T) {
		c := warm(t, 1, 5, withWorkers)
		leader := c.leader(0).self
		story(c, append(among(leader), c.others(leader)...), func(id model.NodeID) {
			d := c.sim.Node(id).Disk()
			d.SetCapacity(d.Used() + reserveBytes)
		})
	})
}

func TestALeaderWithASickDiskAndACutLinkHandsOver(t *testing.T) {
	for _, replicas := range []int{3, 4, 5} {
		eachSickness(t, replicas, func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID)) {
			for _, id := range nodes {
				c.on(id, 0, func(h *host) { h.SetPreferred(nodes[0]) })
			}
			if c.cutLinks(nodes[0], nodes[1]); replicas == 5 {
				c.sim.Node(nodes[4]).Crash()
			}
			c.sim.Run(2 * settledWithin)
			sicken(nodes[0])
			c.sim.Run(2 * sickAfter)
			c.settle(3*time.Second, nodes[1:min(replicas, 4)]...)
		})
	}
}

// It still answers reads, and commits the seals that free a full disk.
func TestALeaderStaysIfNoOtherReachesMoreWriters(t *testing.T) {
	eachSickness(t, 3, func(c *cluster, nodes []model.NodeID, sicken func(model.NodeID)) {
		term := c.leader(0).Term()
		sicken(nodes[1])
		c.sim.Node(nodes[2]).Crash()
		if c.sim.Run(5 * time.Second); c.leader(0) == nil || c.leader(0).Term() != term {
			c.t.Error("it gave up the lead")
		}
	})
}

func TestAReadThatFailedOnceKeepsNoNewcomerEmpty(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 1, func(c *cluster) { c.entryBytes = 1000 })
	d := c.sim.Node(node(1)).Disk()
	d.SetFailure(errors.New("too many open files"))
	if _, err := c.logs[node(1)].Entries(0, 1, 2, 1); err == nil {
		t.Fatal("the read did not fail")
	}
	d.SetFailure(nil)
	c.wanted = nodes(2)
	c.add(node(2))
	c.settle(5*time.Second, c.wanted...)
}
