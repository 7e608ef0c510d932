package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateVersion numbers the format of a saved Set, its cells included.
const stateVersion = 1

// These stand for the time that saving takes.
const (
	saveFuelPerByte = 1
	layOutFuel      = 300 // for each cell
)

// State is a Set as it was at the end of an epoch.
type State struct {
	// Pieces, one after another, are the bytes for Load. Under a Governor there are none
	// if they came to more than it would keep, or would hold a cell whose account is doomed.
	Pieces [][]byte
	// CellBytes is the size of the cells' states, kept or not. Under a Governor, Sum is their hash.
	Sum       uint64
	CellBytes int
}

// Bytes returns a copy of the pieces, joined.
func (s State) Bytes() []byte { return bytes.Join(s.Pieces, nil) }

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
	id      model.CellID
	program *cell.Program
	pieces  [][]byte
}

// saving is a cell that has been saved in part.
type saving struct {
	saver  *cell.Saver
	pieces [][]byte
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
	if sl.cell.Live() && !s.savePiece(sl, before, limit) {
		return false
	}
	for len(sl.owed) > 0 && sl.owed[0].epoch < before {
		c := sl.owed[0]
		sl.owed = slices.Delete(sl.owed, 0, 1)
		if c.missing--; !sl.cell.Live() {
			continue
		}
		c.Sum, c.CellBytes = c.Sum+sl.hash.Sum64(), c.CellBytes+sl.size
		if c.room -= sl.size; c.room < 0 || sl.pieces == nil {
			c.room, c.cells = -1, nil
		} else {
			c.cells = append(c.cells, savedCell{sl.cell.ID(), sl.cell.Program(), sl.pieces})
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
		sl.saver, sl.hash = sl.cell.NewSaver(), xxhash.NewWithSeed(uint64(sl.cell.ID()))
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
	// The doomed grow one at a time, and a checkpoint would hold them all at once.
	if whole && wanted && (sl.account == nil || !sl.account.Doomed()) {
		sl.pieces = append(sl.pieces, bytes.Clone(piece))
	} else {
		sl.pieces = nil
	}
}

// handOver gives the Sink the oldest checkpoint, which has all its cells.
func (s *Set) handOver() {
	c := s.cuts[0]
	if s.cuts = slices.Delete(s.cuts, 0, 1); c.room >= 0 {
		s.fuel += int64(len(c.cells)) * layOutFuel
		c.layOut()
	}
	s.sink.Checkpoint(c.epoch, c.State)
}

// These fields are written and read by hand, as package proto would copy all the cells in one go.
const (
	cellsField protowire.Number = 4 // of ShardState
	stateField protowire.Number = 3 // of CellState
)

// layOut lists the pieces that make up an encoded ShardState.
func (c *cut) layOut() {
	slices.SortFunc(c.cells, func(a, b savedCell) int { return cmp.Compare(a.id, b.id) })
	state := &journalpb.ShardState{Version: stateVersion, Epoch: uint64(c.epoch)}
	indexes := make(map[string]uint32)
	c.Pieces = [][]byte{nil}
	for _, saved := range c.cells {
		bytecode := saved.program.Bytecode()
		index, known := indexes[bytecode]
		if !known {
			index = uint32(len(state.Programs))
			indexes[bytecode] = index
			state.Programs = append(state.Programs, []byte(bytecode))
		}
		size := totalLength(saved.pieces)
		fields := appendLength(model.Marshal(&journalpb.CellState{Id: uint64(saved.id), Program: index}), stateField, size)
		c.Pieces = append(append(c.Pieces, appendLength(nil, cellsField, len(fields)+size), fields), saved.pieces...)
	}
	c.Pieces[0] = model.Marshal(state)
}

func appendLength(b []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(length))
}

func totalLength(pieces [][]byte) (total int) {
	for _, piece := range pieces {
		total += len(piece)
	}
	return total
}

// Load restores a Set from a checkpoint. Its next input is the marker after the
// checkpoint's epoch. An empty state gives an empty Set.
func Load(state []byte, programs *cell.Programs, sink Sink) (*Set, error) {
	s := New(programs, sink)
	if len(state) == 0 {
		return s, nil
	}
	saved := new(journalpb.ShardState)
	cells, err := model.UnmarshalAround(state, cellsField, saved)
	if err != nil {
		return nil, fmt.Errorf("the shard's checkpoint is damaged: %w", err)
	}
	if saved.Version != stateVersion {
		return nil, fmt.Errorf("the shard's checkpoint has format %d, but this release reads format %d; upgrade it", saved.Version, stateVersion)
	}
	s.epoch = model.Epoch(saved.Epoch)
	for _, encoded := range cells {
		if id, err := s.loadCell(encoded, saved.Programs); err != nil {
			return nil, fmt.Errorf("the checkpoint of %v at epoch %d is damaged: %w", id, s.epoch, err)
		}
	}
	return s, nil
}

func (s *Set) loadCell(encoded []byte, programs [][]byte) (model.CellID, error) {
	saved := new(journalpb.CellState)
	state, err := model.UnmarshalAround(encoded, stateField, saved)
	id := model.CellID(saved.Id)
	if err != nil || len(state) != 1 || int(saved.Program) >= len(programs) || s.byID[id] != nil {
		return id, cmp.Or(err, model.ErrMalformed)
	}
	program, err := s.env.Programs.Decode(programs[saved.Program])
	if err != nil {
		return id, err
	}
	c, err := cell.Load(id, program, state[0], s.env)
	if err == nil {
		s.timers.set(s.add(c), c.Wake())
	}
	return id, err
}
