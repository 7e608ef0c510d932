package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestAnEvenLaneStartsUnaidedAfterAPowerCutTakesItsLeader(t *testing.T) {
	for _, replicas := range []int{4, 6} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			eachPlay(t, replicas, func(p *play, nodes []model.NodeID) {
				// The last entries are on a bare majority, of which as many as may are then stale.
				p.sim.Isolate(nodes[replicas/2+1:]...)
				p.sim.Run(100 * ms)
				p.cutPower()
				p.sim.Heal()
				for _, id := range nodes[1 : replicas/2] {
					p.befall(p.sim.Node(id), p.backups[id])
				}
				for _, n := range p.sim.Nodes() {
					if n.ID() != nodes[0] {
						n.Start()
					}
				}
				p.settle(voteLifetime+time.Second, nodes[1:]...)
				p.sim.Node(nodes[0]).Start()
				p.settle(2*time.Second, nodes...)
			})
		})
	}
}

func TestAnEvenLaneWaitsIfACommitCouldHaveNoSoundHolder(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ replicas, silent, wiped int }{{6, 2, 0}, {4, 1, 2}, {4, 1, 3}} {
		c := warm(t, 1, test.replicas)
		for i, id := range c.founders {
			if c.sim.Node(id).Crash(); i < test.wiped {
				c.sim.Node(id).Disk().Wipe()
			}
		}
		for _, id := range c.founders[:test.replicas-test.silent] {
			c.sim.Node(id).Start()
		}
		if c.sim.Run(10 * time.Second); c.leader(0) != nil || !strings.Contains(c.host(node(1), 0).Waiting(), "start what is down") {
			t.Errorf("%+v: it says %q", test, c.host(node(1), 0).Waiting())
		}
	}
}

// The leader is paused with B's acknowledgement of entries that C lacks. B forgets them, and starts on the word of C and D. Should C
// then complete their commit, B would have to know them, or could help to lose them once C forgets as well.
func TestAnUnheardLeaderCommitsNothingThatACensusMissed(t *testing.T) {
	t.Parallel()
	for _, planted := range []bool{false, true} {
		p := &play{cluster: warm(t, 1, 4, withWorkers), befall: keptOrLost["rolled back"]}
		a := p.leader(0).self
		b, c, d := p.others(a)[0], p.others(a)[1], p.others(a)[2]
		// Nobody may stand in this story, so B could not fetch an entry that its backup had just missed.
		p.await(time.Second, "a moment between entries", func() bool { return p.host(b, 0).index == p.host(a, 0).last.index })
		p.backups = p.backUp()
		link := func(nodes ...model.NodeID) {
			p.link(nodes)
			p.sim.Filter = func(from, to actor.Addr, msg any) bool {
				// The planted bug has the others claim to have left the term.
				if m, _ := msg.(*meshpb.ReplicaMessage); planted && m.GetProbe() != nil {
					m.GetProbe().LeastTerm = 0
				} else if planted && m.GetReport() != nil {
					m.GetReport().SavedTerm = 1 << 20
				}
				return p.passes(from, to, msg)
			}
		}
		link(a, b)
		p.sim.Run(40 * ms)
		acknowledged := p.host(b, 0).last.index - 1
		p.pause(a)
		link(b, c, d)
		p.restart(b)
		p.sim.Run(20 * ms)
		p.await(2*voteLifetime, "the census", func() bool { return p.host(b, 0).guard.proven })
		if p.host(b, 0).last.index >= acknowledged {
			t.Fatal("the census found the entries")
		}
		link(a, c)
		p.sim.Node(a).Resume()
		if p.sim.Run(500 * ms); p.committed(0) >= acknowledged != planted {
			t.Errorf("planted: %t; entry %d was forgotten, and %d are committed", planted, acknowledged, p.committed(0))
		}
	}
}

func TestAReplicaThatAloneCannotHearTheLeaderDoesNotDeposeIt(t *testing.T) {
	t.Parallel()
	c := warm(t, 1, 4, withWorkers)
	leader := c.leader(0)
	term, other := leader.Term(), c.others(leader.self)[0]
	c.sim.Cut(leader.self, other)
	c.sim.Node(other).Crash()
	c.sim.Node(other).Start()
	c.sim.Run(3 * voteLifetime)
	c.sim.Heal()
	if c.settle(2*time.Second, c.founders...); c.leader(0).Term() != term {
		t.Errorf("the term went from %d to %d", term, c.leader(0).Term())
	}
}

// Here faults last long enough for starts without a silent replica.
func TestChaosOnEvenLanes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	eachSeed(t, *chaosSeeds/6, func(t *testing.T, seed uint64) {
		t.Parallel()
		runFaultsOn(t, seed, []int{4, 4, 6}[seed%3], slices.Repeat([]time.Duration{1500 * ms}, 30), true)
	})
}

// The lane may have five voters, and a commit may lie only with the leader and two stale ones.
func TestNoLeaderIsDeposedWhileTheVotersChange(t *testing.T) {
	t.Parallel()
	c, running := change{from: 4, to: []int{1, 2, 3, 4, 5}}.begin(t, 1)
	leader := c.leader(0).self
	for len(c.host(leader, 0).members.GetVoters()) < 5 {
		c.advance(running)
	}
	c.cutPower()
	c.start(slices.Concat(c.others(leader), among(node(5)), c.witnesses)...)
	if c.sim.Run(10 * time.Second); c.leader(0) != nil || !strings.Contains(c.host(c.others(leader)[0], 0).Stuck(), "reprise cluster lost") {
		t.Errorf("it says %q", c.host(c.others(leader)[0], 0).Stuck())
	}
}

// One more replica lets one more disk be stale. Here those disks, a founder that was cut off and the workers all know only the even lane.
func TestAnEvenLaneThatHasGrownByOneIsNotForkedByItsFounders(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{4, 6} {
		for _, newcomerIs := range []string{"silent", "unaware of its promotion"} {
			t.Run(fmt.Sprint(replicas, ", and the newcomer is ", newcomerIs), func(t *testing.T) {
				c := warm(t, 1, replicas, withWorkers)
				leader, newcomer, workers, backups := c.leader(0).self, node(replicas+1), c.witnesses, c.backUp()
				stale, behind := c.others(leader)[:replicas/2], c.others(leader)[replicas/2:]
				c.wanted = nodes(replicas + 1)
				c.add(newcomer)
				back := slices.Concat(stale, behind, workers)
				if newcomerIs == "silent" {
					c.sim.Isolate(slices.Concat(behind, workers)...)
				} else {
					back = append(back, newcomer)
					c.host(leader, 0).PromoteOnly(func(model.NodeID) bool {
						c.sim.Isolate(slices.Concat(behind, workers, among(newcomer))...)
						return true
					})
				}
				c.await(10*time.Second, "the growth", c.hasMoved)
				c.settle(time.Second, leader)

				c.cutPower()
				c.sim.Heal()
				for _, id := range stale {
					c.sim.Node(id).Disk().Restore(backups[id])
				}
				c.wanted, c.witnesses = nil, slices.Concat(workers, nodes(replicas+1))
				c.start(back...)
				c.sim.Run(10 * time.Second)
				c.check()
				c.start(leader, newcomer)
				c.settle(5*time.Second, nodes(replicas+1)...)
			})
		}
	}
}
