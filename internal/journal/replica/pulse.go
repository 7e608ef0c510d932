package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Every message of a leader says when its next is due. In a busy lane the entries keep that promise, so a
// follower soon notices their end. Only a follower that has had none for a while gets a pulse, which needs no answer.

// pulseEvery is a little longer than an epoch, each of which has an entry.
const pulseEvery = 12 * time.Millisecond

// nextWord returns how soon a leader will send a peer something more, or 0 on any other replica.
func (g *Group) nextWord() time.Duration {
	switch {
	case g.role != raft.StateLeader:
		return 0
	case g.lead.pulsing:
		return pulseEvery
	default:
		return max(g.lead.beatAt-g.now, 1)
	}
}

func (g *Group) pulse() {
	for _, p := range g.peers {
		if g.lead.pulsing && isMember(g.members, p.node) && g.reached(p.spokenAt+pulseEvery) {
			if g.sendNews(p); p.spokenAt < g.now {
				g.send(p, new(meshpb.ReplicaMessage))
			}
			g.wakeBy(g.now + pulseEvery)
		}
	}
}

// withholds keeps back an append that only brings news of a commit, since no route waits for a data
// lane's follower to learn of one. The next entry usually makes it needless, and its answer too.
func (g *Group) withholds(p *peer, m *raftpb.Message) bool {
	if m.GetType() == raftpb.MsgHeartbeat {
		g.sendNews(p)
	}
	if m.GetType() != raftpb.MsgApp {
		return false
	}
	if p.news = nil; len(m.GetEntries()) == 0 && m.GetCommit() > p.toldCommit && (g.lead.pulsing || g.lead.resting) && g.config.Lane != model.ControlLane {
		p.news = m
	}
	p.toldCommit = m.GetCommit()
	return p.news != nil
}

func (g *Group) sendNews(p *peer) {
	if p.news != nil {
		g.sendRaft(p.news)
		g.sendHeld()
	}
}
