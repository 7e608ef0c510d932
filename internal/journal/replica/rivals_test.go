package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// On a busy machine followers are held up together, and so stand together.
func TestFollowersThatStandTogetherSoonAgree(t *testing.T) {
	t.Parallel()
	for name, harm := range silencers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range uint64(40) {
				c := warm(t, seed, 3, preferFirst)
				c.sim.Network.Latency = 3 * ms
				old, held := c.leader(0), time.Duration(60+seed*3)*ms
				resumed := c.sim.Now() + 130*ms + held
				c.sim.After(130*ms, func() {
					for _, id := range c.others(old.self) {
						c.sim.Node(id).Pause()
						c.sim.After(held, c.sim.Node(id).Resume)
					}
				})
				harm(c.sim.Node(old.self))
				c.await(3*time.Second, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0).self != old.self })
				took = append(took, c.sim.Now()-resumed)
			}
			if t.Log(spread(took)); slices.Max(took) > 250*ms {
				t.Error("too long")
			}
		})
	}
}

// A slow leader has the longest log, so once deposed it would win the next election, and stall the lane for two round trips.
func TestSlowNodeIsNotElectedWhileOthersCanBe(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3, preferFirst)
		old := c.leader(0)
		term, start := old.Term(), c.sim.Now()
		c.sim.Node(old.self).SendDelay = 200 * ms
		c.sim.Filter = func(_, to actor.Addr, msg any) bool {
			vote := raftOf(msg).GetType() == int32(raftpb.MsgVoteResp)
			return !vote || to.Node == old.self || c.sim.Now() > start+700*ms
		}
		c.await(3*time.Second, "a new leader", func() bool { return c.leader(0) != nil && c.leader(0).Term() > term })
		if c.leader(0) == old {
			t.Error("the slow node was elected")
		}
	})
}

func TestSlowNodeIsElectedWhenItAloneCanBe(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	slow := c.leader(0)
	others := c.others(slow.self)
	c.sim.Node(slow.self).SendDelay = 200 * ms
	c.sim.Filter = func(_, to actor.Addr, msg any) bool {
		return to.Node == slow.self || raftOf(msg).GetType() != int32(raftpb.MsgVoteResp)
	}
	term := slow.Term()
	c.await(20*time.Second, "the slow node", func() bool { return slow.Leading() && slow.Term() > term })
	c.sim.Filter = nil
	c.settle(5*time.Second, others...)
}
