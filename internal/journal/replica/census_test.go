package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// play is a cluster whose links a test opens one step at a time. Workers reach every node, and nothing takes a detour.
type play struct {
	*cluster
	backups map[model.NodeID]*disk.Mem
	befall  func(*simnet.Node, *disk.Mem)

	groups    [][]model.NodeID // each can talk among itself
	candidate model.NodeID     // the only one that can stand
	late      model.NodeID     // whose request for a vote is kept in held
	held      *meshpb.RaftMessage
}

// eachPlay runs a story with disks that are kept, wiped and rolled back. Its first node is the leader.
func eachPlay(t *testing.T, replicas int, story func(p *play, nodes []model.NodeID)) {
	t.Parallel()
	for fate, befall := range keptOrLost {
		t.Run(fate, func(t *testing.T) {
			eachSeed(t, 6, func(t *testing.T, seed uint64) {
				c := warm(t, seed, replicas, withWorkers)
				leader := c.leader(0).self
				story(&play{cluster: c, backups: c.backUp(), befall: befall}, append([]model.NodeID{leader}, c.others(leader)...))
			})
		})
	}
}

func (p *play) passes(from, to actor.Addr, msg any) bool {
	switch kind := raftpb.MessageType(raftOf(msg).GetType()); {
	case from.Node == to.Node || from.Node.Role() == model.Worker || to.Node.Role() == model.Worker:
		return true
	case direct(msg).GetDetour() != nil, kind == raftpb.MsgPreVote && from.Node != p.candidate:
		return false
	case kind == raftpb.MsgVote && to.Node == p.late:
		p.held = proto.CloneOf(raftOf(msg))
		return false
	}
	return slices.ContainsFunc(p.groups, func(group []model.NodeID) bool {
		return slices.Contains(group, from.Node) && slices.Contains(group, to.Node)
	})
}

func (p *play) link(groups ...[]model.NodeID) { p.groups, p.sim.Filter = groups, p.passes }

func among(nodes ...model.NodeID) []model.NodeID { return nodes }

func (p *play) restart(id model.NodeID) {
	p.sim.Node(id).Crash()
	p.befall(p.sim.Node(id), p.backups[id])
	p.start(id)
}

// pause stops the leader, and lets its last entries arrive.
func (p *play) pause(leader model.NodeID) {
	p.sim.Node(leader).Pause()
	p.sim.Run(15 * ms)
}

// halfElect has one voter vote for a candidate, and keeps back the request to a second.
func (p *play) halfElect(candidate, voter, late model.NodeID) {
	term := p.host(voter, 0).Term()
	p.candidate, p.late = candidate, late
	p.link(among(candidate, voter), among(candidate, late))
	p.await(3*time.Second, "a vote", func() bool { return p.host(voter, 0).Term() > term })
	p.sim.Run(20 * ms)
}

// elect gives the second voter its request, so that the candidate wins and writes to that one alone.
func (p *play) elect() {
	p.link(among(p.candidate, p.late))
	if p.deliver(p.candidate, p.late, p.held); p.host(p.candidate, 0).role != raft.StateLeader {
		p.t.Fatal("the candidate did not win")
	}
}

// contest lets the paused leader commit what it can, and then has an heir stand without it.
func (p *play) contest(leader, heir model.NodeID) {
	p.sim.Run(20 * ms)
	p.sim.Node(leader).Resume()
	p.sim.Run(500 * ms)
	p.candidate, p.late = heir, 0
	p.link(p.others(leader))
	p.judge()
}

func (p *play) judge() {
	p.sim.Run(5 * time.Second)
	for _, n := range p.sim.Nodes() {
		if n.Err() != nil {
			p.t.Errorf("%s: %.200v", n.ID(), n.Err())
		}
	}
	p.check()
}

// B forgets its vote for C, and has D's report from just before D votes too. C wins, and forgets as well.
func TestACensusDropsReportsFromBeforeARestart(t *testing.T) {
	eachPlay(t, 5, func(p *play, nodes []model.NodeID) {
		a, b, c, d, e := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		p.pause(a)
		p.backups = p.backUp()
		p.halfElect(c, b, d)
		p.link(among(b, d))
		p.restart(b)
		p.sim.Run(20 * ms)
		p.elect()
		p.restart(c)
		p.link(among(b, c), among(a, b, e))
		p.contest(a, d)
	})
}

// B forgets entries that it acknowledged, and hears that no other follower has them. The leader then commits them with C, and is lost.
func TestACensusDropsReportsFromBeforeALoss(t *testing.T) {
	eachPlay(t, 5, func(p *play, nodes []model.NodeID) {
		a, b, c, d, e := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		p.host(a, 0).UseCouriers(0)
		p.sim.Run(time.Second)
		fed := b // the others get only heartbeats
		p.groups = [][]model.NodeID{nodes}
		p.sim.Filter = func(from, to actor.Addr, msg any) bool {
			return p.passes(from, to, msg) && (from.Node != a || to.Node == fed || raftOf(msg).GetType() != int32(raftpb.MsgApp))
		}
		p.sim.Run(50 * ms)
		p.groups = [][]model.NodeID{among(a, c, d, e), among(b, c, d, e)}
		p.restart(b)
		p.sim.Run(voteLifetime + time.Second)
		before := p.committed(0)
		fed, p.groups = c, [][]model.NodeID{among(a, c), among(b, d, e)}
		p.await(time.Second, "a commit", func() bool { return p.committed(0) > before })
		p.sim.Node(a).Crash()
		p.on(b, 0, func(h *host) { h.DeclareLost(among(a)) })
		p.candidate = d
		p.judge()
	})
}

// The leaver stands before it knows that its removal is committed. So it is no voter of B's census, and yet holds B's vote.
func TestACensusHearsALeaverThatMayStand(t *testing.T) {
	eachPlay(t, 4, func(p *play, nodes []model.NodeID) {
		a, b, c, leaver := nodes[0], nodes[1], nodes[2], nodes[3]
		p.wanted = among(a, b, c)
		removed := func() bool { return len(p.logs[a].Members(0, p.hosts[a][0].commit).GetVoters()) == len(p.wanted) }
		p.sim.Filter = func(from, to actor.Addr, _ any) bool { return from.Node == to.Node || !removed() }
		p.await(time.Second, "the removal", func() bool { return !isVoter(p.host(a, 0).members, leaver) })
		p.pause(a)
		p.halfElect(leaver, b, c)
		p.link(among(b, c))
		p.restart(b)
		p.sim.Run(20 * ms)
		p.link(among(b, c), among(a, b))
		p.sim.Node(a).Resume()
		p.sim.Run(20 * ms)
		p.elect()
		p.link(among(a, b))
		p.contest(a, c)
	})
}

// B hears from the witnesses that the absence stands. It then ends, behind B's back and onto a disk that forgets.
func TestACensusDropsTestimonyFromBeforeARestart(t *testing.T) {
	eachPlay(t, 5, func(p *play, nodes []model.NodeID) {
		a, b, c, d, absent := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		p.link(among(a, b, c, d))
		p.await(settledWithin, "an absence", func() bool { return p.host(c, 0).absence.saved.GetStage() == journalpb.Absence_STAGE_SETTLED })
		p.sim.Run(50 * ms)
		p.backups = p.backUp()
		p.link(among(a, c, d))
		p.restart(b)
		p.sim.Run(200 * ms)
		p.link(among(c, absent))
		p.on(c, 0, func(h *host) { h.probe(h.peer(absent)) })
		p.await(time.Second, "its end", func() bool { return !p.host(c, 0).shunsAbsent(absent) })
		p.link(among(a, b, d))
		p.sim.Isolate(worker(1), worker(2), worker(3))
		p.restart(c)
		p.link(among(a, b, c, d))
		if p.sim.Run(voteLifetime - time.Second/2); p.host(b, 0).guard.fenced {
			p.t.Fatal("it took part without hearing a voter that may share a promise with it")
		}
		p.sim.Heal()
		p.sim.Filter = nil
		p.settle(5*time.Second, nodes...)
	})
}

// Entries are committed by five voters, but lie only with two that forget them, and with the newcomer, which has yet to hear of its promotion.
func (p *play) forgetBesideANewcomer(founders []model.NodeID) {
	a, b, c, newcomer := founders[0], founders[1], founders[2], node(5)
	var promotion uint64
	p.sim.Isolate(p.witnesses...)
	p.wanted = nodes(5)
	p.add(newcomer)
	p.host(a, 0).PromoteOnly(func(model.NodeID) bool {
		promotion = p.host(a, 0).last.index + 1
		p.link(among(a, b, newcomer))
		return true
	})
	p.await(5*time.Second, "the promotion", func() bool { return promotion > 0 })
	p.sim.Run(30 * ms)
	p.link(among(a, c))
	untold := p.sim.Rand().IntN(2) == 0 // No other voter hears of the commit either.
	p.sim.Filter = func(from, to actor.Addr, msg any) bool {
		if untold && from.Node == a && to.Node == c && p.host(a, 0).commit >= promotion {
			return false
		}
		if m := raftOf(msg); m != nil {
			m.Entries = slices.DeleteFunc(slices.Clone(m.Entries), func(e *meshpb.RaftEntry) bool { return e.Index > promotion })
		}
		return p.passes(from, to, msg)
	}
	p.await(time.Second, "a later commit", func() bool { return p.committed(0) > promotion })
	p.restart(a)
	p.restart(b)
	p.sim.Filter = nil
}

func TestACensusCountsTheLogOfANewcomerThatCannotStand(t *testing.T) {
	eachPlay(t, 4, func(p *play, founders []model.NodeID) {
		p.forgetBesideANewcomer(founders)
		p.settle(5*time.Second, p.wanted...)
	})
}
