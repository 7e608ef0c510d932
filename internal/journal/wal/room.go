package wal

import (
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A log is compacted only behind a checkpoint, so a disk that fills without room for one stays full. Jobs may have
// kept all that they were sent since the last. So as much again stays free, less what the reserve has room for anyway.

// mostKeptReserves bounds that. A larger disk asks for its checkpoint long before.
const mostKeptReserves = 16

type room struct {
	// free is as of the last look at the disk, and 0 if that failed.
	free, unsaved atomic.Int64
	failing       atomic.Bool
}

// BytesFrom returns about the size of a lane's entries from an index on. It may miss those that were there before Open.
func (l *Log) BytesFrom(id model.LaneID, index uint64) int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	lane := l.peek(id)
	before, _ := lane.before.at(max(index, lane.base+1))
	return int64(lane.appended - before)
}

// SetUnsaved takes the bytes of all lanes' entries that no lasting checkpoint stands for, if one would let them go.
func (l *Log) SetUnsaved(bytes int64) { l.room.unsaved.Store(bytes) }

func (l *Log) checkpointBytes() int64 { return max(0, l.room.unsaved.Load()-l.options.ReserveBytes/2) }

// Pressed reports whether a checkpoint should be taken now, while the disk has room for it.
func (l *Log) Pressed() bool {
	return l.checkpointBytes() > 0 && l.AboveReserve() && l.room.free.Load() < l.options.ReserveBytes+2*l.checkpointBytes()
}

// AboveReserve reports whether the disk takes writes and has more than the reserve free, so that checkpoints need no Ration.
func (l *Log) AboveReserve() bool {
	return !l.room.failing.Load() && l.room.free.Load() >= l.options.ReserveBytes
}

// MayClearWay reports whether a checkpoint would free the log, and what it waits for may still use the reserve. Half is kept for the checkpoint itself.
func (l *Log) MayClearWay() bool {
	return l.archived.Load() && !l.room.failing.Load() && l.room.free.Load() >= l.options.ReserveBytes/2
}

func (l *Log) hasRoom() bool {
	free, err := l.fs.Free()
	reserve := l.options.ReserveBytes
	if l.exhausted.Store(err == nil && free < reserve/4); err != nil {
		free = 0
	}
	l.room.free.Store(free)
	return free-min(l.checkpointBytes(), mostKeptReserves*reserve) >= reserve
}
