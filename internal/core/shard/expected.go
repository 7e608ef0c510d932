package shard

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// lateDecision is what Decide brought.
type lateDecision struct {
	input   model.Input
	program *cell.Program
}

// Expect is Push for a decision that is not known yet. That cell, and no other, stays out of the open epoch until Decide.
func (s *Set) Expect(id model.CellID) error {
	if !s.deciding {
		return fmt.Errorf("a decision for %v does not directly follow its marker", id)
	}
	late := new(body)
	late.waiter = s.queueInput(pending{input: model.Input{Kind: model.KindDecision, Cell: id}, at: s.current, late: late})
	s.expected.push(late)
	return nil
}

// Decide gives the earliest decision that is still expected. It keeps in.Body, but not in.
func (s *Set) Decide(in *model.Input) error {
	if s.expected.len() == 0 || (*s.expected.first()).waiter.id != in.Cell {
		return fmt.Errorf("the decisions of epoch %d for %v are not the next that are expected", in.Epoch, in.Cell)
	}
	s.kept.reach(in.Epoch)
	program, err := s.kept.programFor(in)
	if err != nil {
		return err
	}
	late := s.expected.pop()
	late.decision = &lateDecision{*in, program}
	s.enqueue(late.waiter)
	return nil
}

// undecided reports whether a cell lacks any decision of the epoch that it enters next.
func (sl *slot) undecided() bool {
	inputs := sl.inputs.all()
	for i := 0; i < len(inputs) && inputs[i].at == sl.at && inputs[i].input.Kind == model.KindDecision; i++ {
		if late := inputs[i].late; late != nil && late.decision == nil {
			return true
		}
	}
	return false
}
