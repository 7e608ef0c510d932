package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func worker(number int) model.NodeID { return model.NodeOf(model.Worker, number) }

func nodes(count int) (ids []model.NodeID) {
	for number := range count {
		ids = append(ids, node(number+1))
	}
	return ids
}

func (c *cluster) topology() *journalpb.Topology {
	return &journalpb.Topology{Nodes: convert(nodes(7), func(id model.NodeID) *journalpb.JournalNode {
		return &journalpb.JournalNode{Id: uint32(id)}
	})}
}

func (c *cluster) spawnWitness(n *simnet.Node, log *wal.Log) {
	n.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor {
		return witness.New(env, n.Disk(), c.topology).Beside(log, new(witness.Callers)).In(c.placeOf(n.ID()))
	})
}

// withWorkers is a setting that adds three workers, as witnesses.
func withWorkers(c *cluster) {
	for number := 1; number <= 3; number++ {
		c.witnesses, c.hosts[worker(number)] = append(c.witnesses, worker(number)), make([]*host, len(c.lanes))
		c.sim.Add(worker(number), func(n *simnet.Node) { c.spawnWitness(n, nil) })
	}
}

func (c *cluster) start(ids ...model.NodeID) {
	for _, id := range ids {
		c.sim.Node(id).Start()
	}
}

func (c *cluster) cutPower() {
	for _, n := range c.sim.Nodes() {
		n.Crash()
	}
}

// refuses demands that the lane has no leader for a while, and that a replica gives that reason.
func (c *cluster) refuses(id model.NodeID, reason string) {
	c.t.Helper()
	led := c.sim.RunUntil(10*time.Second, func() bool { return c.leader(0) != nil })
	if why := c.host(id, 0).Waiting(); led || !strings.Contains(why, reason) {
		c.t.Fatalf("the lane went on, or waits for another reason than %q: %q", reason, why)
	}
}

// growAndForget grows a lane, cuts the power, and makes the largest minority of its disks forget, founders first.
// Any other founder has been down since before the growth. All are left stopped, and knowing only of the founders.
func growAndForget(t *testing.T, from, to int, lose func(*simnet.Node, *disk.Mem)) *cluster {
	c := warm(t, 1, from, withWorkers)
	var backups []*disk.Mem
	for i, id := range c.founders {
		if i < to/2 {
			backups = append(backups, c.sim.Node(id).Disk().Clone())
		} else {
			c.sim.Node(id).Crash()
		}
	}
	c.wanted = nodes(to)
	for _, id := range c.wanted[from:] {
		c.add(id)
	}
	c.await(10*time.Second, "the growth", func() bool { h := c.leader(0); return h != nil && len(h.members.GetVoters()) == to })
	c.settle(time.Second, node(1))
	c.cutPower()
	for i, backup := range backups {
		lose(c.sim.Node(node(i+1)), backup)
	}
	c.wanted = nil
	return c
}

func TestGrownLaneIsNotForkedByItsFounders(t *testing.T) {
	t.Parallel()
	workers := []model.NodeID{worker(1), worker(2), worker(3)}
	for _, size := range [][2]int{{1, 3}, {1, 5}, {3, 5}, {3, 7}} {
		for loss, lose := range losses {
			from, to := size[0], size[1]
			for name, test := range map[string]struct {
				witnesses, up []model.NodeID
			}{
				"one worker is up":                  {workers, workers[2:]},
				"the newcomers are named, and down": {nodes(to), nil},
			} {
				t.Run(fmt.Sprint(from, " to ", to, ", ", loss, ", ", name), func(t *testing.T) {
					c := growAndForget(t, from, to, lose)
					c.witnesses = test.witnesses
					c.start(slices.Concat(c.founders, test.up)...)
					c.refuses(node(1), "waiting to hear from "+names(nodes(to)[from:]))
					c.start(nodes(to)...)
					c.settle(5*time.Second, nodes(to)...)
				})
			}
		}
		t.Run(fmt.Sprint(size, " is forked without witnesses"), func(t *testing.T) {
			c := growAndForget(t, size[0], size[1], losses["rolled back"])
			c.witnesses = nil
			c.start(c.founders...)
			if c.sim.Run(5 * time.Second); len(c.violations) == 0 {
				t.Fatal("the scenario does no harm")
			}
		})
	}
}

func TestSoleReplicaWaitsForAWorker(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 1, withWorkers)
	c.cutPower()
	c.start(node(1))
	c.refuses(node(1), "waiting to hear from a worker")
	c.sim.Node(worker(2)).Disk().Wipe()
	c.start(worker(2))
	c.settle(2*time.Second, node(1))
}

func TestLossOfEveryDiskIsNoticed(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		for loss, lose := range losses {
			t.Run(fmt.Sprint(replicas, " ", loss), func(t *testing.T) {
				c := warm(t, 1, replicas, withWorkers)
				backups := convert(c.founders, func(id model.NodeID) *disk.Mem { return c.sim.Node(id).Disk().Clone() })
				c.sim.Run(attestEvery + quietBeat)
				for i, id := range c.founders {
					c.sim.Node(id).Crash()
					lose(c.sim.Node(id), backups[i])
				}
				c.start(c.founders...)
				c.refuses(node(1), "other nodes saw this lane commit")

				c.recoverFrom(node(1))
				for _, id := range c.founders[1:] {
					c.sim.Node(id).Disk().Wipe()
				}
				for _, config := range []func(*Config){c.config, func(*Config) {}} {
					c.config = config
					c.restartAll()
					if !c.sim.RunUntil(10*time.Second, func() bool { return c.leader(0) != nil }) {
						t.Fatal(c.host(node(1), 0).Waiting())
					}
					c.sim.Run(100 * ms)
				}
			})
		}
	}
}

// The founder's old disk elects itself in the very term in which it led the real lane, and no witness stops it.
func TestAnOldFounderDoesNotStopTheReplicasThatOutgrewIt(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 1)
	founder := c.sim.Node(node(1))
	founder.Kill()
	image := founder.Disk().Clone()
	c.wanted = nodes(3)
	founder.Start()
	c.add(node(2))
	c.add(node(3))
	c.await(10*time.Second, "the growth", func() bool { h := c.leader(0); return h != nil && len(h.members.GetVoters()) == 3 })
	c.sim.Run(10 * time.Second)
	term := c.leader(0).Term()

	c.cutPower()
	losses["rolled back"](founder, image)
	c.wanted = nil
	founder.Start()
	c.sim.Run(time.Second)
	if h := c.leader(0); h == nil || h.Term() != term {
		t.Fatalf("the old disk does not lead in term %d", term)
	}
	c.start(node(2), node(3))
	c.sim.Run(2 * time.Second)
	for _, id := range nodes(3)[1:] {
		if err := c.sim.Node(id).Err(); err != nil {
			t.Fatalf("%s stopped: %v", id, err)
		}
	}

	c.violations = nil // the old disk's fork
	founder.Crash()
	founder.Disk().Wipe()
	c.wanted = nodes(3)
	founder.Start()
	c.settle(10*time.Second, nodes(3)...)
}
