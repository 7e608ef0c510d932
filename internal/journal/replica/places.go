package replica

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// An absent voter that returns is shunned until the absence has ended. If other voters fail just then, only witnesses can end it, and those
// fail with their machines. So an absence opens only if enough would be left. Otherwise a restart beside the silent voters waits for them.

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

// canAlwaysEnd reports whether enough of those witnesses outlast any minority of the voters, by machine or by zone.
// Unless they are apart, they share a machine, and one is taken to fail with each voter that shares it too.
func (g *Group) canAlwaysEnd(witnesses, absent []uint32) bool {
	voters := g.members.GetVoters()
	present := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return slices.Contains(absent, voter) })
	count := func(nodes []uint32, test func(*meshpb.Testimony) bool) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return !test(g.roll.answers[model.NodeID(node)]) }))
	}
	minority := (len(voters) - 1) / 2
	failing := min(minority, count(witnesses, func(w *meshpb.Testimony) bool {
		return count(present, func(v *meshpb.Testimony) bool { return v == nil || v.Machine == w.Machine }) > 0
	}))
	if workers := slices.DeleteFunc(convert(witnesses, nodeID), isNoWorker); len(workers) >= max(int(g.roll.workers), enoughWorkers) && !g.areApart(workers, absent) {
		failing = 0 // Those are all the workers, and with only one left no job would run.
	}
	for _, voter := range present {
		zone := g.roll.answers[model.NodeID(voter)].GetZone()
		if inZone := func(m *meshpb.Testimony) bool { return m.GetZone() == zone }; zone != "" && count(voters, inZone) <= minority {
			failing = max(failing, count(witnesses, inZone))
		}
	}
	return len(witnesses)-failing >= endingWitnesses
}

func isNoWorker(node model.NodeID) bool { return node.Role() != model.Worker }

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
