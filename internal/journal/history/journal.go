package history

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Journal is a journal node, as its history sees it. It is safe for concurrent use.
type Journal interface {
	// Lanes lists the lanes that the node replicates now.
	Lanes() []model.LaneID
	// Await blocks until the lane's entry at index is committed and can be read,
	// and returns the highest index of which that is true.
	Await(ctx context.Context, lane model.LaneID, index uint64) (uint64, error)
	// First returns the index of the oldest entry that the node's log holds.
	First(lane model.LaneID) uint64
	// Entries returns the packed inputs of committed entries from lo up to but not
	// including hi: at least one, and no more once maxBytes is passed. An entry
	// without inputs is an empty element. The bytes never change.
	Entries(lane model.LaneID, lo, hi uint64, maxBytes int) ([][]byte, error)
	// Topology returns the latest topology that the node knows.
	Topology() *journalpb.Topology
	// Copies returns the telemetry ports of the nodes that run a shard, or none if
	// this node does not know.
	Copies(lane model.LaneID, shard int) []actor.Addr
}
