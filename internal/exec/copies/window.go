package copies

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
)

// entry is one of a lane's, with the places of the inputs that copies must see. Only its fate changes.
type entry struct {
	data   []byte
	inputs []place
	// It is complete for the shards in holds, and has inputs for those in concerns.
	holds, concerns feed.Shards
	// err says why the rest cannot be read.
	err error
	// offset is the weight of all entries before it in its window.
	offset uint64
	// term is its leader's, if it came before its commit.
	term uint64
	fate atomic.Int32
}

type place struct {
	at     uint32
	shards feed.Shards
}

func readEntry(lane model.LaneID, data []byte, holds feed.Shards) *entry {
	const usualInputBytes = 256
	e := &entry{data: data, holds: holds, inputs: make([]place, 0, min(1+len(data)/usualInputBytes, 1024))}
	var in model.Input
	for at, size := 0, 0; at < len(data); at += size {
		if size, e.err = in.Read(data[at:]); e.err != nil {
			e.concerns = holds
			break
		}
		if shards := feed.Concerned(lane, &in); shards != 0 {
			e.inputs, e.concerns = append(e.inputs, place{uint32(at), shards}), e.concerns|shards
		}
	}
	return e
}

// Window holds a lane's latest entries for all of a worker's copies, which read them each at its own pace and from its own thread.
// It follows the foremost copy. One that falls a span behind that finds its next entry gone, and is fed apart until it is back.
type Window struct {
	span uint64

	mu sync.Mutex
	// entries begin at index first. The weight of all that were ever added is total.
	first   uint64
	entries []*entry
	total   uint64
	// cursors has the index that each copy last asked for.
	cursors [model.ShardsPerLane]uint64
	news    *meshpb.LaneNews
}

// NewWindow returns an empty window, for a worker whose cells may hold so many bytes. It holds at most two spans.
func NewWindow(memoryBytes int64) *Window {
	const leastSpan, mostSpan, shareOfMemory = 4 << 20, 16 << 20, 32
	return &Window{span: uint64(min(max(memoryBytes/shareOfMemory, leastSpan), mostSpan))}
}

// reading is what a copy finds at its next index.
type reading struct {
	// entry is nil if it has yet to come, or if the copy is behind, so that it never will.
	entry *entry
	// ahead says that the window is to begin again at the copy.
	behind, ahead bool
	news          *meshpb.LaneNews
	// undone says that the lane has done without the last entry that the copy ran.
	undone bool
}

// read also says that the copy is done with all earlier entries. Every copy is behind a nil window.
func (w *Window) read(shard int, index uint64, last *entry) reading {
	if w == nil {
		return reading{behind: true}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if last != nil && last.fate.Load() == lost {
		return reading{undone: true}
	}
	switch w.cursors[shard] = index; {
	case index >= w.end():
		return reading{ahead: index > w.end(), news: w.news}
	case index < w.first || !w.entries[index-w.first].holds.Has(shard):
		// A feed of the copy's own follows the committed entries, so the copy must not take one before its last is among those.
		return reading{behind: last == nil || last.fate.Load() == committed}
	}
	return reading{entry: w.entries[index-w.first], news: w.news}
}

func (w *Window) end() uint64 { return w.first + uint64(len(w.entries)) }

func (w *Window) add(e *entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e.offset = w.total
	w.entries, w.total = append(w.entries, e), w.total+feed.Weight(e.data)
}

func (w *Window) tell(news *meshpb.LaneNews) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news = news
}

// restart empties the window. Copies that have yet to load their checkpoints are likely to go on from the same index, so they count as there.
func (w *Window) restart(index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.first, w.entries = index, nil
	for shard, cursor := range w.cursors {
		w.cursors[shard] = cmp.Or(cursor, index)
	}
}

// undo drops the entries that are not committed, which are the last.
func (w *Window) undo(entries []*entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range entries {
		e.fate.Store(lost)
	}
	before := w.end()
	end := before - uint64(len(entries))
	w.first, w.total = min(w.first, end), entries[0].offset
	w.entries = slices.Delete(w.entries, int(end-w.first), len(w.entries))
	for shard, cursor := range w.cursors {
		if end < cursor && cursor <= before {
			w.cursors[shard] = 0
		}
	}
}

// deserted reports whether all of those copies have yet to load a checkpoint.
func (w *Window) deserted(shards feed.Shards) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard, cursor := range w.cursors {
		if shards.Has(shard) && cursor != 0 {
			return false
		}
	}
	return true
}

// keepingUp returns the shards whose copies are near the end.
func (w *Window) keepingUp() (shards feed.Shards) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard, cursor := range w.cursors {
		if cursor != 0 && cursor+feed.NearEntries >= w.end() {
			shards |= 1 << shard
		}
	}
	return shards
}

// spread is how far apart some copies are.
type spread struct {
	// foremost is the highest index that any has asked for, and beyond says that it lies past the window's end.
	foremost uint64
	beyond   bool
	// These are the weights that the foremost and the hindmost in the window have yet to read.
	leastUnread, mostUnread uint64
}

// trim drops the entries that those copies have read, and any that lie over a span behind the foremost.
func (w *Window) trim(shards feed.Shards) spread {
	w.mu.Lock()
	defer w.mu.Unlock()
	foremost, hindmost, tail := w.first, w.end(), uint64(0)
	for shard, cursor := range w.cursors {
		if !shards.Has(shard) {
			w.cursors[shard] = 0
		} else if cursor < w.first {
			tail = w.span / 4 // The feed of a copy that is behind lags this one, and must overlap it for the copy to come back.
		} else {
			foremost, hindmost = max(foremost, cursor), min(hindmost, cursor)
		}
	}
	lead := w.unread(foremost)
	for w.first < min(foremost, w.end()) {
		if kept := w.unread(w.first+1) - lead; kept < tail || w.first >= hindmost && kept < w.span {
			break
		}
		w.entries[0], w.entries, w.first = nil, w.entries[1:], w.first+1
	}
	return spread{foremost, foremost > w.end(), lead, max(lead, w.unread(max(hindmost, w.first)))}
}

func (w *Window) unread(from uint64) uint64 {
	if from >= w.end() {
		return 0
	}
	return w.total - w.entries[from-w.first].offset
}
