package replica

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// An absent voter that returns is shunned until the absence has ended. If other voters fail just then, only witnesses can end it, and those
// may fail too. So an absence opens only if enough would be left. Otherwise a restart beside the silent voters waits for them.

// usualWitnesses are enough for a census to do without one.
const usualWitnesses = endingWitnesses + 1

// chooseWitnesses returns the witnesses for an absence of those voters, or none if it could not always end.
// Each has a machine of its own, and if it can, a zone. Workers come first.
func (g *Group) chooseWitnesses(absent []uint32) (chosen []uint32) {
	answers := g.roll.answers
	free := slices.DeleteFunc(slices.Clone(g.roll.witnesses), func(node model.NodeID) bool {
		return answers[node] == nil || answers[node].Unsaved || g.now-g.roll.answeredAt[node] >= absentAfter || isMember(g.members, node)
	})
	apart := g.areApart(free, absent)
	inZone := map[string]int{}
	for len(free) > 0 && (len(chosen) < usualWitnesses || !g.canAlwaysEnd(chosen, absent)) {
		best := slices.MinFunc(free, func(a, b model.NodeID) int {
			return cmp.Or(inZone[answers[a].Zone]-inZone[answers[b].Zone], int(b.Role())-int(a.Role()))
		})
		chosen = append(chosen, uint32(best))
		inZone[answers[best].Zone]++
		free = slices.DeleteFunc(free, func(node model.NodeID) bool {
			return node == best || apart && answers[node].Machine == answers[best].Machine
		})
	}
	if !g.canAlwaysEnd(chosen, absent) {
		return nil
	}
	return chosen
}

// canAlwaysEnd reports whether enough of those witnesses outlast any minority of the voters, with their machines, their zones, or as many workers.
func (g *Group) canAlwaysEnd(witnesses, absent []uint32) bool {
	voters := g.members.GetVoters()
	present := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return slices.Contains(absent, voter) })
	minority := (len(voters) - 1) / 2
	failing := (len(g.roll.everRan) - 1) / 2
	if g.areApart(convert(witnesses, nodeID), absent) {
		failing = max(failing, g.countThat(witnesses, func(w *meshpb.Testimony) bool {
			return g.countThat(present, func(v *meshpb.Testimony) bool { return v == nil || v.Machine == w.Machine }) > 0
		}))
	}
	return len(witnesses)-max(min(failing, minority), g.mostInZones(witnesses, present, minority)) >= endingWitnesses
}

// mostInZones returns how many of the witnesses can fail with zones of those voters, if the zones have at most so many of the lane's voters.
func (g *Group) mostInZones(witnesses, present []uint32, limit int) int {
	most := make([]int, limit+1) // by how many voters fail
	zones := convert(present, func(voter uint32) string { return g.roll.answers[model.NodeID(voter)].GetZone() })
	for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
		inZone := func(m *meshpb.Testimony) bool { return m.GetZone() == zone }
		for n, voters := limit, g.countThat(g.members.GetVoters(), inZone); zone != "" && n >= voters; n-- {
			most[n] = max(most[n], most[n-voters]+g.countThat(witnesses, inZone))
		}
	}
	return most[limit]
}

// countThat counts the nodes whose latest answer, which may be nil, passes the test.
func (g *Group) countThat(nodes []uint32, test func(*meshpb.Testimony) bool) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return !test(g.roll.answers[model.NodeID(node)]) }))
}

// areApart reports whether witnesses that have answered can fail by machine. Otherwise all share one, which has none or all of the voters that are not absent.
func (g *Group) areApart(witnesses []model.NodeID, absent []uint32) bool {
	answers := g.roll.answers
	return slices.ContainsFunc(witnesses, func(node model.NodeID) bool {
		return answers[node].Machine != answers[witnesses[0]].Machine || g.holdsSomeVoters(answers[node].Machine, absent)
	})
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
