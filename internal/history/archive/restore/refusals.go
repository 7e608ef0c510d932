package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// readRefusals returns the archive's notices of removed nodes and revoked keys, which may be later than any log and segment.
func (r *Recovery) readRefusals(ctx context.Context) ([]*journalpb.Topology, error) {
	if r.Archive == "" {
		return nil, nil
	}
	kept, err := archive.Open(r.Archive)
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	posted, err := r.Board(kept).Read(ctx)
	return posted.Refusals, err
}

// heed returns an heir's next topology, which refuses what any lineage does, or nil if this one will do. It knows those
// notices of its parent that are no later than a version of the parent's topology.
func heed(topology *journalpb.Topology, parent string, version uint64, notices []*journalpb.Topology) *journalpb.Topology {
	topology.Heeded = slices.DeleteFunc(topology.Heeded, func(h *journalpb.Heeded) bool { return h.Lineage == parent })
	topology.Heeded = append(topology.Heeded, &journalpb.Heeded{Lineage: parent, Version: version})
	return reshape.Heed(topology, "", notices)
}

// refusing returns the archive's latest topology, with what its notices add.
func (s *source) refusing(ctx context.Context) (*journalpb.Topology, error) {
	notices, err := s.Archive().Refusals(ctx)
	return cmp.Or(heed(proto.CloneOf(s.Topology), s.At.Lineage, s.Topology.Version, notices), s.Topology), err
}

// keepRefusing has a plan's topology heed the notices.
func (s survey) keepRefusing(topology *journalpb.Topology, notices []*journalpb.Topology) *journalpb.Topology {
	if next := heed(topology, inArchive(s.lineage), s.topology.Version, notices); next != nil {
		s.revokeUnwanted(next)
		return next
	}
	return topology
}

// revokeUnwanted refuses every key of each removed journal node that a topology still lists, if every lane has a majority without it.
// It stays listed, so that it is reported as down until it is replaced. One that answers is spared, since the plan may rest on it.
func (s survey) revokeUnwanted(topology *journalpb.Topology) {
	lacksMajority := func(config *journalpb.LaneConfig) bool {
		present := slices.DeleteFunc(slices.Clone(config.Replicas), func(node uint32) bool { return !undecided(s.answers[node]) })
		return len(present) < majority(config.Replicas)
	}
	if slices.ContainsFunc(topology.Lanes, lacksMajority) {
		return
	}
	for _, node := range topology.Nodes {
		if s.answers[node.Id] == nil && slices.Contains(topology.Unwanted, node.Id) {
			reshape.RevokeAll(topology, node.Id)
		}
	}
}

// inheritRefusals has a restored topology refuse and admit what the archived one did. An unwanted node counts as removed, since its keys may be revoked.
func inheritRefusals(topology, previous *journalpb.Topology) {
	topology.Removed, topology.Revoked = slices.Concat(previous.Removed, previous.Unwanted), previous.Revoked
	topology.Joined = previous.Joined
}

// ErrRemoved marks the restore of a journal node that the new cluster would refuse.
var ErrRemoved = errors.New("was removed from the archived cluster")

// checkWanted returns an ErrRemoved if a restored topology refuses a node.
func checkWanted(topology *journalpb.Topology, node model.NodeID) error {
	if slices.Contains(topology.Removed, uint32(node)) {
		return fmt.Errorf("%s %w, and these credentials may be the same; restore the other journal nodes without it, "+
			"or make new credentials with `reprise init`, as \"Restore\" in docs/recovery.md says", node, ErrRemoved)
	}
	return nil
}

// replaceRemoved takes the removed nodes out of a restored topology. Their replicas go to the first nodes that were added, since those
// have most likely replaced them, or else to other founders. A lane that every node has already is left with fewer.
func replaceRemoved(topology *journalpb.Topology, added []*journalpb.JournalNode) {
	isRemoved := func(node *journalpb.JournalNode) bool { return slices.Contains(topology.Removed, node.Id) }
	founders, added := slices.DeleteFunc(slices.Clone(topology.Nodes), isRemoved), slices.DeleteFunc(slices.Clone(added), isRemoved)
	topology.Nodes = slices.Concat(founders, added)
	for _, config := range topology.Lanes {
		kept := slices.DeleteFunc(slices.Clone(config.Replicas), func(node uint32) bool { return slices.Contains(topology.Removed, node) })
		for _, node := range slices.Concat(added, founders) {
			if len(kept) < len(config.Replicas) && !slices.Contains(kept, node.Id) {
				kept = append(kept, node.Id)
			}
		}
		config.Replicas, config.Founders = kept, kept
	}
}
