package wal

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// MaxEntryBytes is the most data that one entry can hold.
const MaxEntryBytes = 48 << 20

// DefaultReserveBytes is the free space below which a log stops being Writable. Below a quarter of it, the log is Exhausted.
const DefaultReserveBytes = 256 << 20

// Why a read can fail.
var (
	ErrCompacted   = errors.New("the entry has been compacted away")
	ErrUnavailable = errors.New("the entry is past the end of this node's log")
	ErrDamaged     = errors.New("the entry is damaged on this node's disk; retry once a peer has repaired it")
)

// Options sizes a log. A zero field takes its default.
type Options struct {
	// SegmentBytes is the size at which a segment is left, and so about the most that Open reads: 64 MiB.
	SegmentBytes int
	// CacheBytes bounds the newest entries kept in memory, over all lanes: 32 MiB. Earlier ones are usually in the system's cache.
	CacheBytes int
	// ReserveBytes is the free space below which the log stops being Writable: DefaultReserveBytes.
	// Writes go on into the reserve, so that lanes can still elect, seal and compact.
	ReserveBytes int64
}

func (o Options) withDefaults() Options {
	return Options{
		SegmentBytes: min(cmp.Or(o.SegmentBytes, 64<<20), 1<<30), // offsets have 32 bits
		CacheBytes:   cmp.Or(o.CacheBytes, 32<<20),
		ReserveBytes: cmp.Or(o.ReserveBytes, DefaultReserveBytes),
	}
}

// Entry is one entry of a lane. What it points to is shared, and must not be changed.
type Entry struct {
	Index, Term uint64
	// Data is nil in Raft's own entries.
	Data []byte
	// Members is set if the entry changes the lane's replicas to these.
	Members *journalpb.Members
}

// State is what a replica must remember besides its entries.
type State struct {
	Term, Vote uint64
	// Commit is an index known to be committed. It may trail the true one.
	Commit uint64
	// Damaged is set by Open when it finds that confirmed writes are lost, and stays until a Write clears it.
	Damaged bool
	// Founded marks a disk that was here before the lane's first entry, so that its being empty is no sign of a loss.
	Founded bool
	// Absence and Latecomers are as in journalpb.LaneVote, and are never changed in place.
	Absence    *journalpb.Absence
	Latecomers *journalpb.Members
}

// Snapshot stands for a lane's entries through Index.
type Snapshot struct {
	Index, Term uint64
	Members     *journalpb.Members
	Data        []byte
}

// Log is a node's log. Its methods are safe for concurrent use.
type Log struct {
	fs           disk.FS
	options      Options
	writable     atomic.Bool
	exhausted    atomic.Bool
	archived     atomic.Bool
	room         room
	indexes      *lru.Cache[uint64, *journalpb.SegmentIndex] // of segments that have been left
	patchIndexes *lru.Cache[patchFile, *journalpb.SegmentIndex]

	// mu is never held across disk access. Only the writer changes the fields that it
	// guards (but for lane.unreadable), so the writer reads them without it.
	mu      sync.RWMutex
	lanes   map[model.LaneID]*lane
	laneIDs []model.LaneID // sorted
	patches []patchFile
	segment uint64                  // the newest segment that counts
	slots   *journalpb.SegmentIndex // its index

	file         disk.File // that segment, or nil if the next write must start another
	size, synced int
	nextSegment  uint64
	buffer       []byte
	spare        spare
}

// peek returns a lane for reading, empty if the log has never seen it.
func (l *Log) peek(id model.LaneID) *lane {
	if known := l.lanes[id]; known != nil {
		return known
	}
	return new(lane)
}

func (l *Log) lane(id model.LaneID) *lane {
	if at, found := slices.BinarySearch(l.laneIDs, id); !found {
		l.laneIDs = slices.Insert(l.laneIDs, at, id)
		l.lanes[id] = new(lane)
	}
	return l.lanes[id]
}

// Lanes returns the lanes that the log holds anything of, in order.
func (l *Log) Lanes() []model.LaneID {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clone(l.laneIDs)
}

// First returns the index of a lane's oldest entry, or of the next one if it has none.
func (l *Log) First(id model.LaneID) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.peek(id).base + 1
}

// Last returns the index of a lane's newest durable entry, which may not be committed.
func (l *Log) Last(id model.LaneID) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.peek(id).last
}

// Term returns the term of an entry from First-1 to Last. It does not touch the disk.
func (l *Log) Term(id model.LaneID, index uint64) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch lane := l.peek(id); {
	case index < lane.base:
		return 0, ErrCompacted
	case index > lane.last:
		return 0, ErrUnavailable
	default:
		return lane.term(index), nil
	}
}

// State returns a lane's durable state.
func (l *Log) State(id model.LaneID) State {
	l.mu.RLock()
	defer l.mu.RUnlock()
	lane := l.peek(id)
	state := lane.state
	state.Commit = min(max(state.Commit, lane.base), lane.last)
	// A change of members is proposed only after the one before it is applied. Raft's quorums
	// overlap only if a replica remembers that, even when a crash tore off the State that said so.
	if n := len(lane.members); n > 1 {
		state.Commit = max(state.Commit, lane.members[n-2].GetIndex())
	}
	return state
}

// Members returns a lane's replicas as of an index from First-1 on, or nil if they are still its founders.
func (l *Log) Members(id model.LaneID, index uint64) *journalpb.Members {
	l.mu.RLock()
	defer l.mu.RUnlock()
	lane := l.peek(id)
	if n := lane.changesThrough(index); n > 0 {
		return lane.members[n-1].GetMembers()
	}
	return nil
}

// Snapshot returns what stands for a lane's compacted entries. Its Index is 0 if there are none.
func (l *Log) Snapshot(id model.LaneID) Snapshot {
	l.mu.RLock()
	defer l.mu.RUnlock()
	lane := l.peek(id)
	if lane.base == 0 || len(lane.members) == 0 {
		return Snapshot{}
	}
	return Snapshot{Index: lane.base, Term: lane.term(lane.base), Members: lane.members[0].GetMembers(), Data: lane.snapshotData}
}

// Damage returns the entry of a lane that a reader last failed on, or 0 if none awaits a Patch.
func (l *Log) Damage(id model.LaneID) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.peek(id).unreadable
}

// Writable reports whether the disk takes writes, and has more free than the reserve and the room for the next checkpoint.
func (l *Log) Writable() bool { return l.writable.Load() }

// Exhausted reports whether less than a quarter of the reserve is left, which only compaction should use.
func (l *Log) Exhausted() bool { return l.exhausted.Load() }

// Close releases the open segment. The writer must have stopped.
func (l *Log) Close() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}
