package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// strand restarts a replica that is behind, and lets it take its census but no entry.
func (p *play) strand(id model.NodeID) {
	p.sim.Node(id).Crash()
	p.sim.Run(300 * ms)
	p.sim.Filter = func(_, to actor.Addr, msg any) bool { return to.Node != id || raftOf(msg) == nil }
	p.restart(id)
	p.await(5*time.Second, "its census", func() bool { h := p.host(id, 0); return h != nil && h.guard.fenced })
}

func (p *play) moveTo(wanted ...model.NodeID) {
	p.wanted = slices.Sorted(slices.Values(wanted))
	p.await(10*time.Second, "the move", func() bool { return p.leader(0) != nil && slices.Equal(p.leader(0).Members(), p.wanted) })
}

// copyFromLeaver moves a lane from a replica to a newcomer, while a stranded one reaches only that leaver.
func (p *play) copyFromLeaver(stranded, leaver, newcomer model.NodeID, stay ...model.NodeID) {
	p.add(newcomer)
	p.sim.Run(300 * ms)
	p.strand(stranded)
	p.candidate = stranded
	reached := slices.DeleteFunc(append(among(leaver, newcomer), stay...), func(id model.NodeID) bool { return id == stranded })
	p.link(reached)
	p.moveTo(append(stay, newcomer)...)
	p.link(reached, among(stranded, leaver))
	p.await(5*time.Second, "the copy", func() bool { return p.host(stranded, 0).guard.proven })
	p.sim.Run(2 * time.Second)
	p.check()
	p.sim.Filter = nil
	p.judge()
	p.settle(5*time.Second, p.wanted...)
}

func TestAVoterThatCopiesALogCountsByItsVoters(t *testing.T) {
	eachPlay(t, 3, func(p *play, founders []model.NodeID) {
		leader, stranded, leaver := founders[0], founders[1], founders[2]
		p.copyFromLeaver(stranded, leaver, node(4), leader, stranded)
	})
}

func TestARemovedReplicaThatCopiesALogDoesNotStand(t *testing.T) {
	eachPlay(t, 3, func(p *play, founders []model.NodeID) {
		leader, removed, leaver := founders[0], founders[1], founders[2]
		p.sim.Node(removed).Crash()
		p.add(node(4))
		p.moveTo(leader, leaver, node(4))
		p.copyFromLeaver(removed, leaver, node(5), leader, node(4))
	})
}
