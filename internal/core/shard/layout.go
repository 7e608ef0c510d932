package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// stateVersion numbers the format of a saved Set, its cells included.
const stateVersion = 1

// LoadFactor is about how much memory a saved cell takes for each of its bytes, while it is loaded.
const LoadFactor = 3

// These fields are written and read by hand, as package proto would copy all the cells in one go.
const (
	programsField protowire.Number = 3 // of ShardState
	cellsField    protowire.Number = 4 // of ShardState
	stateField    protowire.Number = 3 // of CellState
)

// layOut joins the cells into an encoded ShardState.
func (c *cut) layOut() {
	slices.SortFunc(c.cells, func(a, b savedCell) int { return cmp.Compare(a.id, b.id) })
	programs := []stored.Bytes{stored.Memory(model.Marshal(&journalpb.ShardState{Version: stateVersion, Epoch: uint64(c.epoch)}))}
	indexes := make(map[string]uint32)
	var pieces []stored.Bytes
	for _, saved := range c.cells {
		index, known := indexes[saved.bytecode]
		if !known {
			index = uint32(len(indexes))
			indexes[saved.bytecode] = index
			programs = append(programs, stored.Memory(stored.FieldHead(programsField, int64(len(saved.bytecode)))), strings.NewReader(saved.bytecode))
		}
		size := saved.state.Size()
		fields := append(model.Marshal(&journalpb.CellState{Id: uint64(saved.id), Program: index}), stored.FieldHead(stateField, size)...)
		head := append(stored.FieldHead(cellsField, int64(len(fields))+size), fields...)
		pieces = append(pieces, stored.Memory(head), saved.state)
	}
	c.Stored = stored.Join(append(programs, pieces...)...)
}

// Load restores a Set from a checkpoint. Its next input is the marker after the
// checkpoint's epoch. An empty state gives an empty Set.
func Load(state []byte, programs *cell.Programs, sink Sink) (*Set, error) {
	return Open(stored.Memory(state), programs, sink)
}

// Open is Load for a checkpoint that may be in a file. The Set then needs a
// Governor, and reads each cell when there is room for it.
func Open(state stored.Bytes, programs *cell.Programs, sink Sink) (*Set, error) {
	s := New(programs, sink)
	if state.Size() == 0 {
		return s, nil
	}
	saved := new(journalpb.ShardState)
	cells, err := stored.UnmarshalAround(state, cellsField, saved)
	if err != nil {
		return nil, fmt.Errorf("the shard's checkpoint is damaged: %w", err)
	}
	if saved.Version != stateVersion {
		return nil, cmp.Or(model.Later("the shard's checkpoint has format", uint64(saved.Version), stateVersion), errors.New("the shard's checkpoint is damaged: it has no format"))
	}
	s.epoch = model.Epoch(saved.Epoch)
	for _, encoded := range cells {
		id, err := s.loadCell(encoded, saved.Programs)
		if _, later := errors.AsType[model.LaterError](err); later {
			return nil, fmt.Errorf("the checkpoint of %v at epoch %d: %w", id, s.epoch, err)
		} else if err != nil {
			return nil, fmt.Errorf("the checkpoint of %v at epoch %d is damaged: %w", id, s.epoch, err)
		}
	}
	return s, nil
}

func (s *Set) loadCell(encoded stored.Bytes, programs [][]byte) (model.CellID, error) {
	saved := new(journalpb.CellState)
	state, err := stored.UnmarshalAround(encoded, stateField, saved)
	id := model.CellID(saved.Id)
	if err != nil || len(state) != 1 || int(saved.Program) >= len(programs) || s.byID[id] != nil {
		return id, cmp.Or(err, model.ErrMalformed)
	}
	inMemory, ok := state[0].(stored.Memory)
	if !ok {
		s.addUnread(id, s.env.Programs.Get(programs[saved.Program]).Bytecode(), state[0])
		return id, nil
	}
	program, err := s.env.Programs.Decode(programs[saved.Program])
	if err != nil {
		return id, err
	}
	c, err := cell.Load(id, program, inMemory, s.env)
	if err == nil {
		sl := s.add(c)
		sl.savedBytes = inMemory.Size()
		s.timers.set(sl, c.Wake())
	}
	return id, err
}

// addUnread adds a cell that stays in a checkpoint's file until the first marker, since only it knows when it wakes.
func (s *Set) addUnread(id model.CellID, bytecode string, state stored.Bytes) {
	sl := s.add(cell.New(id, s.env))
	sl.image, sl.savedBytes = &image{bytecode: bytecode, state: state, unread: true}, state.Size()
	sl.weight, sl.program = (LoadFactor-1)*sl.savedBytes, useOf(bytecode)
	s.spilled++
	s.timers.set(sl, 1)
}
