package wal

import "github.com/reprise-grid/reprise/internal/core/model"

// rationParts divides the reserve. The control lane's ration is one part, and the data lanes share another.
const rationParts = 16

// Ration is what a lane's new checkpoints may take of the reserve, since a log is compacted only behind one.
// It is renewed only when the lane has been compacted, so an outage of the archive costs one, however long it lasts.
type Ration struct {
	used  int64
	first uint64
}

// Allows reports whether that many more bytes fit in the ration of one among so many lanes.
func (r *Ration) Allows(log *Log, lane model.LaneID, lanes int, bytes int64) bool {
	if first := log.First(lane); first > r.first {
		*r = Ration{first: first}
	}
	limit := log.options.ReserveBytes / rationParts
	if lane != model.ControlLane {
		limit /= int64(max(1, lanes-1))
	}
	return log.AboveReserve() || !log.Exhausted() && (log.archived.Load() || r.used+bytes <= limit)
}

// Use counts bytes that have been written, if they came out of the reserve.
func (r *Ration) Use(log *Log, bytes int64) {
	if !log.AboveReserve() {
		r.used += bytes
	}
}

// SetArchived says whether the archive has caught up with the log. A checkpoint then frees the log before it, and so needs no ration.
func (l *Log) SetArchived(archived bool) { l.archived.Store(archived) }
