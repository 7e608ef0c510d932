package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/model"
)

// A commit waits only for a majority. So a leader sends entries at once to just enough
// followers, and to the others in batches, which saves them most of their syncs and wake-ups.
// The batches are also the most that a prompt follower's death or slowness adds to a commit.
const batchEvery = 4 * time.Millisecond

// slack returns how long a message may wait for company.
func (g *Group) slack(p *peer, m *raftpb.Message) time.Duration {
	switch m.GetType() {
	case raftpb.MsgApp:
		// One without entries only tells of a commit.
		if g.config.Thrifty && g.lead.established && (len(m.GetEntries()) == 0 || !g.isPrompt(p)) {
			return batchEvery
		}
	case raftpb.MsgAppResp:
		repeated := !m.GetReject() && m.GetIndex() == p.confirmed
		if p.confirmed = m.GetIndex(); repeated {
			return batchEvery
		}
	default:
	}
	return 0
}

// isPrompt reports whether a peer is one of the voters that make up this leader's quickest majority.
// They are those that have confirmed most. A batched one displaces another only by overtaking it.
func (g *Group) isPrompt(p *peer) bool {
	voters := g.members.GetVoters()
	if !slices.Contains(voters, uint32(p.node)) {
		return false
	}
	ahead := 0
	for _, voter := range voters {
		if node := model.NodeID(voter); node != g.self && node != p.node {
			if q := g.peer(node); q.match > p.match || q.match == p.match && q.prompt {
				ahead++
			}
		}
	}
	p.prompt = ahead < majority(g.members)-1
	return p.prompt
}
