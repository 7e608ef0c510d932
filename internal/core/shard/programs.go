package shard

import (
	"cmp"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Overhear takes note of a decision for a cell of the same shard that the Set does not run.
// Its start may bring a program that the Set's own cells will be started with.
func (s *Set) Overhear(in *model.Input) {
	if in.Kind == model.KindDecision {
		s.kept.reach(in.Epoch)
		s.kept.keep(starts.Of(in))
	}
}

// keptPrograms are those that starts have brought since the last checkpoint.
type keptPrograms struct {
	programs *cell.Programs
	// bytecode is by hash. Decoded, it would be many times the size, and in no cell's account.
	bytecode map[string]string
	// staleAfter is a checkpoint that was passed while decisions from before it were still expected, or 0.
	staleAfter model.Epoch
}

// forget drops the programs at a checkpoint, or if late decisions may yet need them, once a decision lies beyond it.
func (k *keptPrograms) forget(checkpoint model.Epoch, needed bool) {
	if needed {
		k.staleAfter = cmp.Or(k.staleAfter, checkpoint)
	} else {
		clear(k.bytecode)
		k.staleAfter = 0
	}
}

func (k *keptPrograms) reach(decided model.Epoch) {
	if k.staleAfter != 0 && decided > k.staleAfter {
		k.forget(0, false)
	}
}

func (k *keptPrograms) keep(start *journalpb.Start) {
	if start.GetKeepProgram() {
		k.bytecode[string(start.ProgramHash)] = k.programs.Get(start.Program.GetBytecode()).Bytecode()
	}
}

// programFor returns the program that a short start names, and nil for any other input.
// It is called in the lane's order, since cells reach their starts in any.
func (k *keptPrograms) programFor(in *model.Input) (*cell.Program, error) {
	start := starts.Of(in)
	if k.keep(start); start.GetProgramFrom() == nil {
		return nil, nil
	}
	if bytecode, kept := k.bytecode[string(start.ProgramHash)]; kept {
		return k.programs.Recall(bytecode), nil
	}
	return nil, fmt.Errorf("the start of %v needs the program that came in epoch %d, which was not read", in.Cell, start.ProgramFrom.Epoch)
}
