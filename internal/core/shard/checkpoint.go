package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// These stand for the time that saving takes.
const (
	saveFuelPerByte = 1
	layOutFuel      = 300 // for each cell
)

// State is a Set as it was at the end of an epoch.
type State struct {
	// Stored holds the bytes for Load. Under a Governor it is nil if they came to more than it would keep.
	Stored stored.Bytes
	// CellBytes is the size of the cells' states, kept or not. Under a Governor, Sum is their hash.
	Sum       uint64
	CellBytes int
}

// Bytes returns a copy of a state from a Set that has no Governor, and so no files.
func (s State) Bytes() []byte {
	state, err := stored.Read(s.Stored)
	if err != nil {
		panic(err)
	}
	return state
}

// checkpoints is the part of a Set that saves it.
type checkpoints struct {
	cuts            []*cut
	unsaved         queue[*slot]
	spread          spread
	skipCheckpoints bool
	exceptAt        model.Epoch
	overflow        stored.File // takes their pieces while memory is short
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

// saving is a cell that has been saved in part.
type saving struct {
	saver  *cell.Saver
	pieces []stored.Bytes
	hash   *xxhash.Digest
	size   int
}

func (s *Set) startCut(epoch model.Epoch) {
	c := &cut{epoch: epoch, missing: len(s.slots), room: math.MaxInt}
	if s.governor != nil {
		c.room = s.governor.Keep(epoch)
	}
	s.cuts = append(s.cuts, c)
	for _, sl := range s.slots {
		sl.owed = append(sl.owed, c)
		if sl.at == nil {
			s.unsaved.push(sl)
		}
	}
	s.spread = spread{cells: s.unsaved.len(), from: s.current.time}
}

// Every shard meets a checkpoint at the same instant. So under a Governor, the cells that have
// nothing else to do are saved over spreadEach for each, or spreadAtMost. The epoch's hash waits for that.
const (
	spreadEach   = model.Time(4 * time.Millisecond)
	spreadAtMost = model.Time(200 * time.Millisecond)
)

// spread paces the saving of those cells, in logical time.
type spread struct {
	cells int
	from  model.Time
}

// spared returns how many of the unsaved cells may still wait.
func (s *Set) spared() int {
	span := min(spreadAtMost, model.Time(s.spread.cells)*spreadEach)
	if s.governor == nil || s.current == nil || s.current.time-s.spread.from >= span {
		return 0
	}
	return int(model.Time(s.spread.cells) * (s.spread.from + span - s.current.time) / span)
}

func (s *Set) canSave() bool {
	return len(s.cuts) > 0 && s.cuts[0].missing == 0 || s.unsaved.len() > 0 && s.unsaved.len() > s.spared()
}

// saveSome works on checkpoints until the fuel count reaches limit. It saves the
// cells that have nothing else to do, and hands over the checkpoints that are whole.
func (s *Set) saveSome(limit int64) {
	for s.canSave() && s.fuel < limit {
		if len(s.cuts) > 0 && s.cuts[0].missing == 0 {
			s.handOver()
		} else if sl := *s.unsaved.first(); sl.at == nil && s.savesInTurns(sl) {
			sl.saveDue = true
			s.enqueue(s.unsaved.pop())
		} else if sl.at != nil || s.save(sl, s.epoch+1, limit) {
			s.unsaved.pop()
		}
		s.fuel += turnFuel
	}
}

// bytesWithin returns how much may be saved before the fuel count reaches limit.
func (s *Set) bytesWithin(limit int64) int { return int(max(1, (limit-s.fuel)/saveFuelPerByte)) }

// save adds a cell to the checkpoints that it owes of epochs before the given
// one. It returns false if the fuel count reached limit first.
func (s *Set) save(sl *slot, before model.Epoch, limit int64) (done bool) {
	if len(sl.owed) == 0 || sl.owed[0].epoch >= before {
		return true
	}
	saved := sl.image
	if saved == nil && sl.cell.Live() {
		if !s.savePiece(sl, before, limit) {
			return false
		}
		saved = &image{bytecode: sl.cell.Program().Bytecode(), hash: sl.hash.Sum64()}
		if sl.savedBytes = int64(sl.size); sl.pieces != nil {
			saved.state = stored.Join(sl.pieces...)
		}
	}
	for len(sl.owed) > 0 && sl.owed[0].epoch < before {
		c, size := sl.owed[0], int(sl.savedBytes)
		sl.owed = slices.Delete(sl.owed, 0, 1)
		if c.missing--; saved == nil {
			continue
		}
		c.Sum, c.CellBytes = c.Sum+saved.hash, c.CellBytes+size
		if c.room -= size; c.room < 0 || saved.state == nil {
			c.room, c.cells = -1, nil
		} else {
			c.cells = append(c.cells, savedCell{sl.id, saved.bytecode, saved.state})
		}
	}
	sl.saving = saving{}
	return true
}

// savePiece saves as much of a live cell as the limit allows, and reports whether that was the last of it.
func (s *Set) savePiece(sl *slot, before model.Epoch, limit int64) (last bool) {
	// Only in a turn of its own can the cell be suspended.
	inTurn := s.turn == sl && s.governor != nil
	if sl.cell.Use(s.env); sl.saver == nil {
		sl.saver, sl.hash = sl.cell.NewSaver(), newHash(sl.id)
	}
	sl.saver.Spill = func(piece []byte) {
		if !inTurn {
			s.addPiece(sl, before, piece)
			return
		}
		s.endRunning(sl)
		s.addPiece(sl, before, piece)
		s.giveWay(sl)
		s.running = sl
	}
	if inTurn {
		s.running, s.weighing = sl, true
	}
	piece, last := sl.saver.Next(s.bytesWithin(limit))
	s.endRunning(sl)
	s.weighing = false
	s.addPiece(sl, before, piece)
	return last
}

// addPiece hashes a piece, and copies it only if some checkpoint can use it.
func (s *Set) addPiece(sl *slot, before model.Epoch, piece []byte) {
	s.fuel += int64(len(piece)) * saveFuelPerByte
	if s.governor != nil {
		_, _ = sl.hash.Write(piece)
	}
	whole := sl.size == 0 || sl.pieces != nil
	sl.size += len(piece)
	wanted := slices.ContainsFunc(sl.owed, func(c *cut) bool { return c.epoch < before && c.room >= sl.size })
	var kept stored.Bytes
	if whole && wanted {
		kept = s.keep(piece)
	}
	if sl.pieces = append(sl.pieces, kept); kept == nil {
		sl.pieces = nil
	}
}

func newHash(id model.CellID) *xxhash.Digest { return xxhash.NewWithSeed(uint64(id)) }

// keep returns a copy of a piece, or nil if there is no room for it. Cells that take turns in memory would not fit there all at once.
func (s *Set) keep(piece []byte) stored.Bytes {
	if s.governor == nil || s.spilled == 0 && !s.governor.Short() {
		return stored.Memory(bytes.Clone(piece))
	}
	if s.overflow == nil {
		file, err := s.governor.Create(s.Size())
		if err != nil {
			return nil
		}
		s.overflow = file
	}
	at := s.overflow.Size()
	if _, err := s.overflow.Write(piece); err != nil {
		return nil
	}
	return stored.Section(s.overflow, at, int64(len(piece)))
}

// handOver gives the Sink the oldest checkpoint, which has all its cells.
func (s *Set) handOver() {
	c := s.cuts[0]
	if s.cuts = slices.Delete(s.cuts, 0, 1); c.room >= 0 {
		s.fuel += int64(len(c.cells)) * layOutFuel
		c.layOut()
	}
	s.overflow = nil
	s.sink.Checkpoint(c.epoch, c.State)
}
