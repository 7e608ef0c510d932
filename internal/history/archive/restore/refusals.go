package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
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

// keepRefusing has a topology refuse what a later one did.
func keepRefusing(topology, refusals *journalpb.Topology) {
	if refusals.GetVersion() <= topology.Version {
		return
	}
	topology.Revoked = refusals.Revoked
	reshape.KeepRemoved(topology, refusals)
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
		if s.answers[node.Id] == nil && slices.Contains(slices.Concat(refusals.Removed, refusals.Unwanted), node.Id) {
			reshape.RevokeAll(topology, node.Id)
		}
	}
}

// inheritRefusals has a restored topology refuse what the archived one did. An unwanted node counts as removed, since its keys may be revoked.
func inheritRefusals(topology, previous *journalpb.Topology) error {
	topology.Removed, topology.Revoked = slices.Concat(previous.Removed, previous.Unwanted), previous.Revoked
	for _, node := range topology.Nodes {
		if slices.Contains(topology.Removed, node.Id) {
			return fmt.Errorf("%s was removed from the archived cluster, and these credentials may be the same; "+
				"name the new journal nodes otherwise, or make new credentials with `reprise init`", model.NodeID(node.Id))
		}
	}
	return nil
}
