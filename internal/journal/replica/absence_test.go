package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// settledWithin is how long after a voter's death the others can restart without it.
const settledWithin = absentAfter + time.Second

var keptOrLost = map[string]func(*simnet.Node, *disk.Mem){
	"kept": func(*simnet.Node, *disk.Mem) {}, "wiped": losses["wiped"], "rolled back": losses["rolled back"],
}

func (c *cluster) backUp() map[model.NodeID]*disk.Mem {
	backups := map[model.NodeID]*disk.Mem{}
	for _, n := range c.sim.Nodes() {
		backups[n.ID()] = n.Disk().Clone()
	}
	return backups
}

func TestReplicasRestartWithoutOnesThatAreGone(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 1}, {5, 1}, {5, 2}} {
		for fate, befall := range keptOrLost {
			for _, powerCut := range []bool{false, true} {
				replicas, gone := size[0], size[1]
				t.Run(fmt.Sprintf("%d of %d gone, disk %s, power cut %v", gone, replicas, fate, powerCut), func(t *testing.T) {
					c := warm(t, uint64(replicas+gone), replicas, withWorkers)
					backups, leader := c.backUp(), c.leader(0).self
					order := append([]model.NodeID{leader}, c.others(leader)...)
					for _, id := range order[:gone] {
						c.sim.Node(id).Crash()
					}
					left := order[gone:]
					for _, restarted := range left {
						c.sim.Run(settledWithin)
						if c.sim.Node(restarted).Crash(); powerCut {
							c.cutPower()
						}
						befall(c.sim.Node(restarted), backups[restarted])
						if c.start(slices.Concat(left, c.witnesses)...); powerCut {
							// The witnesses have restarted too, so the absence no longer counts.
							lost := slices.Sorted(slices.Values(order[:gone]))
							if fate == "wiped" && gone == replicas/2 {
								c.refuses(restarted, "waiting to hear from "+names(lost))
								c.declareLost(lost, left...)
								c.refuses(restarted, "--accept-loss")
								break
							}
							c.needsWordOfLoss(lost, left...)
						}
						c.settle(3*time.Second, left...)
					}
					c.start(order...)
					c.settle(5*time.Second, order...)
				})
			}
		}
	}
}

// standIn cuts one replica of three off until it is absent, and then the leader in its place.
// The two others commit entries that the leader lacks. It returns backups from before those.
func standIn(c *cluster) (leader, absent, other model.NodeID, backups map[model.NodeID]*disk.Mem) {
	leader = c.leader(0).self
	absent, other = c.others(leader)[0], c.others(leader)[1]
	c.sim.Isolate(absent)
	c.await(settledWithin, "an absence", func() bool { return c.host(other, 0).absence.saved.GetStage() == journalpb.Absence_STAGE_SETTLED })
	backups = c.backUp()
	c.sim.Heal()
	c.sim.Isolate(leader)
	c.settle(time.Second, absent, other)
	return leader, absent, other, backups
}

func TestAbsentReplicaStandsInAndIsThenWaitedFor(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, seed uint64, rolledBack ...model.NodeID) (c *cluster, absent, other model.NodeID) {
		c = warm(t, seed, 3, withWorkers)
		_, absent, other, backups := standIn(c)
		c.sim.Node(absent).Crash()
		for _, id := range append(rolledBack, other) {
			c.sim.Node(id).Crash()
			c.sim.Node(id).Disk().Restore(backups[id])
			c.start(id)
		}
		c.sim.Heal()
		return c, absent, other
	}
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		c, absent, other := run(t, seed, worker(1+int(seed)%3))
		c.sim.Run(time.Second)
		c.refuses(other, "waiting to hear from "+absent.String())
		c.start(absent)
		c.settle(3*time.Second, c.founders...)
	})
	t.Run("one witness is not enough", func(t *testing.T) {
		c, absent, other := run(t, 1, worker(1))
		c.sim.Isolate(worker(2), worker(3))
		c.sim.Run(time.Second)
		c.refuses(other, "waiting to hear from "+absent.String())
	})
	t.Run("every witness forgets too", func(t *testing.T) {
		c, absent, other := run(t, 1, worker(1), worker(2), worker(3))
		c.sim.Run(time.Second)
		c.refuses(other, "waiting to hear from "+absent.String())
		c.start(absent)
		c.settle(3*time.Second, c.founders...)
	})
}

// The third witness hears nothing of the absence's end.
func TestTwoRolledBackWitnessesCostNoEntry(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"rolled back", "wiped"} {
		c := warm(t, 1, 3, withWorkers)
		c.sim.Filter = func(_, to actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.Attest)
			return to.Node != worker(3) || m.GetRecord().GetAbsence().GetStage() < journalpb.Absence_STAGE_ENDING && m.GetRecord().GetTerm() <= 1
		}
		_, absent, other, backups := standIn(c)
		for _, id := range among(absent, other, worker(1), worker(2)) {
			c.sim.Node(id).Crash()
		}
		c.sim.Node(other).Disk().Restore(backups[other])
		c.sim.Node(worker(1)).Disk().Restore(backups[worker(1)])
		keptOrLost[fate](c.sim.Node(worker(2)), backups[worker(2)])
		c.start(other, worker(1), worker(2))
		c.sim.Heal()
		c.sim.Run(5 * time.Second)
		c.check()
		c.refuses(other, "waiting to hear from "+absent.String())
		c.start(absent)
		c.settle(3*time.Second, c.founders...)
	}
}

func TestAbsenceEndsWithoutItsWitnesses(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	absent := c.others(c.leader(0).self)[0]
	c.sim.Node(absent).Crash()
	c.sim.Run(settledWithin)
	for _, id := range c.witnesses {
		c.sim.Node(id).Crash()
	}
	c.start(absent)
	c.settle(time.Second, c.founders...)
}

func TestAnAbsenceOutlivesAWipedWitnessOnOneHost(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	c.sim.Node(node(3)).Crash()
	c.sim.Run(settledWithin)
	c.sim.Node(worker(1)).Crash()
	c.sim.Node(worker(1)).Disk().Wipe()
	c.start(worker(1))
	c.sim.Run(witnessLostAfter + settledWithin)
	c.sim.Node(node(2)).Crash()
	c.start(node(2))
	c.settle(time.Second, node(1), node(2))
}

// The leader opens another absence each time, so that all of its witnesses have run since.
func TestAbsenceOutlivesItsWitnessesOneByOne(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"dead", "kept", "wiped"} {
		c := warm(t, 1, 3, placed(map[string]int{"dead": 4, "kept": 3, "wiped": 3}[fate], ownMachine))
		c.sim.Node(node(3)).Crash()
		c.sim.Run(settledWithin)
		for _, id := range among(worker(1), worker(2), worker(3)) {
			if befall := keptOrLost[fate]; befall != nil {
				c.sim.Node(id).Crash()
				befall(c.sim.Node(id), nil)
				c.start(id)
			}
			if fate == "dead" {
				c.sim.Node(worker(1)).Crash()
			}
			c.sim.Run(witnessLostAfter + settledWithin)
		}
		c.sim.Node(node(2)).Crash()
		c.start(node(2))
		c.settle(time.Second, node(1), node(2))
	}
}

func TestAbsentReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	c.sim.Node(node(3)).Crash()
	c.sim.Run(settledWithin)
	c.wanted = []model.NodeID{node(1), node(2), node(4)}
	c.add(node(4))
	c.await(5*time.Second, "the new members", func() bool { h := c.leader(0); return h != nil && slices.Equal(h.Members(), c.wanted) })
	if c.settle(time.Second, c.wanted...); inForce(c.leader(0).absence.known) {
		t.Errorf("an absence is left: %v", c.leader(0).absence.known)
	}
}

func (c *cluster) declareLost(lost []model.NodeID, to ...model.NodeID) {
	for _, id := range to {
		c.on(id, 0, func(h *host) { h.DeclareLost(lost) })
	}
}

// needsWordOfLoss demands that the lane waits, that the first of those replicas names the command, and that they serve after it.
func (c *cluster) needsWordOfLoss(lost []model.NodeID, left ...model.NodeID) {
	c.t.Helper()
	waiting := slices.DeleteFunc(slices.Clone(left), func(id model.NodeID) bool { h := c.host(id, 0); return h != nil && h.Current() })
	c.refuses(waiting[0], "run `reprise cluster lost "+strings.ReplaceAll(names(lost), ",", "")+"`")
	for lane := range c.lanes {
		for _, id := range left {
			c.on(id, lane, func(h *host) { h.DeclareLost(lost) })
		}
	}
	c.settle(time.Second, left...)
}

func TestOperatorNamesWhatWasLostInAPowerCut(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 1}, {5, 1}, {5, 2}} {
		for fate, befall := range keptOrLost {
			replicas, gone := size[0], size[1]
			t.Run(fmt.Sprintf("%d of %d gone, another disk %s", gone, replicas, fate), func(t *testing.T) {
				c := warm(t, 1, replicas, withWorkers)
				backups, lost, left := c.backUp(), c.founders[:gone], c.founders[gone:]
				c.sim.Run(attestEvery + quietBeat)
				if gone == 2 && fate == "rolled back" {
					// The three are a majority, so nothing is promised of an entry that only they hold.
					c.await(time.Second, "a moment between entries", func() bool { return c.host(left[1], 0).index == c.leader(0).last.index })
				}
				c.cutPower()
				befall(c.sim.Node(left[0]), backups[left[0]])
				c.start(slices.Concat(left, c.witnesses)...)
				if fate == "wiped" && gone == replicas/2 {
					c.sim.Run(ms)
					c.declareLost(lost, left...)
					c.refuses(left[1], "--accept-loss")
					return
				}
				c.needsWordOfLoss(lost, left...)
			})
		}
	}
}

func TestRunningReplicaSaysWhatARestartedOneWaitsFor(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	c.sim.Node(node(1)).Crash()
	c.sim.Node(node(2)).Crash()
	c.start(node(2))
	c.sim.Run(3 * time.Second)
	if why := c.host(node(3), 0).Stuck(); !strings.Contains(why, "journal-2 must hear from journal-1") || !strings.Contains(why, "cluster lost journal-1`") {
		t.Errorf("it says %q", why)
	}
}

func TestNodeThatIsHeardIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0).self
	restarted := c.others(leader)[0]
	c.sim.Filter = func(from, _ actor.Addr, msg any) bool {
		return from.Node != leader || cmp.Or(direct(msg).GetDetour().GetMessage(), direct(msg)).GetReport() == nil
	}
	c.sim.Node(restarted).Crash()
	c.start(restarted)
	for range 10 {
		c.sim.Run(time.Second)
		c.declareLost([]model.NodeID{leader}, restarted)
	}
	if c.host(restarted, 0).guard.fenced {
		t.Error("it went on without the leader's report")
	}
}

func TestEldersBeginALaneWithoutADeadFounder(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		c := newCluster(t, 1, replicas, 1, func(c *cluster) { c.config = func(config *Config) { config.Elder = true } })
		c.sim.Node(node(replicas)).Crash()
		c.settle(time.Second, c.others(node(replicas))...)
		// Its disk has no mark, but is merely behind.
		c.config = func(*Config) {}
		c.restartAll(c.founders[:replicas/2]...)
		c.settle(2*time.Second, c.founders...)
	}
}

// An end lies with two witnesses, and one that has restarted may have forgotten it.
func TestAnAbsenceOutlastsOnlyOneWitnessAtATime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ dead, wiped, restarted int }{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}, {1, 0, 1}, {0, 1, 1}, {0, 2, 0}, {0, 0, 2}, {0, 0, 3}} {
		c := warm(t, 1, 3, withWorkers)
		gone, struck := c.others(c.leader(0).self)[0], test.dead+test.wiped+test.restarted
		c.sim.Node(gone).Crash()
		c.sim.Run(settledWithin)
		for _, id := range slices.Concat(c.founders, c.witnesses[:struck]) {
			c.sim.Node(id).Crash()
		}
		for _, id := range c.witnesses[test.dead:][:test.wiped] {
			c.sim.Node(id).Disk().Wipe()
		}
		if c.start(slices.Concat(c.others(gone), c.witnesses[test.dead:])...); struck > 1 {
			c.needsWordOfLoss(among(gone), c.others(gone)...)
		}
		c.settle(3*time.Second, c.others(gone)...)
	}
}

func ownMachine(id model.NodeID) (string, uint64) { return "", uint64(id) }

// placed is a setting that adds workers, which with the founders are on those machines and in those zones.
func placed(workers int, placeOf func(model.NodeID) (zone string, machine uint64)) func(*cluster) {
	return func(c *cluster) {
		c.placeOf, c.witnesses = placeOf, slices.Clone(c.founders)
		for number := 1; number <= workers; number++ {
			id := worker(number)
			c.witnesses, c.hosts[id] = append(c.witnesses, id), make([]*host, len(c.lanes))
			c.sim.Add(id, func(n *simnet.Node) { c.spawnWitness(n, nil) })
		}
	}
}

func TestAMachinesImageCostsNoEntry(t *testing.T) {
	t.Parallel()
	for name, workerMachines := range map[string][]uint64{"workers on all": {2, 2, 2, 1, 3}, "workers on one": {2, 2, 2}} {
		t.Run(name, func(t *testing.T) {
			machineOf := func(id model.NodeID) uint64 {
				if id.Role() == model.Worker {
					return workerMachines[id.Number()-1]
				}
				return uint64(id.Number())
			}
			c := warm(t, 1, 3, preferFirst, placed(len(workerMachines), func(id model.NodeID) (string, uint64) { return "", machineOf(id) }))
			on := func(machine uint64) []model.NodeID {
				return slices.DeleteFunc(slices.Clone(c.witnesses), func(id model.NodeID) bool { return machineOf(id) != machine })
			}
			c.sim.Isolate(on(3)...)
			c.sim.Run(2 * settledWithin)
			image := c.backUp()
			c.sim.Heal()
			c.sim.Isolate(on(1)...)
			c.sim.Run(2 * time.Second)
			for _, id := range slices.Concat(on(2), on(3)) {
				c.sim.Node(id).Crash()
			}
			for _, id := range on(2) {
				c.sim.Node(id).Disk().Restore(image[id])
			}
			c.start(on(2)...)
			c.sim.Heal()
			c.sim.Run(5 * time.Second)
			c.start(on(3)...)
			c.settle(3*time.Second, c.founders...)
		})
	}
}

// A replica's zone, with its workers, fails just as an absent replica returns.
func TestAnAbsenceCanEndWithoutAnyOneZone(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, placed(5, func(id model.NodeID) (string, uint64) {
		if id.Role() == model.Worker {
			return fmt.Sprint("rack-", (id.Number()+1)/2), 0
		}
		return fmt.Sprint("rack-", id.Number()), 0
	}))
	c.sim.Node(node(3)).Pause()
	c.sim.Run(2 * settledWithin)
	for _, id := range among(node(1), worker(1), worker(2)) {
		c.sim.Node(id).Crash()
	}
	c.sim.Node(node(3)).Resume()
	c.settle(2*time.Second, node(2), node(3))
}

// Each machine has a replica and a worker. Any minority is cut off, and returns just as any other minority dies.
func TestMachinesThatWereAwayStandInForOnesThatHaveFailed(t *testing.T) {
	t.Parallel()
	for name, placeOf := range map[string]func(model.NodeID) (string, uint64){
		"apart":       func(id model.NodeID) (string, uint64) { return "", uint64(id.Number()) },
		"on one host": func(model.NodeID) (string, uint64) { return "", 1 },
	} {
		for _, size := range [][3]int{{3, 1, 1}, {4, 1, 1}, {5, 1, 2}, {5, 2, 1}, {5, 2, 2}, {6, 1, 2}, {6, 2, 2}} {
			machines, away, failing := size[0], size[1], size[2]
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				c := warm(t, 1, machines, placed(machines, placeOf))
				on := func(replicas []model.NodeID) []model.NodeID {
					return slices.Concat(replicas, convert(replicas, func(id model.NodeID) model.NodeID { return worker(id.Number()) }))
				}
				c.sim.Isolate(on(c.founders[machines-away:])...)
				c.sim.Run(2 * settledWithin)
				for _, id := range on(c.founders[:failing]) {
					c.sim.Node(id).Crash()
				}
				c.sim.Heal()
				c.settle(2*time.Second, c.founders[failing:]...)
			})
		}
	}
}

// Each zone has a replica, and its workers have machines of their own.
func TestAZoneThatWasAwayStandsInForOneThatHasFailed(t *testing.T) {
	t.Parallel()
	for workers := 3; workers <= 6; workers++ {
		zoneOf := func(id model.NodeID) int { return (id.Number()-1)%3 + 1 }
		c := warm(t, 1, 3, placed(workers, func(id model.NodeID) (string, uint64) { return fmt.Sprint("rack-", zoneOf(id)), uint64(id) }))
		in := func(zone int) []model.NodeID {
			return slices.DeleteFunc(slices.Clone(c.witnesses), func(id model.NodeID) bool { return zoneOf(id) != zone })
		}
		c.sim.Isolate(in(3)...)
		c.sim.Run(2 * settledWithin)
		for _, id := range in(1) {
			c.sim.Node(id).Crash()
		}
		c.sim.Heal()
		c.settle(2*time.Second, node(2), node(3))
	}
}

// That is what the two tests above cost.
func TestARestartWaitsForADeadMachineWhoseAbsenceCouldNotEnd(t *testing.T) {
	t.Parallel()
	for _, placeOf := range []func(model.NodeID) (string, uint64){ownMachine, func(id model.NodeID) (string, uint64) { return "", uint64(id.Number()) }} {
		c := warm(t, 1, 3, placed(3, placeOf))
		c.sim.Node(node(3)).Crash()
		c.sim.Node(worker(3)).Crash()
		c.sim.Run(2 * settledWithin)
		c.sim.Node(node(2)).Crash()
		c.start(node(2))
		c.sim.Run(time.Second)
		c.needsWordOfLoss(among(node(3)), node(2), node(1))
	}
}

// A replica stalls, and before it goes on, another dies with two of three witnesses.
func TestAnAbsenceThatCannotEndNamesTheCommandThatEndsIt(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, withWorkers)
	c.sim.Node(node(3)).Pause()
	c.sim.Run(2 * settledWithin)
	for _, id := range among(node(1), worker(1), worker(2)) {
		c.sim.Node(id).Crash()
	}
	c.sim.Node(node(3)).Resume()
	c.sim.Run(3 * time.Second)
	if why := c.host(node(2), 0).Stuck(); !strings.Contains(why, "`reprise cluster lost journal-1`") {
		t.Fatalf("it says %q", why)
	}
	c.declareLost(among(node(1)), node(2), node(3))
	c.settle(time.Second, node(2), node(3))
}

// The replica that is called lost shares a commit with one other.
func TestAFalseWordOfALossCostsEntriesOnlyBesideAStaleDisk(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"kept", "rolled back"} {
		c := warm(t, 1, 3)
		backups, leader := c.backUp(), c.leader(0).self
		others := c.others(leader)
		c.sim.Isolate(others[0])
		c.sim.Run(100 * ms)
		c.sim.Node(leader).Pause()
		c.sim.Node(others[1]).Crash()
		keptOrLost[fate](c.sim.Node(others[1]), backups[others[1]])
		c.sim.Heal()
		c.start(others[1])
		c.sim.Run(2 * absentAfter)
		c.declareLost(among(leader), others...)
		if c.sim.Run(5 * time.Second); c.leader(0) == nil || (len(c.violations) == 0) != (fate == "kept") {
			t.Errorf("with a disk that is %s: %d violations", fate, len(c.violations))
		}
	}
}
