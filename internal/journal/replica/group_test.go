package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestCommitTakesOneWriteAndReachesFollowersAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3, 1, func(c *cluster) { c.pace = 0 })
	c.sim.Run(time.Second)
	for _, n := range c.sim.Nodes() {
		n.Disk().SetSpeed(disk.Speed{Access: 5 * ms}) // a write and its sync take 10 ms
	}
	c.sim.Network = simnet.Conditions{Latency: ms}
	goal := c.committed(0) + 1
	c.on(c.leader(0).self, 0, (*host).propose)
	c.await(15*ms, "every replica to apply it", func() bool {
		return !slices.ContainsFunc(c.founders, func(id model.NodeID) bool { return c.host(id, 0).index < goal })
	})
}

func TestProposalsAreRefusedOffTheLeaderAndPastTheLimit(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0)
	if _, err := c.host(c.others(leader.self)[0], 0).Propose([]byte{1}); !errors.Is(err, ErrNotLeader) {
		t.Errorf("on a follower: %v", err)
	}
	for _, size := range []int{0, wal.MaxEntryBytes + 1} {
		if _, err := leader.Propose(make([]byte, size)); err == nil {
			t.Errorf("%d bytes were accepted", size)
		}
	}
}

func TestReadsOutliveALeaderButAreNeverStale(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	old := c.leader(0)
	follower := c.host(c.others(old.self)[0], 0)
	c.sim.Isolate(old.self)
	c.sim.Run(5 * ms)
	c.on(old.self, 0, (*host).read)
	c.on(follower.self, 0, (*host).read)
	c.await(time.Second, "the follower's read", func() bool { return follower.answered == 1 })
	if c.sim.Run(time.Second); old.answered != 0 {
		t.Fatal("a leader that was cut off answered")
	}
	c.sim.Heal()
	c.await(time.Second, "the old leader's read", func() bool { return old.answered == 1 })
}

func TestRestartSkipsWhatTheMachineHas(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	n := c.sim.Node(c.others(c.leader(0).self)[0])
	backup := n.Disk().Clone()
	c.sim.Run(time.Second)
	applied := c.host(n.ID(), 0).index
	c.config = func(config *Config) { config.Applied = applied }
	for _, rolledBack := range []bool{false, true} {
		if n.Crash(); rolledBack {
			n.Disk().Restore(backup)
		}
		n.Start()
		c.settle(time.Second, c.founders...)
	}
}

func TestFullDisksRefuseLoseNothingAndRecover(t *testing.T) {
	t.Parallel()
	for _, room := range []int64{0, reserveBytes / 2} {
		c := warm(t, 1, 3)
		for _, id := range c.others(c.leader(0).self) {
			c.sim.Node(id).Disk().SetCapacity(c.sim.Node(id).Disk().Used() + room)
		}
		c.await(500*ms, "the leader to refuse", func() bool { return !c.leader(0).Writable() })
		c.sim.Run(10 * time.Second)
		for _, n := range c.sim.Nodes() {
			n.Disk().SetCapacity(1 << 40)
		}
		c.settle(time.Second, c.founders...)
		for _, id := range c.founders {
			c.auditHistory(id, 0)
		}
	}
}

func TestReplicasAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		if seed%2 == 0 {
			c.on(c.leader(0).self, 0, (*host).compact)
		}
		if seed%3 == 0 {
			c.sim.Node(c.others(c.leader(0).self)[0]).Crash()
		}
		c.wanted = []model.NodeID{node(4), node(5), node(6)}
		for _, id := range c.wanted {
			c.add(id)
		}
		c.await(15*time.Second, "the new members", func() bool {
			return c.leader(0) != nil && slices.Equal(c.leader(0).Members(), c.wanted)
		})
		if stall := c.lanes[0].stall; stall > 100*ms {
			t.Errorf("the lane stalled for %v", stall)
		}
		for _, n := range c.sim.Nodes() {
			n.Crash()
		}
		for _, id := range c.wanted {
			c.sim.Node(id).Start()
		}
		c.settle(2*time.Second, c.wanted...)
		for _, view := range c.leader(0).Peers() {
			if !view.Voter || !view.Healthy {
				t.Errorf("peer %+v", view)
			}
		}
	})
}

func TestOneReplicaGrowsToThree(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 1)
	c.wanted = []model.NodeID{node(1), node(2), node(3)}
	c.add(node(2))
	c.add(node(3))
	c.sim.Run(ms)
	c.await(5*time.Second, "three voters", func() bool { return len(c.host(node(2), 0).members.GetVoters()) == 3 })
	c.settle(time.Second, c.wanted...)
	c.sim.Node(node(1)).Crash()
	c.settle(time.Second, node(2), node(3))
	// Wiped, the founder must not take itself for a new lane of one.
	c.sim.Node(node(1)).Disk().Wipe()
	c.sim.Node(node(1)).Start()
	c.settle(time.Second, c.wanted...)
}

func TestFollowerBehindACompactionGetsTheSnapshot(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0).self
	behind := c.host(c.others(leader)[0], 0)
	c.sim.Isolate(behind.self)
	c.sim.Run(10 * time.Second)
	before := c.sim.Node(leader).Disk().Used()
	c.on(leader, 0, (*host).compact)
	c.sim.Run(100 * ms)
	if after := c.sim.Node(leader).Disk().Used(); after > before/4 {
		t.Errorf("compaction left %d of %d bytes", after, before)
	}
	lost := false
	c.sim.Filter = func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.ReplicaMessage); ok && m.GetRaft().GetSnapshot() != nil && !lost {
			lost = true
			return false
		}
		return true
	}
	c.sim.Heal()
	c.settle(5*time.Second, c.founders...)
	if !lost || behind.restores != 1 {
		t.Errorf("%d restores", behind.restores)
	}
}

func TestCatchUpDoesNotHoldTheLeader(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	leader := c.leader(0).self
	behind := c.others(leader)[0]
	c.sim.Isolate(behind)
	c.sim.Run(20 * time.Second)
	// Each read now takes as long as a whole write; the writer has the disk to share, but the lane's actor must not wait.
	c.sim.Node(leader).Disk().SetSpeed(disk.Speed{Access: 2 * ms})
	longest, last := time.Duration(0), c.sim.Now()
	c.sim.Observe = func(_, to actor.Addr, msg any) {
		if _, ok := msg.(tick); ok && to.Node == leader {
			longest, last = max(longest, c.sim.Now()-last), c.sim.Now()
		}
	}
	c.sim.Heal()
	c.settle(5*time.Second, c.founders...)
	if longest > c.pace+ms {
		t.Errorf("the leader's actor was away for %v", longest)
	}
}

func removeSegments(c *cluster, id model.NodeID, keepNewest int) {
	fs := c.sim.Node(id).Disk()
	names, err := fs.List(wal.Dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	for _, name := range names[:len(names)-keepNewest] {
		err = errors.Join(err, fs.Remove(wal.Dir+"/"+name))
	}
	if err != nil || len(names) <= keepNewest {
		c.t.Fatalf("removing from %v: %v", names, err)
	}
}

func TestEveryReplicaRepairsItsOwnDamage(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	c.sim.Run(10 * time.Second)
	for i, n := range c.sim.Nodes() {
		overwrite(c, n, fmt.Sprintf("%012d.log", 2+3*i), 4<<10, make([]byte, 300))
	}
	for _, n := range c.sim.Nodes() {
		c.auditHistory(n.ID(), 0)
		names, _ := n.Disk().List(wal.Dir)
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".patch") }) {
			t.Errorf("nothing on %s needed repair", n.ID())
		}
	}
}

func TestLostSegmentsAreRefilledOrReplacedByASnapshot(t *testing.T) {
	t.Parallel()
	for _, compacted := range []bool{false, true} {
		c := warm(t, 1, 3)
		c.sim.Run(5 * time.Second)
		n := c.sim.Node(c.others(c.leader(0).self)[0])
		for _, id := range c.others(n.ID()) {
			if compacted {
				c.on(id, 0, (*host).compact)
			}
		}
		c.sim.Run(100 * ms)
		n.Kill()
		removeSegments(c, n.ID(), 1)
		n.Start()
		c.settle(5*time.Second, c.founders...)
		c.auditHistory(n.ID(), 0)
		if restored := c.host(n.ID(), 0).restores > 0; restored != compacted {
			t.Errorf("compacted: %v, restored: %v", compacted, restored)
		}
	}
}

// The best log at a cold start ends in entries that were never committed and can no longer be read.
func TestUnreadableUncommittedEntriesAreGivenUp(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, func(c *cluster) { c.entryBytes = 1 << 10 })
	leader := c.leader(0).self
	c.sim.Isolate(leader)
	for _, id := range c.others(leader) {
		c.sim.Node(id).Kill()
	}
	c.sim.Run(time.Second)
	c.sim.Node(leader).Kill()
	removeSegments(c, leader, 1)
	c.sim.Heal()
	// Its machine needs none of the committed ones, so it wins the election before it finds out.
	applied := c.logs[leader].State(0).Commit
	c.config = func(config *Config) { config.Applied = applied }
	for _, n := range c.sim.Nodes() {
		n.Start()
	}
	c.settle(10*time.Second, c.founders...)
}
