package sim

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A fork needs a broken rule and much bad luck. So the rules themselves are checked, on
// every message between replicas and across their restarts. journal/invariants.md says why each must hold.

type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

type nodeInTerm struct {
	node model.NodeID
	term uint64
}

type nodeRun struct {
	node model.NodeID
	run  uint64
}

// consensus is what the replicas of one lane have said.
type consensus struct {
	*world
	lane model.LaneID
	// terms has that of each committed entry, by index less 1, and changes the indices of those that name members.
	terms, changes []uint64
	claimed        map[uint64]uint64 // by index, the term of an entry that some replica has called committed
	stood          map[nodeInTerm]position
	leaders        map[uint64]nodeRun
	// committed has the furthest commit that was known in each term, and knew that of each replica.
	committed map[uint64]position
	knew      map[model.NodeID]knowledge
	// saved has the furthest entry that each voter has told other lanes of.
	saved map[roll]map[model.NodeID]uint64
}

type knowledge struct {
	committed position
	inTerm    uint64
}

func (j *journal) consensusOf(lane model.LaneID) *consensus {
	if j.consensus[lane] == nil {
		j.consensus[lane] = &consensus{
			world: j.world, lane: lane, claimed: map[uint64]uint64{}, stood: map[nodeInTerm]position{},
			leaders: map[uint64]nodeRun{}, committed: map[uint64]position{}, knew: map[model.NodeID]knowledge{},
			saved: map[roll]map[model.NodeID]uint64{},
		}
	}
	return j.consensus[lane]
}

func (j *journal) checkConsensus(from, to actor.Addr, msg any) {
	m, _ := msg.(*meshpb.ReplicaMessage)
	lane, ok := from.Port.Lane()
	if m.GetFromRun() == 0 || !ok {
		return
	}
	c, r := j.consensusOf(lane), m.GetRaft()
	committed := position{m.CommittedTerm, m.CommittedIndex}
	switch kind := raftpb.MessageType(r.GetType()); {
	case kind == raftpb.MsgPreVote:
		c.checkCampaign(from.Node, position{r.LogTerm, r.Index}, committed)
	case kind == raftpb.MsgVote:
		c.stood[nodeInTerm{from.Node, r.Term}] = position{r.LogTerm, r.Index}
		c.checkCampaign(from.Node, position{r.LogTerm, r.Index}, committed)
	case kind == raftpb.MsgVoteResp && !r.Reject:
		c.checkVote(from.Node, nodeInTerm{to.Node, r.Term})
	case kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp:
		c.checkLeader(nodeRun{from.Node, m.FromRun}, r.Term)
	}
	if m.Proven && committed.term != 0 {
		c.checkCommit(from.Node, m.Term, committed)
	}
}

func (c *consensus) noteEntry(e wal.Entry) {
	if c.terms = append(c.terms, e.Term); e.Members != nil {
		c.changes = append(c.changes, e.Index)
	}
}

// checkCampaign demands that a candidate counts by voters that are at most one change behind its log.
func (c *consensus) checkCampaign(node model.NodeID, last, applied position) {
	shared := min(last.index, uint64(len(c.terms)))
	for shared > 0 && c.terms[shared-1] != last.term {
		shared--
	}
	ahead := slices.DeleteFunc(slices.Clone(c.changes), func(index uint64) bool { return index <= applied.index || index > shared })
	if len(ahead) > 1 {
		c.violated(Saved, "%s stands in lane %d by the voters of entry %d, though its log changes them at %v", node, c.lane, applied.index, ahead)
	}
}

// checkVote demands that a voter remembers, whatever has become of its disk, all that it knew to be committed in an earlier term.
func (c *consensus) checkVote(voter model.NodeID, candidate nodeInTerm) {
	if knew, last := c.knew[voter], c.stood[candidate]; knew.inTerm < candidate.term && last.before(knew.committed) {
		c.violated(Saved, "%s votes in lane %d for a log that ends at %v, though it knew %v to be committed", voter, c.lane, last, knew.committed)
	}
}

// checkLeader demands that a term has one leader, and only one run of it.
func (c *consensus) checkLeader(leader nodeRun, term uint64) {
	if known, ok := c.leaders[term]; !ok {
		c.leaders[term] = leader
		for _, earlier := range slices.Sorted(maps.Keys(c.committed)) {
			c.checkComplete(term, earlier)
		}
	} else if known != leader {
		c.violated(Saved, "term %d of lane %d is led by %s, and again by %s", term, c.lane, known.node, leader.node)
	}
}

// checkCommit demands that replicas agree on a commit, and that it outlives its term.
func (c *consensus) checkCommit(node model.NodeID, term uint64, at position) {
	if c.knew[node].committed.before(at) {
		c.knew[node] = knowledge{at, term}
	}
	c.checkFinal(node, term, at)
}

func (c *consensus) checkFinal(node model.NodeID, term uint64, at position) {
	if other, ok := c.claimed[at.index]; ok && other != at.term {
		c.violated(Saved, "%s has committed entry %d of lane %d in term %d, and another replica in term %d", node, at.index, c.lane, at.term, other)
	}
	if c.claimed[at.index] = at.term; c.committed[term].before(at) {
		c.committed[term] = at
		for _, later := range slices.Sorted(maps.Keys(c.leaders)) {
			c.checkComplete(later, term)
		}
	}
}

// checkComplete demands that a leader stood with all that is committed in an earlier term. A sole voter asks for no votes.
func (c *consensus) checkComplete(term, earlier uint64) {
	leader := c.leaders[term].node
	if last, ok := c.stood[nodeInTerm{leader, term}]; ok && earlier < term && last.before(c.committed[earlier]) {
		c.violated(Saved, "%s won term %d of lane %d with a log that ends at %v, without the commit of %v", leader, term, c.lane, last, c.committed[earlier])
	}
}
