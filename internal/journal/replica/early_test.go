package replica

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// deafen keeps all answers from the leader, which therefore commits nothing more by itself.
func (c *cluster) deafen(leader model.NodeID) {
	c.sim.Filter = func(_, to actor.Addr, _ any) bool { return to.Node != leader }
}

func TestOnlyOneOfThreeCommitsBeforeItsLeader(t *testing.T) {
	t.Parallel()
	for replicas, want := range map[int]bool{3: true, 5: false} {
		c := warm(t, 1, replicas)
		leader := c.leader(0)
		c.deafen(leader.self)
		c.sim.Run(50 * ms)
		if follower := c.host(c.others(leader.self)[0], 0); follower.Applied() > leader.Applied() != want {
			t.Errorf("of %d replicas, the leader has applied %d entries and a follower %d", replicas, leader.Applied(), follower.Applied())
		}
		c.check()
	}
}

func TestAFollowerWaitsForBothDisks(t *testing.T) {
	t.Parallel()
	for _, slowLeader := range []bool{true, false} {
		c := warm(t, 1, 3)
		leader := c.leader(0)
		follower := c.host(c.others(leader.self)[0], 0)
		slow := map[bool]*host{true: leader, false: follower}[slowLeader]
		c.deafen(leader.self)
		c.sim.Node(slow.self).Disk().SetSpeed(disk.Speed{Sync: time.Second})
		for range 60 {
			if c.sim.Run(ms); follower.commit > max(slow.config.Log.Last(0), leader.commit) {
				t.Fatalf("entry %d is called committed, and the slow disk holds %d", follower.commit, slow.config.Log.Last(0))
			}
		}
		if follower.last.index <= slow.config.Log.Last(0) {
			t.Fatal("no entry was waiting for the slow disk")
		}
	}
}

// The entries that only a follower knew to be committed must outlive it and their leader's term.
func TestAnEarlyCommitSurvivesItsLeader(t *testing.T) {
	t.Parallel()
	eachSeed(t, 20, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		leader := c.leader(0).self
		witness, behind := c.others(leader)[0], c.others(leader)[1]
		c.sim.Filter = func(_, to actor.Addr, _ any) bool { return to.Node == witness }
		c.sim.Run(50 * ms)
		known := c.host(witness, 0).Applied()
		if known <= c.host(leader, 0).Applied() || known <= c.host(behind, 0).last.index {
			t.Fatal("the follower was not alone in knowing of a commit")
		}
		c.sim.Filter = nil
		c.sim.Node(leader).Crash()
		c.sim.Node(witness).Crash()
		if seed%2 == 0 {
			c.sim.Node(witness).Disk().Wipe()
		}
		c.sim.Node(leader).Start()
		c.sim.Node(witness).Start()
		c.settle(5*time.Second, c.founders...)
		c.check()
	})
}

// A leader's word that it holds an entry may outlive its disk. By then the follower has told the
// leader's next run that it lacks the entry, and others may have been elected on the strength of that.
func TestALateWordFromAWipedLeaderCommitsNothing(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3)
		leader := c.leader(0).self
		late := c.others(leader)[0]
		var delayed []*meshpb.ReplicaMessage
		c.sim.Filter = func(from, to actor.Addr, msg any) bool {
			m := msg.(*meshpb.ReplicaMessage)
			if from.Node != leader || to.Node != late {
				return from.Node != leader
			}
			// In half the runs the word arrives in time, and only the entries are late.
			if m.GetHeld() != 0 && seed%2 == 0 {
				return true
			}
			delayed = append(delayed, proto.CloneOf(m))
			return false
		}
		c.sim.Run(50 * ms)
		c.sim.Filter = func(from, to actor.Addr, msg any) bool {
			return from.Node != late && to.Node != late || raftOf(msg) == nil
		}
		c.sim.Node(leader).Crash()
		c.sim.Node(leader).Disk().Wipe()
		c.sim.Node(leader).Start()
		c.settle(5*time.Second, c.others(late)...)

		before := c.host(late, 0).last
		c.on(late, 0, func(h *host) {
			for _, m := range delayed {
				h.Receive(actor.Addr{Node: leader, Port: actor.LanePort(0)}, m)
			}
		})
		if c.sim.Run(20 * ms); !before.before(c.host(late, 0).last) {
			t.Fatal("no late entry was taken")
		}
		c.sim.Filter = nil
		c.settle(5*time.Second, c.founders...)
	})
}
