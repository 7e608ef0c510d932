package restore

import (
	"context"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

// readRefusals returns the archive's notice of removed nodes and revoked keys, which may be later than any log and segment.
func (r *Recovery) readRefusals(ctx context.Context) (*journalpb.Topology, error) {
	if r.Archive == "" {
		return nil, nil //nolint:nilnil // Only an archive has notices.
	}
	kept, err := archive.Open(r.Archive)
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	posted, err := r.Board(kept).Read(ctx)
	return posted.Refusals, err
}

// keepRefusing has a topology refuse what a later one did. A journal node that it still lists stays, since lanes count on its vote.
func keepRefusing(topology, refusals *journalpb.Topology) {
	if refusals.GetVersion() <= topology.Version {
		return
	}
	topology.Revoked = refusals.Revoked
	for _, id := range refusals.Removed {
		listed := slices.ContainsFunc(topology.Nodes, func(node *journalpb.JournalNode) bool { return node.Id == id })
		if !listed && !slices.Contains(topology.Removed, id) {
			topology.Removed = append(topology.Removed, id)
		}
	}
	topology.Drained = slices.DeleteFunc(topology.Drained, func(id uint32) bool { return slices.Contains(topology.Removed, id) })
}

// revokeRemoved refuses every key of each removed journal node that a topology still lists, if every lane has a majority without it.
// It stays listed, so that it is reported as down until it is replaced. One that answers is spared, since the plan may rest on it.
func (s survey) revokeRemoved(topology, refusals *journalpb.Topology) {
	lacksMajority := func(config *journalpb.LaneConfig) bool {
		present := slices.DeleteFunc(slices.Clone(config.Replicas), func(node uint32) bool { return !undecided(s.answers[node]) })
		return len(present) < majority(config.Replicas)
	}
	if refusals.GetVersion() <= topology.Version || slices.ContainsFunc(topology.Lanes, lacksMajority) {
		return
	}
	for _, node := range topology.Nodes {
		if s.answers[node.Id] == nil && slices.Contains(refusals.Removed, node.Id) {
			others := slices.DeleteFunc(slices.Clone(topology.Revoked), func(r *journalpb.Revocation) bool { return r.Node == node.Id })
			topology.Revoked = append(others, &journalpb.Revocation{Node: node.Id, EndingBefore: math.MaxInt64})
		}
	}
}
