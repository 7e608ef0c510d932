package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// stateVersion numbers the format of a saved Set, its cells included.
const stateVersion = 1

// saveFuelPerByte stands for the time that saving takes.
const saveFuelPerByte = 1

// cut is a checkpoint in the making. Each cell adds itself when it has finished
// the epoch, and at the latest before it enters a later one.
type cut struct {
	epoch   model.Epoch
	missing int
	cells   []savedCell
	// Under a Governor, sum is that of the cells' hashes, and skipped says that a doomed cell left its state out.
	sum     uint64
	skipped bool

	// Once no cell is missing, the pieces are copied to encoded, a slice at a time.
	encoded []byte
	pieces  [][]byte
}

type savedCell struct {
	id      model.CellID
	program *cell.Program
	pieces  [][]byte
}

// saving is a cell that has been saved in part.
type saving struct {
	saver   *cell.Saver
	pieces  [][]byte
	hash    *xxhash.Digest
	skipped bool
}

func (s *Set) startCut(epoch model.Epoch) {
	c := &cut{epoch: epoch, missing: len(s.slots)}
	s.cuts = append(s.cuts, c)
	for _, sl := range s.slots {
		sl.owed = append(sl.owed, c)
		if sl.at == nil {
			s.unsaved.push(sl)
		}
	}
}

func (s *Set) canSave() bool { return s.unsaved.len() > 0 || len(s.cuts) > 0 && s.cuts[0].missing == 0 }

// saveSome works on checkpoints until the fuel count reaches limit. It saves the
// cells that have nothing else to do, and hands over the checkpoints that are whole.
func (s *Set) saveSome(limit int64) {
	for s.canSave() && s.fuel < limit {
		if len(s.cuts) > 0 && s.cuts[0].missing == 0 {
			s.assemble(s.cuts[0], limit)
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
	if sl.cell.Live() {
		if sl.saver == nil {
			sl.saver, sl.hash = sl.cell.NewSaver(), xxhash.NewWithSeed(uint64(sl.cell.ID()))
			sl.saver.Spill = func(piece []byte) {
				if s.addPiece(sl, piece); s.turn == sl && s.governor != nil {
					s.giveWay(sl)
				}
			}
		}
		piece, last := sl.saver.Next(s.bytesWithin(limit))
		s.addPiece(sl, piece)
		if !last {
			return false
		}
	}
	for len(sl.owed) > 0 && sl.owed[0].epoch < before {
		c := sl.owed[0]
		sl.owed = slices.Delete(sl.owed, 0, 1)
		if c.missing--; sl.cell.Live() {
			c.cells = append(c.cells, savedCell{sl.cell.ID(), sl.cell.Program(), sl.pieces})
			c.sum, c.skipped = c.sum+sl.hash.Sum64(), c.skipped || sl.skipped
		}
	}
	sl.saving = saving{}
	return true
}

func (s *Set) addPiece(sl *slot, piece []byte) {
	s.fuel += int64(len(piece)) * saveFuelPerByte
	if sl.pieces = append(sl.pieces, piece); s.governor == nil {
		return
	}
	_, _ = sl.hash.Write(piece)
	// The doomed grow one at a time, and a checkpoint would hold them all at once.
	if sl.skipped = sl.skipped || sl.account != nil && sl.account.Doomed(); sl.skipped {
		sl.pieces = nil
	}
}

// assemble carries on with the oldest checkpoint, which has all its cells.
func (s *Set) assemble(c *cut, limit int64) {
	if c.encoded == nil && !c.skipped {
		c.layOut()
	}
	for len(c.pieces) > 0 && s.fuel < limit {
		piece := c.pieces[0]
		n := min(len(piece), s.bytesWithin(limit))
		c.encoded = append(c.encoded, piece[:n]...)
		s.fuel += int64(n) * saveFuelPerByte
		if c.pieces[0] = piece[n:]; n == len(piece) {
			c.pieces[0], c.pieces = nil, c.pieces[1:]
		}
	}
	if len(c.pieces) == 0 {
		s.cuts = slices.Delete(s.cuts, 0, 1)
		if s.governor != nil {
			s.governor.Fingerprint(c.sum)
		}
		s.sink.Checkpoint(c.epoch, c.encoded)
	}
}

// The fields that layOut writes by hand, as proto.Marshal would copy all the cells in one go.
const (
	cellsField protowire.Number = 4 // of ShardState
	stateField protowire.Number = 3 // of CellState
)

// layOut lists the pieces that make up an encoded ShardState.
func (c *cut) layOut() {
	slices.SortFunc(c.cells, func(a, b savedCell) int { return cmp.Compare(a.id, b.id) })
	state := &journalpb.ShardState{Version: stateVersion, Epoch: uint64(c.epoch)}
	indexes := make(map[string]uint32)
	c.pieces = [][]byte{nil}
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
		c.pieces = append(append(c.pieces, appendLength(nil, cellsField, len(fields)+size), fields), saved.pieces...)
	}
	c.pieces[0], c.cells = model.Marshal(state), nil
	c.encoded = make([]byte, 0, totalLength(c.pieces))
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
	if err := proto.Unmarshal(state, saved); err != nil {
		return nil, fmt.Errorf("the shard's checkpoint is damaged: %w", err)
	}
	if saved.Version != stateVersion {
		return nil, fmt.Errorf("the shard's checkpoint has format %d, but this release reads format %d; upgrade it", saved.Version, stateVersion)
	}
	s.epoch = model.Epoch(saved.Epoch)
	for _, savedCell := range saved.Cells {
		id := model.CellID(savedCell.Id)
		if err := s.loadCell(id, savedCell, saved.Programs); err != nil {
			return nil, fmt.Errorf("the checkpoint of %v at epoch %d is damaged: %w", id, s.epoch, err)
		}
	}
	return s, nil
}

func (s *Set) loadCell(id model.CellID, saved *journalpb.CellState, programs [][]byte) error {
	if int(saved.Program) >= len(programs) || s.byID[id] != nil {
		return model.ErrMalformed
	}
	program, err := s.env.Programs.Decode(programs[saved.Program])
	if err != nil {
		return err
	}
	c, err := cell.Load(id, program, saved.State, s.env)
	if err != nil {
		return err
	}
	s.timers.set(s.add(c), c.Wake())
	return nil
}
