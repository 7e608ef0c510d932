package replica

import (
	"math"

	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// unsaved is the end of the log that waits for the disk.
type unsaved struct {
	// snapshot, if set, is a peer's. It may replace entries that the disk holds.
	snapshot *wal.Snapshot
	entries  []wal.Entry
}

func (g *Group) unsaved() (u unsaved) {
	for _, pending := range g.writes.queue {
		if s := pending.write.Snapshot; s != nil && s.Index > g.applied && (u.snapshot == nil || s.Index > u.snapshot.Index) {
			u.snapshot = s
		}
		if entries := pending.write.Entries; len(entries) > 0 {
			kept := 0
			if from := entries[0].Index; from >= u.first() && from <= u.first()+uint64(len(u.entries)) {
				kept = int(from - u.first())
			}
			u.entries = append(u.entries[:kept], entries...)
		}
	}
	return u
}

func (u unsaved) first() uint64 {
	if len(u.entries) == 0 {
		return math.MaxUint64
	}
	return u.entries[0].Index
}

// termAt returns the term of an entry, saved or not, or 0 if the log does not hold it.
func (g *Group) termAt(index uint64, u unsaved) uint64 {
	switch s := u.snapshot; {
	case index > g.last.index || s != nil && index < s.Index:
		return 0
	case s != nil && index == s.Index:
		return s.Term
	case index < u.first():
		return g.durable(index).term
	case index-u.first() < uint64(len(u.entries)):
		return u.entries[index-u.first()].Term
	default:
		return 0
	}
}
