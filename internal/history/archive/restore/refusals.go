package restore

import (
	"context"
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
