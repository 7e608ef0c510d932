package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// outliveTheBestLog cuts the power while only the leader has the last entries, and kills it once it has reported them.
func (p *play) outliveTheBestLog(leader model.NodeID, others []model.NodeID) {
	p.link()
	p.sim.Run(40 * ms)
	p.cutPower()
	p.candidate = 0
	p.link(p.founders)
	p.start(slices.Concat(p.founders, p.witnesses)...)
	p.await(5*time.Second, "its report", func() bool {
		return !slices.ContainsFunc(others, func(id model.NodeID) bool { h := p.host(id, 0); return h == nil || !h.guard.fenced })
	})
	if h := p.host(others[0], 0); !h.last.before(h.guard.floor.log) {
		p.t.Fatal("the leader's log is no longer than the others")
	}
	p.sim.Node(leader).Crash()
	p.sim.Filter = nil
}

func (c *cluster) awaitAdvice(id model.NodeID, advice string) {
	c.t.Helper()
	c.await(10*time.Second, advice, func() bool { return strings.Contains(c.host(id, 0).Stuck(), advice) })
}

func TestAnEvenLaneGoesOnThoughItsBestLogDiesJustAfterItsReport(t *testing.T) {
	eachPlay(t, 4, func(p *play, founders []model.NodeID) {
		p.outliveTheBestLog(founders[0], founders[1:])
		p.settle(10*time.Second, founders[1:]...)
	})
}

func TestAnOddLaneNamesTheBestLogThatDiedJustAfterItsReport(t *testing.T) {
	eachPlay(t, 3, func(p *play, founders []model.NodeID) {
		p.outliveTheBestLog(founders[0], founders[1:])
		p.awaitAdvice(founders[1], LostCommand+" "+founders[0].String())
		for _, id := range founders[1:] {
			p.on(id, 0, func(h *host) { h.DeclareLost(founders[:1]) })
		}
		p.settle(10*time.Second, founders[1:]...)
	})
}

// The newcomer has the only copy of committed entries, so no later census may do without it.
func TestALaneWaitsForANewcomerThatDiesJustAfterItsReport(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		p := &play{cluster: warm(t, seed, 4, withWorkers), befall: keptOrLost["rolled back"]}
		p.backups = p.backUp()
		leader := p.leader(0).self
		p.forgetBesideANewcomer(append(among(leader), p.others(leader)...))
		p.await(time.Second, "its report", func() bool { h := p.host(leader, 0); return h != nil && h.guard.fenced })
		p.sim.Node(node(5)).Crash()
		for _, id := range p.founders {
			if last := p.host(id, 0).last.index; last >= p.committed(0) {
				t.Fatalf("%s has entry %d, so the lane need not wait", id, last)
			}
		}
		p.sim.Run(10 * time.Second)
		p.awaitAdvice(leader, "waiting to hear from journal-5")
		p.start(node(5))
		p.settle(10*time.Second, p.wanted...)
	})
}
