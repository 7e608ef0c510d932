package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// If a replica and its successor simply both voted, an odd lane would for a moment need one vote more, and could not do without their zone.
// So they swap by Raft's joint consensus: a decision needs a majority of the voters before, and one of the voters after.
//
// The members of a swap list both as voters. Any majority of that list is such a pair of majorities, so whatever counts by it is only stricter.
// What must meet every quorum cannot count so: a census also covers the former voters, and no absence opens.

// AllowSwaps says whether every replica knows of swaps.
func (g *Group) AllowSwaps(allowed bool) { g.maySwap = allowed }

func swapping(m *journalpb.Members) bool { return m.GetLeaving() != 0 }

// afterSwap returns the members that a swap leads to.
func afterSwap(m *journalpb.Members) *journalpb.Members { return without(m, nodeID(m.GetLeaving())) }

// smallestQuorum is the fewest voters that can decide.
func smallestQuorum(m *journalpb.Members) int {
	if swapping(m) {
		return majority(afterSwap(m))
	}
	return majority(m)
}

// promoted returns the members once a learner votes. That begins a swap if it takes the place of one voter of an odd lane.
func (g *Group) promoted(learner model.NodeID) *journalpb.Members {
	next, voters := withVoter(g.members, learner), g.members.GetVoters()
	unwanted := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return g.isWanted(nodeID(voter)) })
	if g.maySwap && len(voters) > 1 && len(voters)%2 == 1 && len(unwanted) == 1 && len(g.wanted) == len(voters) {
		next.FormerVoters, next.Leaving = voters, unwanted[0]
	}
	return next
}

// enterSwap takes Raft from the former voters to both sets in one step, so that no other quorum can commit between.
func (g *Group) enterSwap(m *journalpb.Members) {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, voter := range m.GetVoters() {
		kind := raftpb.ConfChangeAddNode
		if voter == m.GetLeaving() {
			kind = raftpb.ConfChangeRemoveNode
		}
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(voter))})
	}
	g.node.ApplyConfChange(change)
}

// leaveSwap asks Raft whether it is in one, since it takes a snapshot's members before the replica does.
func (g *Group) leaveSwap() {
	if len(g.node.Status().Config.Voters[1]) > 0 {
		g.node.ApplyConfChange(new(raftpb.ConfChangeV2))
	}
}
