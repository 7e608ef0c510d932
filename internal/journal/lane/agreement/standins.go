package agreement

import (
	"encoding/binary"
	"math"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These stand in a report where a cell would, so that copies agree on more than their records.
const (
	// SentCell's digest begins with the sum of the marks of the epoch's crossings.
	SentCell model.CellID = math.MaxUint64 - iota
	// StateCell's digest is that of the shard's checkpoint.
	StateCell
)

// IsCell reports whether a digest is that of a real cell's records, or the grid's.
func IsCell(id model.CellID) bool { return id < StateCell }

// StateOf returns what a report's digest of StateCell says about a shard.
func StateOf(shard int, d model.CellDigest) *journalpb.StateDigest {
	return &journalpb.StateDigest{Shard: uint32(shard), Epoch: uint64(d.Epoch), Digest: binary.BigEndian.Uint64(d.Digest[:]), Whole: true}
}
