package shard

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Overhear takes note of a decision for a cell of the same shard that the Set does not run.
// Its start may bring a program that the Set's own cells will be started with.
func (s *Set) Overhear(in *model.Input) { s.keepProgram(starts.Of(in)) }

func (s *Set) keepProgram(start *journalpb.Start) {
	if start.GetKeepProgram() {
		s.kept[string(start.ProgramHash)] = s.env.Programs.Get(start.Program.GetBytecode()).Bytecode()
	}
}

// programFor returns the program that a short start names, and nil for any other input.
// It is called in the lane's order, since cells reach their starts in any.
func (s *Set) programFor(in *model.Input) (*cell.Program, error) {
	start := starts.Of(in)
	if s.keepProgram(start); start.GetProgramFrom() == nil {
		return nil, nil
	}
	if bytecode, kept := s.kept[string(start.ProgramHash)]; kept {
		return s.env.Programs.Recall(bytecode), nil
	}
	return nil, fmt.Errorf("the start of %v needs the program that came in epoch %d, which was not read", in.Cell, start.ProgramFrom.Epoch)
}
