package history

import (
	"bytes"
	"context"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Tapes is the part of a Source that reads single cells.
type Tapes interface {
	Tape(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error
}

// OwnTape is Tape for running a cell by itself: its start holds its program, and names no other job.
func OwnTape(ctx context.Context, src Tapes, cell model.CellID, from, through model.Epoch, yield func(inputs []byte) error) error {
	return src.Tape(ctx, cell, from, through, func(inputs []byte) error {
		own, err := WithProgram(ctx, src, inputs)
		if err != nil {
			return fmt.Errorf("read the program of %v: %w", cell, err)
		}
		return yield(own)
	})
}

// WithProgram returns some packed inputs of one cell, with any start among them as OwnTape has it.
func WithProgram(ctx context.Context, src Tapes, inputs []byte) ([]byte, error) {
	offset := 0
	for in, packed := range model.Inputs(inputs) {
		if start := starts.Of(in); start.GetKeepProgram() || start.GetProgramFrom() != nil {
			program, err := programOf(ctx, src, start)
			own := AppendWithBody(inputs[:offset:offset], in, starts.Complete(in, program))
			return append(own, inputs[offset+len(packed):]...), err
		}
		offset += len(packed)
	}
	return inputs, nil
}

func programOf(ctx context.Context, src Tapes, start *journalpb.Start) (program *journalpb.Program, err error) {
	if start.ProgramFrom == nil {
		return start.Program, nil
	}
	cell, epoch := model.CellID(start.ProgramFrom.Cell), model.Epoch(start.ProgramFrom.Epoch)
	err = src.Tape(ctx, cell, epoch, epoch, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if first := starts.Of(in); first != nil && bytes.Equal(first.ProgramHash, start.ProgramHash) {
				program = first.Program
			}
		}
		return nil
	})
	if err == nil && program == nil {
		err = fmt.Errorf("the history is damaged: no start in epoch %d holds it", epoch)
	}
	return program, err
}
