package reshape

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// A recovery may give up the removal of a node, or the revocation of a key. The archive's notices show those, and the cluster repeats them.

// keepRemoved has a topology do without the nodes that a notice does. A journal node that it lists is only marked, since lanes count on its vote.
func keepRemoved(topology, notice *journalpb.Topology) {
	p := plan{next: topology}
	for _, id := range slices.Concat(notice.Removed, notice.Unwanted) {
		switch {
		case slices.Contains(topology.Removed, id) || slices.Contains(topology.Unwanted, id):
		case p.journal(id) != nil:
			topology.Unwanted = append(topology.Unwanted, id)
		default:
			topology.Drained, topology.Removed = without(topology.Drained, id), append(topology.Removed, id)
		}
	}
}

// RevokeAll refuses every key of a node.
func RevokeAll(topology *journalpb.Topology, node uint32) {
	revokeAtLeast(topology, &journalpb.Revocation{Node: node, EndingBefore: math.MaxInt64})
}

func revokeAtLeast(topology *journalpb.Topology, wanted *journalpb.Revocation) {
	if at := slices.IndexFunc(topology.Revoked, func(r *journalpb.Revocation) bool { return r.Node == wanted.Node }); at < 0 {
		topology.Revoked = append(topology.Revoked, wanted)
	} else if topology.Revoked[at].EndingBefore < wanted.EndingBefore {
		topology.Revoked[at] = wanted
	}
}

// Heed returns the next topology, which also refuses what the latest notice of each other lineage does, or nil if it has heeded them all.
func Heed(current *journalpb.Topology, own string, notices []*journalpb.Topology) (next *journalpb.Topology) {
	for _, notice := range notices {
		same := func(h *journalpb.Heeded) bool { return h.Lineage == notice.Lineage }
		at := slices.IndexFunc(current.Heeded, same)
		if notice.Lineage == own || notice != LatestNotice(notices, notice.Lineage) || at >= 0 && current.Heeded[at].Version >= notice.Version {
			continue
		}
		if next == nil {
			next = proto.CloneOf(current)
			next.Version++
		}
		next.Heeded = append(slices.DeleteFunc(next.Heeded, same), &journalpb.Heeded{Lineage: notice.Lineage, Version: notice.Version})
		keepRemoved(next, notice)
		for _, revocation := range notice.Revoked {
			revokeAtLeast(next, revocation)
		}
	}
	return next
}

// LatestNotice returns that of a lineage, or nil.
func LatestNotice(notices []*journalpb.Topology, lineage string) (latest *journalpb.Topology) {
	for _, notice := range notices {
		if notice.Lineage == lineage && notice.Version > latest.GetVersion() {
			latest = notice
		}
	}
	return latest
}

// Dismiss returns the topology that comes next in removing the unwanted journal nodes, or nil if there is none for now. status must list the nodes.
//
// Each is drained as usual, so that no lane is left with fewer replicas. Until there is a node to take them, it loses its keys as soon as the lanes can spare it.
func Dismiss(current *journalpb.Topology, status *reprisev1.GetClusterResponse) *journalpb.Topology {
	for _, id := range current.Unwanted {
		p := &plan{next: proto.CloneOf(current), status: status, acceptsLoss: true} // An operator has given its disk up already.
		var err error
		if slices.Contains(current.Drained, id) {
			err = p.remove(name(id))
		} else {
			err = p.drain(&reprisev1.DrainNode{Node: name(id)})
		}
		if err != nil {
			// One that has just lost its keys still looks well, so none of them is counted on.
			if p.next = proto.CloneOf(current); wantedMajorities(current, id) && len(MayStop(status, logbook.NodeIDs(current.Unwanted)...)) == 0 {
				RevokeAll(p.next, id)
			}
		}
		if !proto.Equal(p.next, current) {
			p.next.Version++
			return p.next
		}
	}
	return nil
}

// wantedMajorities reports whether each of a node's lanes has a majority with no unwanted node in it.
func wantedMajorities(topology *journalpb.Topology, node uint32) bool {
	return !slices.ContainsFunc(topology.Lanes, func(lane *journalpb.LaneConfig) bool {
		unwanted := count(func(id uint32) bool { return slices.Contains(topology.Unwanted, id) }, lane.Replicas...)
		return slices.Contains(lane.Replicas, node) && 2*unwanted >= len(lane.Replicas)
	})
}

// UnwantedProblems names the journal nodes that are yet to be removed again.
func UnwantedProblems(topology *journalpb.Topology) (problems []string) {
	for _, id := range topology.Unwanted {
		problems = append(problems, name(id)+" was removed before the recovery, which gave that up; if no other journal node can take its lanes, use `reprise cluster replace`")
	}
	return problems
}
