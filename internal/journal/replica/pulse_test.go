package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestABusyLaneHasANewLeaderWithin60Ms(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		harm  func(*simnet.Node)
		limit time.Duration
	}{
		"killed":       {(*simnet.Node).Kill, 10 * ms},
		"power loss":   {(*simnet.Node).Crash, 60 * ms},
		"paused":       {(*simnet.Node).Pause, 60 * ms},
		"slow network": {delayBy(200 * ms), 60 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range uint64(4) {
				c := warm(t, seed, 3+2*int(seed%2), preferFirst, func(c *cluster) { c.pace = 3 * ms })
				c.sim.Run(electionMemory)
				if took = append(took, c.timeToReplace(fault.harm)); len(c.founders) == 5 && name == "killed" {
					c.sim.Run(time.Second)
					took = append(took, c.timeToReplace(fault.harm))
				}
			}
			if t.Log(spread(took)); slices.Max(took) > fault.limit {
				t.Error("too long")
			}
		})
	}
}

func TestOneHarmlessStallDelaysNoLaterFailover(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3, preferFirst, func(c *cluster) { c.pace = 3 * ms })
	leader := c.leader(0)
	c.sim.Node(leader.self).Pause()
	c.sim.After(80*ms, c.sim.Node(leader.self).Resume)
	if c.sim.Run(2*latenessSpan + time.Second); !leader.Leading() {
		t.Fatal("a stall just after the first election moved the lead")
	}
	if took := c.timeToReplace((*simnet.Node).Pause); took > 60*ms {
		t.Errorf("the failover took %v", took)
	}
}

func TestOneClosedConnectionDeposesNobody(t *testing.T) {
	t.Parallel()
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3+2*int(seed%2))
		leader := c.leader(0)
		term := leader.Term()
		for _, id := range c.others(leader.self) {
			c.on(id, 0, func(h *host) { h.Receive(actor.Addr{Node: leader.self}, actor.Closed{}) })
			c.sim.Run(100 * ms)
		}
		if !leader.Leading() || leader.Term() != term {
			t.Error("the lead moved")
		}
	})
}

func TestAStallOfTheWholeMachineDeposesNobody(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		c := warm(t, seed, 3+2*int(seed%2), func(c *cluster) { c.pace = 3 * ms })
		c.sim.Run(electionMemory)
		leader, stall := c.leader(0), time.Duration(25+10*seed)*ms
		term := leader.Term()
		for _, n := range c.sim.Nodes() {
			if n.Pause(); n.ID() == leader.self {
				c.sim.After(stall+8*ms, n.Resume)
			} else {
				c.sim.After(stall, n.Resume)
			}
		}
		if c.sim.Run(time.Second); !leader.Leading() || leader.Term() != term {
			t.Errorf("a stall of %v moved the lead", stall)
		}
	})
}

func TestABusyDataLaneSendsLittleButEntriesAndTheirAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5, 2, func(c *cluster) { c.pace, c.started = 2*ms, func(g *Group) { g.UseCouriers(0) } })
	c.sim.Run(2 * time.Second)
	frames, before := 0, c.committed(1)
	c.sim.Filter = func(_, to actor.Addr, _ any) bool {
		if to.Port == actor.LanePort(1) {
			frames++
		}
		return true
	}
	c.sim.Run(time.Second)
	each := float64(frames) / float64(c.committed(1)-before)
	if t.Logf("%.1f frames for each entry", each); each > 9 {
		t.Error("too many")
	}
	c.pace = 0
	c.sim.Run(20 * ms)
	for _, id := range c.founders {
		if c.host(id, 1).index != c.committed(1) {
			t.Errorf("%s has not heard of the last commit", id)
		}
	}
}
