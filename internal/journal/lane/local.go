package lane

import (
	"github.com/reprise-grid/reprise/internal/core/model"
)

// These messages pass between a lane and other actors of its own node.

// ReadBarrier asks the control lane for an index that covers every entry
// committed before now. Without a majority, it is never answered.
type ReadBarrier struct{ Token uint64 }

// BarrierPassed answers a ReadBarrier.
type BarrierPassed struct{ Token, Index uint64 }

// Leadership tells the grid host who leads the control lane; 0 if nobody does.
type Leadership struct {
	Leader model.NodeID
	// Unvouched says that the replica's history may be one that a recovery has given up.
	Unvouched bool
}

// TellLeadership asks the control lane for a Leadership, for a grid host that starts after it.
type TellLeadership struct{}

// Describe asks a replica for a reprisev1.LocalReplica.
type Describe struct{}

// Spoiled names a node that has stored a checkpoint which cannot be used.
type Spoiled struct{ By model.NodeID }

// Compact lets a lane drop its entries through Index. State is the saved ledger at that index.
type Compact struct {
	Index uint64
	State []byte
}
