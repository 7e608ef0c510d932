package replica

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A machine that is restored from an image takes all its nodes back together. If a replica and two
// witnesses of an absence were among them, that one fault could hide the absence's end, and so what was committed since.

// chooseWitnesses returns the witnesses for an absence of those voters. Each has a machine of its own, and if it can, a zone. Workers come first.
func (g *Group) chooseWitnesses(absent []uint32) (chosen []uint32) {
	answers := g.roll.answers
	free := slices.DeleteFunc(slices.Clone(g.roll.witnesses), func(node model.NodeID) bool {
		return answers[node] == nil || answers[node].Unsaved || g.now-g.roll.answeredAt[node] >= absentAfter || isMember(g.members, node)
	})
	apart := slices.ContainsFunc(free, func(node model.NodeID) bool {
		return answers[node].Machine != answers[free[0]].Machine || g.holdsSomeVoters(answers[node].Machine, absent)
	})
	inZone := map[string]int{}
	for len(free) > 0 && len(chosen) < mostWitnesses {
		best := slices.MinFunc(free, func(a, b model.NodeID) int {
			return cmp.Or(inZone[answers[a].Zone]-inZone[answers[b].Zone], int(b.Role())-int(a.Role()))
		})
		chosen = append(chosen, uint32(best))
		inZone[answers[best].Zone]++
		free = slices.DeleteFunc(free, func(node model.NodeID) bool {
			return node == best || apart && answers[node].Machine == answers[best].Machine
		})
	}
	return chosen
}

// holdsSomeVoters reports whether a machine has some of the voters that are not absent, but not all. With none or all, its witnesses add no risk.
func (g *Group) holdsSomeVoters(machine uint64, absent []uint32) bool {
	var here, elsewhere bool
	for _, voter := range g.members.GetVoters() {
		if m := g.roll.answers[model.NodeID(voter)]; m != nil && !slices.Contains(absent, voter) {
			here, elsewhere = here || m.Machine == machine, elsewhere || m.Machine != machine
		}
	}
	return here && elsewhere
}
