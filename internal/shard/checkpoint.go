package shard

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/cell"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// stateVersion numbers the format of a saved Set, its cells included.
const stateVersion = 1

// saveFuelPerByte stands for the time that saving takes.
const saveFuelPerByte = 2

// cut is a checkpoint in the making. Each cell adds itself when it has finished
// the epoch, and at the latest before it enters a later one.
type cut struct {
	epoch   model.Epoch
	missing int
	cells   []savedCell
}

type savedCell struct {
	id      model.CellID
	program *cell.Program
	state   []byte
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

// saveParked saves one of the cells that have nothing to do.
func (s *Set) saveParked() {
	if s.unsaved.len() == 0 {
		return
	}
	if sl := s.unsaved.pop(); sl.at == nil {
		s.save(sl, s.epoch+1)
	}
}

// save adds a cell to the checkpoints that it owes of epochs before the given one.
func (s *Set) save(sl *slot, before model.Epoch) {
	var state []byte
	for len(sl.owed) > 0 && sl.owed[0].epoch < before {
		c := sl.owed[0]
		sl.owed = slices.Delete(sl.owed, 0, 1)
		c.missing--
		if !sl.cell.Live() {
			continue
		}
		if state == nil {
			state = sl.cell.Save()
			s.fuel += int64(len(state)) * saveFuelPerByte
		}
		c.cells = append(c.cells, savedCell{sl.cell.ID(), sl.cell.Program(), state})
	}
}

func (s *Set) finishCuts() {
	for len(s.cuts) > 0 && s.cuts[0].missing == 0 {
		c := s.cuts[0]
		s.cuts = slices.Delete(s.cuts, 0, 1)
		s.sink.Checkpoint(c.epoch, c.encode())
	}
}

func (c *cut) encode() []byte {
	slices.SortFunc(c.cells, func(a, b savedCell) int { return cmp.Compare(a.id, b.id) })
	state := &journalpb.ShardState{Version: stateVersion, Epoch: uint64(c.epoch)}
	indexes := make(map[string]uint32)
	for _, saved := range c.cells {
		bytecode := saved.program.Bytecode()
		index, known := indexes[bytecode]
		if !known {
			index = uint32(len(state.Programs))
			indexes[bytecode] = index
			state.Programs = append(state.Programs, []byte(bytecode))
		}
		state.Cells = append(state.Cells, &journalpb.CellState{Id: uint64(saved.id), Program: index, State: saved.state})
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(state)
	if err != nil {
		panic(fmt.Sprintf("shard: cannot encode a checkpoint: %v", err))
	}
	return encoded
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
