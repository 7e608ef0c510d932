package qasm

import (
	"errors"
	"fmt"
	"slices"
)

// maxCallDepth bounds the subroutines that are being expanded at once.
const maxCallDepth = 64

// frame is one call of a subroutine, which is expanded in place.
type frame struct {
	definition *subroutine
	// result has no cells if the subroutine returns nothing.
	result symbol
	// start is the number of operations before the call's own.
	start int
	// exits are the jumps of its return statements.
	exits []int
	// constant is the result, if that is known before the run.
	constant *value
}

// errReturned ends the expansion of a subroutine that has certainly returned.
var errReturned = errors.New("the subroutine has returned")

func (c *compiler) defineSubroutine(line int, s subroutine) error {
	switch {
	case c.scope != c.globals:
		return errorAt(line, "subroutines must be defined at the top level")
	case c.subroutines[s.name] != nil || c.gates[s.name] != nil:
		return errorAt(line, "%q is already defined", s.name)
	}
	s.outer = c.definitionScope()
	c.subroutines[s.name] = &s
	return nil
}

// callForValue compiles a call in an expression. Unless the formula is constant, it
// reads cells that have been given back, so it must be used before any are allocated.
func (c *compiler) callForValue(e *expr, s *subroutine) (formula, error) {
	if s.returns == nil {
		return formula{}, errorAt(e.line, "subroutine %q returns no value", s.name)
	}
	f, err := c.call(e.line, s, e.args)
	if err != nil {
		return formula{}, err
	}
	result := loadFormula(f.result)
	if f.constant != nil {
		result = constantFormula(*f.constant)
	}
	if s.returns.name == "bit" {
		result = result.asBits(len(f.result.cells))
	}
	return result, nil
}

// call emits a subroutine's body.
func (c *compiler) call(line int, s *subroutine, args []*expr) (*frame, error) {
	switch {
	case len(args) != len(s.params):
		return nil, errorAt(line, "subroutine %q takes %d arguments, not %d", s.name, len(s.params), len(args))
	case slices.ContainsFunc(c.frames, func(f *frame) bool { return f.definition == s }):
		return nil, errorAt(line, "subroutine %q calls itself: recursion is not supported", s.name)
	case c.calls == maxCallDepth:
		return nil, errorAt(line, "subroutines nest over the limit of %d levels", maxCallDepth)
	}
	c.calls++
	defer func() { c.calls-- }()
	caller, callees, loop, frames, nextCell, before := c.scope, c.callees, c.loop, c.frames, c.nextCell, len(c.ops)
	defer func() { c.scope, c.callees, c.loop, c.frames, c.nextCell = caller, callees, loop, frames, nextCell }()
	local, f := &scope{parent: s.outer}, &frame{definition: s}
	if c.scope = local; s.returns != nil {
		kind, width, err := c.resolveType(line, *s.returns)
		if err != nil {
			return nil, err
		}
		if kind == typeQubit {
			return nil, errorAt(line, "a subroutine cannot return qubits")
		}
		if f.result, err = c.allocate(line, kind, width, nil); err != nil {
			return nil, err
		}
	}
	f.start = len(c.ops)
	for i, param := range s.params {
		if err := c.pass(line, param, args[i], caller); err != nil {
			return nil, err
		}
	}
	c.callees, c.loop, c.frames = nil, nil, append(frames, f)
	if err := c.statements(s.body); errors.Is(err, errReturned) {
		c.ops = c.ops[:before]
	} else if err != nil {
		return nil, err
	} else if err := c.refuseEnd(line, f); err != nil {
		return nil, err
	}
	c.land(f.exits...)
	return f, nil
}

// refuseEnd follows the body of a subroutine, and keeps one that owes a value from ending without it.
// If the run decides whether it returns, the run fails.
func (c *compiler) refuseEnd(line int, f *frame) error {
	s := f.definition
	if s.returns == nil {
		return nil
	}
	const problem = "subroutine %q reaches its end without return, but must return a value"
	if len(f.exits) > 0 {
		if _, returns := s.body[len(s.body)-1].node.(subroutineExit); returns {
			return nil
		}
	} else if !c.jumps {
		return errorAt(line, problem, s.name)
	}
	fail := func(Memory) (bool, error) { return false, fmt.Errorf(problem, s.name) }
	return c.emit(Op{Kind: OpClassical, Line: line, Jump: None, effect: fail})
}

// pass declares a parameter in the present scope, with an argument from the caller's.
// Qubits are passed by reference, and everything else by value.
func (c *compiler) pass(line int, param declaration, arg *expr, caller *scope) error {
	kind, width, err := c.resolveType(line, param.typ)
	if err != nil {
		return err
	}
	local := c.scope
	c.scope = caller
	if kind != typeQubit {
		initial, err := c.formulaFor(param.typ.name, width, arg)
		if c.scope = local; err != nil {
			return err
		}
		return c.declareValue(line, param, kind, width, &initial)
	}
	qubits, err := c.qubits(arg)
	if c.scope = local; err != nil {
		return err
	}
	if len(qubits) != width {
		return errorAt(line, "parameter %q takes %d qubits, not %d", param.name, width, len(qubits))
	}
	return c.define(line, param.name, symbol{kind: typeQubit, cells: qubits})
}

func (c *compiler) leaveSubroutine(line int, result *expr) error {
	if len(c.frames) == 0 {
		return errorAt(line, "return is outside any subroutine")
	}
	f := c.frames[len(c.frames)-1]
	switch {
	case result == nil && f.definition.returns != nil:
		return errorAt(line, "subroutine %q must return a value", f.definition.name)
	case result != nil && f.definition.returns == nil:
		return errorAt(line, "subroutine %q returns no value: give it a type with ->", f.definition.name)
	case result == nil:
	case result.kind == exprMeasure:
		if err := c.assign(line, f.result, result); err != nil {
			return err
		}
	default:
		returned, err := c.formulaFor(f.definition.returns.name, len(f.result.cells), result)
		if err != nil {
			return err
		}
		// Nothing has been emitted, so no condition that the run decides leads here.
		if returned.constant != nil && len(c.ops) == f.start {
			v, err := convert(*returned.constant, f.result.kind, len(f.result.cells))
			if f.constant = &v; err != nil {
				return relocate(err, line)
			}
			return errReturned
		}
		if err := c.emitStore(line, f.result, returned); err != nil {
			return err
		}
	}
	exit, err := c.jump(line)
	f.exits = append(f.exits, exit)
	return err
}
