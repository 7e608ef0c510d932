package history

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Seeker is a source that can leave out what one cell has no use for, so that running
// the cell costs neither its idle epochs nor its neighbours' state.
type Seeker interface {
	// SparseTape is Tape for a cell of a job. It may leave out the marker of any
	// epoch without inputs for the cell, except for the last.
	SparseTape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error
	// Markers returns some consecutive markers of those epochs, packed, from the first
	// whose time is at or later. It returns none if all are earlier.
	Markers(ctx context.Context, lane model.LaneID, from, through model.Epoch, at model.Time) ([]byte, error)
	// CellStates returns the state in a shard's latest checkpoint at or before an epoch.
	// It may leave out other cells than the given ones, which are of that shard.
	CellStates(ctx context.Context, cells []model.CellID, at model.Epoch) (model.Epoch, []byte, error)
}

// The fields that are not decoded, since that would copy every cell's state.
const (
	cellsField protowire.Number = 4 // of ShardState
	stateField protowire.Number = 3 // of CellState
)

// SplitState deals the cells of a shard's state into n smaller ones. It does not read those whose place is out of range.
func SplitState(state stored.Bytes, n int, placeOf func(model.CellID) int) ([][]byte, error) {
	var head journalpb.ShardState
	cells, err := stored.UnmarshalAround(state, cellsField, &head)
	placed := make([][]stored.Bytes, n)
	for i := 0; err == nil && i < len(cells); i++ {
		var saved journalpb.CellState
		_, err = stored.UnmarshalAround(cells[i], stateField, &saved)
		if place := placeOf(model.CellID(saved.Id)); place >= 0 && place < n {
			placed[place] = append(placed[place], stored.Memory(stored.FieldHead(cellsField, cells[i].Size())), cells[i])
		}
	}
	states, encodedHead := make([][]byte, n), []stored.Bytes{stored.Memory(model.Marshal(&head))}
	for i := 0; err == nil && i < n; i++ {
		part := state
		if len(placed[i]) < 2*len(cells) {
			part = stored.Join(append(encodedHead[:1:1], placed[i]...)...)
		}
		states[i], err = stored.Read(part)
	}
	if err != nil {
		return states, fmt.Errorf("a shard's checkpoint cannot be read; start at an earlier one: %w", err)
	}
	return states, nil
}

// KeepCells returns a shard's state with only some of its cells.
func KeepCells(state stored.Bytes, keep func(model.CellID) bool) ([]byte, error) {
	kept, err := SplitState(state, 1, func(id model.CellID) int {
		if keep(id) {
			return 0
		}
		return -1
	})
	return kept[0], err
}
