package identity

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A node that follows the journal nodes into another lineage drops its topology, and its configuration may name none of those that are left.
const addressesFile = "addresses"

// LastJournals returns the journal nodes that a folder last knew of, in any lineage. They are only a hint.
func LastJournals(files disk.FS) []*journalpb.JournalNode {
	if topology, _ := server.LoadTopology(files); topology != nil {
		return topology.Nodes
	}
	var kept journalpb.Topology
	if data, err := disk.ReadChecked(files, addressesFile); err != nil || proto.Unmarshal(data, &kept) != nil {
		return nil
	}
	return kept.Nodes
}

func keepAddresses(files disk.FS) error {
	return disk.WriteChecked(files, addressesFile, model.Marshal(&journalpb.Topology{Nodes: LastJournals(files)}))
}
