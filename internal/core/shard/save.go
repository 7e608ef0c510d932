package shard

import (
	"bytes"
	"math"
	"slices"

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

// saving is a cell that has been saved in part.
type saving struct {
	saver  *cell.Saver
	pieces []stored.Bytes
	hash   *xxhash.Digest
	size   int
}

func (s *Set) startCut() {
	room := math.MaxInt
	if s.governed != nil {
		room = s.governed.governor.Keep(s.current.epoch)
	}
	s.checkpoints.start(s.current, s.slots, room)
}

func (s *Set) canSave() bool {
	cp := &s.checkpoints
	return cp.whole() || cp.unsaved.len() > 0 && (s.governed == nil || s.current == nil || cp.unsaved.len() > cp.spread.spared(s.current.time))
}

// saveSome works on checkpoints until the fuel count reaches limit. It saves the
// cells that have nothing else to do, and hands over the checkpoints that are whole.
func (s *Set) saveSome(limit int64) {
	for s.canSave() && s.fuel < limit {
		if s.checkpoints.whole() {
			c := s.checkpoints.take()
			s.fuel += int64(len(c.cells)) * layOutFuel
			s.sink.Checkpoint(c.epoch, c.State)
		} else if sl := *s.checkpoints.unsaved.first(); sl.at == nil && s.savesInTurns(sl) {
			sl.saveDue = true
			s.enqueue(s.checkpoints.unsaved.pop())
		} else if sl.at != nil || s.save(sl, s.epoch+1, limit) {
			s.checkpoints.unsaved.pop()
		}
		s.fuel += turnFuel
	}
}

// savesInTurns reports whether a parked cell must be saved in turns of its own, where it can be suspended.
func (s *Set) savesInTurns(sl *slot) bool {
	const large = 1 << 20
	return s.governed != nil && (sl.away || sl.resume != nil || sl.cell.Footprint() > large)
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
		for _, c := range sl.owed {
			if c.epoch < before && !sl.saver.Loadable() {
				c.Unloadable = sl.id
			}
		}
	}
	sl.pay(before, saved)
	sl.saving = saving{}
	return true
}

// savePiece saves as much of a live cell as the limit allows, and reports whether that was the last of it.
func (s *Set) savePiece(sl *slot, before model.Epoch, limit int64) (last bool) {
	// Only in a turn of its own can the cell be suspended.
	inTurn := s.turn == sl && s.governed != nil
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
		s.governed.giveWay(sl)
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
	if s.governed != nil {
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
	g := s.governed
	if g == nil || s.spilled == 0 && !g.governor.Short() {
		return stored.Memory(bytes.Clone(piece))
	}
	return s.checkpoints.keepOnDisk(piece, func() (stored.File, error) { return g.governor.Create(g.Size()) })
}
