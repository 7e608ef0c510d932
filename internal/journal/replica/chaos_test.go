package replica

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/test/tier"
)

var chaosSeeds = flag.Uint64("seeds", 60, "how many seeds each chaos test runs")

// chaos injects every kind of fault, but never leaves more than a minority of disks stale.
type chaos struct {
	*cluster
	random  *rand.Rand
	backups map[model.NodeID]*disk.Mem
	stale   []model.NodeID
	rotting model.NodeID // the one node whose bits flip: old damage lies unseen, so it stays stale for good
}

func TestChaos(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	eachSeed(t, *chaosSeeds, func(t *testing.T, seed uint64) {
		t.Parallel()
		runChaos(t, seed)
	})
}

// Here faults last long enough for absences to open and end.
func TestChaosWithAbsences(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	eachSeed(t, *chaosSeeds/3, func(t *testing.T, seed uint64) {
		t.Parallel()
		runFaults(t, seed, slices.Repeat([]time.Duration{1500 * ms}, 30), true)
	})
}

// Faults seldom meet the few milliseconds in which a lane begins, unless they are aimed there.
func TestChaosFromTheFirstMoment(t *testing.T) {
	t.Parallel()
	eachSeed(t, *chaosSeeds, func(t *testing.T, seed uint64) {
		t.Parallel()
		runFaults(t, seed, slices.Concat(slices.Repeat([]time.Duration{2 * ms}, 6), slices.Repeat([]time.Duration{300 * ms}, 14)), false)
	})
}

// Here the messages of a run often arrive after those of the next, whose disk has forgotten them.
func TestChaosOfLateMessages(t *testing.T) {
	t.Parallel()
	eachSeed(t, *chaosSeeds/4, func(t *testing.T, seed uint64) {
		t.Parallel()
		c := &chaos{cluster: warm(t, seed, []int{3, 3, 3, 5}[seed%4])}
		c.random = c.sim.Rand()
		for range 10 {
			victim, late := c.pick(), c.pick()
			if c.random.IntN(4) > 0 {
				victim = c.leader(0).self
			}
			n := c.sim.Node(victim)
			backup := n.Disk().Clone()
			for _, id := range c.others(victim) {
				c.sim.SetRoute(victim, id, simnet.Conditions{Latency: ms, Reorder: 1, Straggle: 2 * time.Second})
			}
			c.sim.Run(time.Duration(c.random.Int64N(int64(100 * ms))))
			n.Crash()
			n.Disk().Restore(backup)
			c.sim.Heal()
			n.Start()
			// A replica that only answers probes stays in the old term.
			c.sim.Filter = func(from, to actor.Addr, msg any) bool {
				return from.Node != late && to.Node != late || raftOf(msg) == nil
			}
			for range 10 {
				c.on(c.pick(), 0, (*host).read)
				c.sim.Run(time.Duration(c.random.Int64N(int64(200 * ms))))
			}
			c.sim.Filter = nil
			c.settle(20*time.Second, c.founders...)
		}
	})
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{148, 655, 1204, 1346, 1376, 2367} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runChaos(t, seed) })
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	t.Parallel()
	first := runChaos(t, 1)
	if again := runChaos(t, 1); again != first {
		t.Errorf("checksums %x and %x", first, again)
	}
	if other := runChaos(t, 5); other == first {
		t.Error("two seeds gave one run")
	}
}

func runChaos(t *testing.T, seed uint64) (checksum uint64) {
	return runFaults(t, seed, slices.Repeat([]time.Duration{300 * ms}, 60), false)
}

// runFaults injects a fault after each of some random gaps, which have those means.
func runFaults(t *testing.T, seed uint64, gaps []time.Duration, witnessed bool) (checksum uint64) {
	return runFaultsOn(t, seed, []int{3, 5, 3, 1, 3, 5, 3}[seed%7], gaps, witnessed)
}

func runFaultsOn(t *testing.T, seed uint64, replicas int, gaps []time.Duration, witnessed bool) (checksum uint64) {
	c := &chaos{backups: map[model.NodeID]*disk.Mem{}}
	c.cluster = newCluster(t, seed, replicas, 2, func(c *cluster) {
		if c.pace = 20 * ms; witnessed {
			withWorkers(c)
		}
		c.config = func(config *Config) {
			config.Preferred = c.founders[int(config.Lane)%replicas]
		}
	})
	c.random = c.sim.Rand()
	if replicas > 1 && seed%2 == 0 {
		c.rotting = c.pick()
	}
	if seed%7 == 6 {
		c.add(node(replicas + 1))
		c.add(node(replicas + 2))
	}
	for _, gap := range gaps {
		c.sim.Run(time.Duration(c.random.ExpFloat64() * float64(gap)))
		c.check()
		c.inject()
	}

	c.sim.Heal()
	c.sim.Network = simnet.Conditions{Latency: ms}
	for _, n := range c.sim.Nodes() {
		if n.Err() != nil {
			t.Fatal(n.Err())
		}
		c.cure(n)
	}
	members := c.founders
	if c.wanted != nil {
		members = c.wanted
	}
	c.settle(time.Minute, members...)
	for _, id := range members {
		for lane := range c.lanes {
			c.auditHistory(id, lane)
		}
	}
	return c.sim.Checksum()
}

func (c *chaos) pick() model.NodeID { return node(1 + c.random.IntN(len(c.logs))) }

func (c *cluster) cure(n *simnet.Node) {
	n.SendDelay, n.PacketLoss = 0, 0
	n.Disk().SetSpeed(simnet.HealthyDisk)
	n.Disk().SetCapacity(1 << 40)
	n.Resume()
	n.Start()
}

// mayGoStale reports whether the node's disk can lose data with a majority still sound, and counts it if so.
func (c *chaos) mayGoStale(id model.NodeID) bool {
	c.stale = slices.DeleteFunc(c.stale, func(id model.NodeID) bool {
		for lane := range c.lanes {
			if h := c.host(id, lane); h == nil || !h.Current() || c.logs[id].State(model.LaneID(lane)).Damaged {
				return false
			}
		}
		return true
	})
	stale := append([]model.NodeID{id}, c.stale...)
	if c.rotting != 0 {
		stale = append(stale, c.rotting)
	}
	slices.Sort(stale)
	if len(slices.Compact(stale)) > (len(c.founders)-1)/2 {
		return false
	}
	c.stale = append(c.stale, id)
	return true
}

// troubleWitness may restart a worker, with or without its disk. One worker's disk may also go back in time.
func (c *chaos) troubleWitness() {
	n := c.sim.Node(c.witnesses[c.random.IntN(len(c.witnesses))])
	switch c.random.IntN(12) {
	case 0:
		n.Crash()
	case 1:
		n.Crash()
		n.Disk().Wipe()
	case 2, 3:
		if backup := c.backups[n.ID()]; backup != nil && n.ID() == worker(1) {
			n.Crash()
			n.Disk().Restore(backup)
		}
		c.backups[n.ID()] = n.Disk().Clone()
	}
	c.sim.After(time.Duration(c.random.Int64N(int64(time.Second))), n.Start)
}

func (c *chaos) inject() {
	id, lane := c.pick(), c.random.IntN(len(c.lanes))
	if leader := c.leader(lane); leader != nil && c.random.IntN(3) == 0 {
		id = leader.self
	}
	n := c.sim.Node(id)
	c.on(c.pick(), lane, (*host).read)
	lasts := 700 * ms
	if c.witnesses != nil {
		lasts = 4 * absentAfter
		c.troubleWitness()
	}
	c.sim.After(time.Duration(c.random.ExpFloat64()*float64(lasts)), func() { c.cure(n) })
	switch c.random.IntN(19) {
	case 0:
		n.Crash()
	case 1:
		n.Kill()
	case 2:
		n.Pause()
	case 3:
		if c.mayGoStale(id) {
			n.Crash()
			n.Disk().Wipe()
		}
	case 4, 5:
		if backup := c.backups[id]; backup != nil && c.mayGoStale(id) {
			n.Crash()
			n.Disk().Restore(backup)
		} else {
			c.backups[id] = n.Disk().Clone()
		}
	case 6, 7:
		for i := 0; c.rotting != 0 && i < 3; i++ {
			c.sim.Node(c.rotting).Disk().FlipBit(wal.Dir)
		}
	case 8:
		n.Disk().SetCapacity(n.Disk().Used() + c.random.Int64N(2*reserveBytes)*c.random.Int64N(2))
	case 9:
		c.sim.Isolate(id)
	case 10:
		c.sim.Cut(id, c.pick())
	case 11, 12, 13:
		c.sim.Heal()
	case 14:
		c.sim.Network = simnet.Conditions{Latency: ms, Jitter: 2 * ms}
		if c.random.IntN(2) == 0 {
			c.sim.Network = simnet.Conditions{Latency: ms, Loss: 0.05, Duplicate: 0.05, Reorder: 0.05, Straggle: time.Second}
		}
	case 15:
		if c.random.IntN(2) == 0 {
			n.SendDelay = 200 * ms
		} else {
			n.Disk().SetSpeed(disk.Speed{Sync: 200 * ms})
		}
	case 16:
		c.on(id, lane, (*host).compact)
	case 17:
		if len(c.logs) > len(c.founders) {
			c.wanted = convert(c.random.Perm(len(c.logs))[:len(c.founders)], func(i int) model.NodeID { return node(i + 1) })
		}
	case 18:
		for _, n := range c.sim.Nodes() {
			n.Crash()
			c.sim.After(time.Duration(c.random.Int64N(int64(300*ms))), n.Start)
		}
	}
}

// auditHistory reads a node's whole lane back from its disk, waiting for whatever must be repaired.
func (c *cluster) auditHistory(id model.NodeID, lane int) {
	c.t.Helper()
	log, laneID := c.logs[id], model.LaneID(lane)
	for next, end := log.First(laneID), c.host(id, lane).index; next <= end; {
		entries, err := log.Entries(laneID, next, end+1, 4<<10)
		switch {
		case errors.Is(err, wal.ErrDamaged):
			c.await(5*time.Second, "a repair", func() bool { return log.Damage(laneID) == 0 })
		case errors.Is(err, wal.ErrCompacted):
			next = log.First(laneID)
		case err != nil:
			c.t.Fatal(err)
		}
		for _, e := range entries {
			if e.Index != next || !bytes.Equal(e.Data, c.lanes[lane].entries[next]) {
				c.t.Fatalf("lane %d on %s gave a wrong entry for index %d", lane, id, next)
			}
			next++
		}
	}
}
