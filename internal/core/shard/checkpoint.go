package shard

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// State is a Set as it was at the end of an epoch.
type State struct {
	// Stored holds the bytes for Load. Under a Governor it is nil if they came to more than it would keep.
	Stored stored.Bytes
	// CellBytes is the size of the cells' states, kept or not. Under a Governor, Sum is what SumOf gives for Stored.
	Sum       uint64
	CellBytes int
	// Unloadable names a cell whose state Load would refuse, if there is one.
	Unloadable model.CellID
}

// Bytes returns a copy of a state from a Set that has no Governor, and so no files.
func (s State) Bytes() []byte {
	state, err := stored.Read(s.Stored)
	if err != nil {
		panic(err)
	}
	return state
}

// checkpoints gathers the cells' saved states into the checkpoints that are under way.
type checkpoints struct {
	cuts     []*cut
	unsaved  queue[*slot]
	spread   spread
	skip     bool
	exceptAt model.Epoch
	overflow stored.File // takes their pieces while memory is short
}

// cut is a checkpoint in the making. Each cell adds itself when it has finished
// the epoch, and at the latest before it enters a later one.
type cut struct {
	State
	epoch   model.Epoch
	missing int
	cells   []savedCell
	// room is how many more bytes may be kept. Once it is negative, cells are only hashed.
	room int
}

type savedCell struct {
	id       model.CellID
	bytecode string
	state    stored.Bytes
}

// Every shard meets a checkpoint at the same instant. So under a Governor, the cells that have
// nothing else to do are saved over spreadEach for each, up to spreadMany. Large ones take spreadByte for
// each byte, up to spreadAtMost, which leaves a worker's other cores to the routes. The epoch's hash waits for that.
const (
	spreadEach   = model.Time(4 * time.Millisecond)
	spreadMany   = model.Time(200 * time.Millisecond)
	spreadByte   = model.Time(10 * time.Nanosecond)
	spreadAtMost = model.Time(900 * time.Millisecond)
)

// spread paces the saving of those cells, in logical time.
type spread struct {
	cells      int
	from, span model.Time
}

// start opens a cut of those cells, which keeps up to room bytes.
func (cp *checkpoints) start(at *marker, slots []*slot, room int) {
	c := &cut{State: State{Sum: term(stateVersion, uint64(at.epoch))}, epoch: at.epoch, missing: len(slots), room: room}
	cp.cuts = append(cp.cuts, c)
	var bytes int64
	for _, sl := range slots {
		sl.owed, bytes = append(sl.owed, c), bytes+sl.likelyBytes()
		if sl.at == nil {
			cp.unsaved.push(sl)
		}
	}
	span := max(min(spreadMany, model.Time(cp.unsaved.len())*spreadEach), min(spreadAtMost, model.Time(bytes)*spreadByte))
	cp.spread = spread{cells: cp.unsaved.len(), from: at.time, span: span}
}

// likelyBytes is about how much saving a cell will write.
func (sl *slot) likelyBytes() int64 {
	if sl.away {
		return sl.savedBytes
	}
	return sl.cell.Footprint()
}

// spared returns how many of the unsaved cells may still wait at that time.
func (s spread) spared(now model.Time) int {
	if now-s.from >= s.span {
		return 0
	}
	return int(model.Time(s.cells) * (s.from + s.span - now) / s.span)
}

// pay adds a cell to the cuts that it owes of epochs before the given one. saved is nil if it has ended.
func (sl *slot) pay(before model.Epoch, saved *image) {
	for len(sl.owed) > 0 && sl.owed[0].epoch < before {
		c, size := sl.owed[0], int(sl.savedBytes)
		sl.owed = slices.Delete(sl.owed, 0, 1)
		if c.missing--; saved == nil {
			continue
		}
		c.Sum, c.CellBytes = c.Sum+term(saved.hash, useOf(saved.bytecode).hash), c.CellBytes+size
		if c.room -= size; c.room < 0 || saved.state == nil {
			c.room, c.cells = -1, nil
		} else {
			c.cells = append(c.cells, savedCell{sl.id, saved.bytecode, saved.state})
		}
	}
}

// whole reports whether the oldest cut has all its cells.
func (cp *checkpoints) whole() bool { return len(cp.cuts) > 0 && cp.cuts[0].missing == 0 }

// take returns the oldest cut, which must be whole.
func (cp *checkpoints) take() *cut {
	c := cp.cuts[0]
	if cp.cuts, cp.overflow = slices.Delete(cp.cuts, 0, 1), nil; c.room >= 0 {
		c.layOut()
	}
	return c
}

// keepOnDisk returns a piece as part of a file, or nil if there is no room for it.
func (cp *checkpoints) keepOnDisk(piece []byte, create func() (stored.File, error)) stored.Bytes {
	if cp.overflow == nil {
		file, err := create()
		if err != nil {
			return nil
		}
		cp.overflow = file
	}
	at := cp.overflow.Size()
	if _, err := cp.overflow.Write(piece); err != nil {
		return nil
	}
	return stored.Section(cp.overflow, at, int64(len(piece)))
}
