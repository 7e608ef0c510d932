package wal

import (
	"iter"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// rangeBytes of the log are read at once.
const rangeBytes = 4 << 20

// Range yields a lane's entries from lo up to hi. An error is the last that it yields.
func (l *Log) Range(id model.LaneID, lo, hi uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for next := lo; next < hi; {
			entries, err := l.Entries(id, next, hi, rangeBytes)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range entries {
				if next = entry.Index + 1; !yield(entry, nil) {
					return
				}
			}
		}
	}
}
