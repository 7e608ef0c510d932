package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// SetMembers names the replicas that the lane should have. Call it on every replica: whichever leads
// adds the missing ones as learners, promotes each once it has caught up, and only then removes others.
func (g *Group) SetMembers(wanted []model.NodeID) { g.wanted = slices.Sorted(slices.Values(wanted)) }

// PromoteOnly gives a leader one more test of a learner that has caught up.
func (g *Group) PromoteOnly(ready func(model.NodeID) bool) { g.promotable = ready }

// Members returns the voters and learners as of the applied index, in order. A leader
// also lists a replica that it has removed, until the others can restart without that one.
func (g *Group) Members() []model.NodeID {
	all := slices.Concat(convert(g.members.GetVoters(), nodeID), convert(g.members.GetLearners(), nodeID), g.leavers())
	slices.Sort(all)
	return all
}

// leavers returns the replicas that a leader has removed, but that the others would wait for after a power cut.
func (g *Group) leavers() []model.NodeID {
	if g.role != raft.StateLeader {
		return nil
	}
	former := convert(slices.Concat(g.members.GetFormerVoters(), g.lead.formerVoters), nodeID)
	return slices.DeleteFunc(former, func(node model.NodeID) bool { return isMember(g.members, node) })
}

func nodeID(node uint32) model.NodeID { return model.NodeID(node) }

func (g *Group) membersAt(index uint64) *journalpb.Members {
	// The writer may have just compacted past index, and the founders must not stand in for what it dropped.
	for {
		first := g.config.Log.First(g.config.Lane)
		members := g.config.Log.Members(g.config.Lane, max(index, first-1))
		if members != nil {
			return members
		}
		if first == g.config.Log.First(g.config.Lane) {
			founders := convert(g.config.Founders, func(node model.NodeID) uint32 { return uint32(node) })
			slices.Sort(founders)
			return &journalpb.Members{Voters: founders}
		}
	}
}

func isVoter(m *journalpb.Members, node model.NodeID) bool {
	return slices.Contains(m.GetVoters(), uint32(node))
}

func isMember(m *journalpb.Members, node model.NodeID) bool {
	return isVoter(m, node) || slices.Contains(m.GetLearners(), uint32(node))
}

func without(m *journalpb.Members, node model.NodeID) *journalpb.Members {
	gone := []uint32{uint32(node)}
	return &journalpb.Members{Voters: except(m.GetVoters(), gone), Learners: except(m.GetLearners(), gone)}
}

// except returns the nodes that are not among the others.
func except(nodes, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return slices.Contains(others, node) })
}

func withLearner(m *journalpb.Members, node model.NodeID) *journalpb.Members {
	m = without(m, node)
	m.Learners = append(m.Learners, uint32(node))
	slices.Sort(m.Learners)
	return m
}

func withVoter(m *journalpb.Members, node model.NodeID) *journalpb.Members {
	m = without(m, node)
	m.Voters = append(m.Voters, uint32(node))
	slices.Sort(m.Voters)
	return m
}

func (g *Group) reconfigure(change raftpb.ConfChangeType, id uint64) {
	g.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(id)})
}

// adopt gives Raft new members.
func (g *Group) adopt(members *journalpb.Members) {
	g.leaveSwap()
	voters, learners := members.GetVoters(), members.GetLearners()
	if swapping(members) {
		voters, learners = members.FormerVoters, slices.Concat(learners, except(voters, members.FormerVoters))
	}
	for _, voter := range voters {
		g.reconfigure(raftpb.ConfChangeAddNode, uint64(voter))
	}
	for _, learner := range learners {
		g.reconfigure(raftpb.ConfChangeAddLearnerNode, uint64(learner))
	}
	var gone []uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, _ tracker.Progress) {
		if !isMember(members, model.NodeID(id)) {
			gone = append(gone, id)
		}
	})
	for _, id := range gone {
		g.reconfigure(raftpb.ConfChangeRemoveNode, id)
	}
	if swapping(members) {
		g.enterSwap(members)
	}
	former := g.members.GetFormerVoters()
	g.members = members
	if g.observe(); g.role == raft.StateLeader {
		g.lead.formerVoters = former
	}
}

// learnRemoval takes the commit index of a peer that denies a pre-vote, if this replica's log has removed that peer by then.
// A leader that crashed may have saved neither that commit nor its last entries. The peer has both, so it would neither vote nor stand.
func (g *Group) learnRemoval(node model.NodeID, committed position) {
	if g.role != raft.StatePreCandidate || committed.index <= g.commit || committed.index > g.last.index {
		return
	}
	if g.durable(g.last.index) == g.last && g.durable(committed.index) == committed && !isVoter(g.membersAt(committed.index), node) {
		g.learnCommit(committed.index)
	}
}

// learnCommit gives Raft a commit index that no leader has sent.
func (g *Group) learnCommit(index uint64) {
	g.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.None), To: new(uint64(g.self)),
		Term: new(g.term), Commit: new(index), Context: ownCommit,
	})
}

// Majorities overlap only if a candidate counts by voters that are at most one change behind the end of its log. A leader's
// appends see to that, as they carry its commit index. A copy from a peer carries none, so the log itself must tell:
// each change in it shows that the one before is committed.

// learnEarlierChanges takes that commit index from the log.
func (g *Group) learnEarlierChanges() {
	if g.leader == 0 && g.loggedCommit() > g.commit {
		g.learnCommit(g.loggedCommit())
	}
}

// knowsEarlierChanges reports whether every change of members in the log but the last is known to be committed.
func (g *Group) knowsEarlierChanges() bool {
	isChange := func(e wal.Entry) bool { return e.Members != nil }
	unsaved := slices.ContainsFunc(g.writes.queue, func(w pendingWrite) bool { return slices.ContainsFunc(w.write.Entries, isChange) })
	return !unsaved && g.loggedCommit() <= g.commit
}

func (g *Group) loggedCommit() uint64 { return g.config.Log.State(g.config.Lane).Commit }

// phantom is a replica that only this one's Raft knows of. Nothing is ever sent to it.
const phantom = 1 << 40

// forgetProgress makes a leader find out afresh what a restarted peer holds. Raft never lowers its record of that,
// so the peer is removed and added again, in this leader's memory only. A voter that never answers takes
// its place meanwhile, so that no step in between lets a smaller majority commit.
func (g *Group) forgetProgress(node model.NodeID) {
	if g.role != raft.StateLeader || !isMember(g.members, node) {
		return
	}
	if swapping(g.members) { // Raft takes no such change then, and a new term forgets as well.
		g.Resign()
		return
	}
	add := raftpb.ConfChangeAddLearnerNode
	if isVoter(g.members, node) {
		add = raftpb.ConfChangeAddNode
	}
	g.reconfigure(raftpb.ConfChangeAddNode, phantom)
	g.reconfigure(raftpb.ConfChangeRemoveNode, uint64(node))
	g.reconfigure(add, uint64(node))
	g.reconfigure(raftpb.ConfChangeRemoveNode, phantom)
}

// keepingUp says which members are healthy, and have confirmed what was committed at the last heartbeat.
func (g *Group) keepingUp() map[model.NodeID]bool {
	keepingUp := map[model.NodeID]bool{}
	for _, view := range g.Peers() {
		needed := g.lead.beatCommit
		if !view.Voter { // A census knows a newcomer by the entry that made it a learner.
			needed = max(needed, g.lead.changeIndex, g.lastTermFrom)
		}
		keepingUp[view.Node] = view.Healthy && g.commit-view.Lag >= needed
	}
	return keepingUp
}

// changeMembers takes at most one step towards the wanted members, and reports whether there is none
// that this leader could take. It never removes itself: its successor does.
func (g *Group) changeMembers(keepingUp map[model.NodeID]bool) (done bool) {
	if g.lead.changeIndex > g.applied {
		return false
	}
	next := g.nextMembers(keepingUp)
	if next == nil {
		return true
	}
	change := confChange(next)
	if swapping(g.members) {
		change.Changes = nil // which is how Raft knows the end of one
	}
	if (slices.Equal(next.GetVoters(), g.members.GetVoters()) || g.mayChangeVoters()) && g.node.ProposeConfChange(change) == nil {
		g.last.index++
		g.lead.changeIndex = g.last.index
	}
	return false
}

func (g *Group) isWanted(node model.NodeID) bool {
	return (len(g.wanted) == 0 || slices.Contains(g.wanted, node)) && uint32(node) != g.members.GetLeaving()
}

func (g *Group) allWantedVote() bool {
	return !slices.ContainsFunc(g.wanted, func(node model.NodeID) bool { return !isVoter(g.members, node) })
}

// nextMembers returns the members after one more change, or nil if none is due or would leave a working majority.
func (g *Group) nextMembers(keepingUp map[model.NodeID]bool) *journalpb.Members {
	// A swap only goes forward, whatever is wanted by now.
	if swapping(g.members) {
		if nodeID(g.members.Leaving) == g.self {
			return nil
		}
		return g.firstThatWorks(keepingUp, afterSwap(g.members))
	}
	// Two entries follow a change of voters. Once the first is committed, nobody can count by the former voters.
	// A disk that holds the second knows that, so no census waits for them after a power cut.
	if len(g.members.GetFormerVoters())+len(g.lead.formerVoters) > 0 {
		return &journalpb.Members{Voters: g.members.GetVoters(), Learners: g.members.GetLearners()}
	}
	var options []*journalpb.Members
	for _, node := range g.wanted {
		if !isMember(g.members, node) {
			return withLearner(g.members, node)
		}
		if !isVoter(g.members, node) && keepingUp[node] && (g.promotable == nil || g.promotable(node)) {
			options = append(options, g.promoted(node))
		}
	}
	for _, node := range g.Members() {
		if !g.isWanted(node) && node != g.self && (g.allWantedVote() || !isVoter(g.members, node)) {
			options = append(options, without(g.members, node))
		}
	}
	return g.firstThatWorks(keepingUp, options...)
}

func (g *Group) firstThatWorks(keepingUp map[model.NodeID]bool, options ...*journalpb.Members) *journalpb.Members {
	// A lane that has no healthy majority has none to lose, and can reach new disks only with the votes of full ones.
	outOfRoom := !g.Writable() || !g.quorum(g.members, func(p *peer) bool { return keepingUp[p.node] })
	works := func(p *peer) bool {
		return keepingUp[p.node] || outOfRoom && p.full && !p.exhausted && p.proven && g.following(p)
	}
	for _, next := range options {
		if !g.quorum(next, works) {
			continue
		}
		if !slices.Equal(next.Voters, g.members.GetVoters()) {
			next.FormerVoters = g.members.GetVoters()
		}
		return next
	}
	return nil
}
