package replica

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/leads"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// strand has two workers reach only that replica.
func (h *host) strand(reached model.NodeID) {
	stranded := map[model.NodeID]int{}
	for _, id := range h.c.others(reached) {
		stranded[id] = 2
	}
	h.Advise(Advice{Stranded: stranded})
}

// troubles each tempt some rule to move the lead, wherever it is.
var troubles = map[string]func(c *cluster){
	// The leader's link fills for 150 to 300 ms, every few seconds.
	"bursts": func(c *cluster) {
		var queued *simnet.Node
		var from, until time.Duration
		c.everyMoment(func(leader *simnet.Node) {
			now := c.sim.Now()
			if now > until+400*ms {
				from = now + 2*time.Second + time.Duration(c.sim.Rand().Int64N(int64(2*time.Second)))
				until = from + 150*ms + time.Duration(c.sim.Rand().Int64N(int64(150*ms)))
			}
			if queued != nil && queued != leader {
				queued.SendDelay = 0
			}
			if queued = leader; now >= from && now < until {
				leader.SendDelay = min(leader.SendDelay+4*ms, 120*ms)
			} else {
				leader.SendDelay = max(leader.SendDelay-5*ms, 0)
			}
		})
	},
	// Some worker always reaches another replica better.
	"advice": func(c *cluster) {
		c.everyMoment(func(leader *simnet.Node) {
			c.on(leader.ID(), 0, func(h *host) { h.strand(c.others(h.self)[1]) })
		})
	},
}

// The planted bug is replicas that forget the moves.
func TestMovesThatDoNotHelpDieDown(t *testing.T) {
	t.Parallel()
	for name, most := range map[string]int{"bursts": 4, "advice": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *speedSeeds {
				moved := map[bool]int{}
				for _, planted := range []bool{false, true} {
					c := calm(t, seed, 5)
					troubles[name](c)
					c.everyMoment(func(*simnet.Node) {
						for _, hosts := range c.hosts {
							if planted {
								hosts[0].lead.review.judge.Memory = leads.Memory{}
							}
						}
					})
					c.sim.Run(30 * time.Second)
					c.check()
					moved[planted] = len(c.lanes[0].leaders) - 1
				}
				if t.Log(moved); moved[false] > most || moved[true] <= most {
					t.Errorf("seed %d: %d moves, and %d with the planted bug", seed, moved[false], moved[true])
				}
			}
		})
	}
}

func TestFailuresDoNotDelayAdvice(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 3)
	for range 4 {
		old := c.leader(0).self
		c.sim.Node(old).Pause()
		c.await(10*time.Second, "another leader", func() bool { return c.leader(0) != nil && !c.ledBy(old) })
		c.sim.Node(old).Resume()
		c.sim.Run(2 * time.Second)
	}
	leader := c.leader(0)
	better := c.others(leader.self)[0]
	c.on(leader.self, 0, func(h *host) { h.strand(better) })
	c.await(250*ms, "the advised leader", func() bool { return c.ledBy(better) })
}
