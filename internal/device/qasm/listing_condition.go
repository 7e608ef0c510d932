package qasm

import (
	"slices"
	"strings"
)

// maxTabulatedBits bounds the bits of a condition that is more than comparisons of registers with numbers.
const maxTabulatedBits = 10

// Condition is a function of classical bits. Op is "bit", or "not", "and" or "or" of Args.
// An "and" of nothing is true, and an "or" of nothing false.
type Condition struct {
	Op   string      `json:"op"`
	Bit  int         `json:"bit"`
	Args []Condition `json:"args,omitempty"`
}

func constantCondition(holds bool) Condition {
	if holds {
		return Condition{Op: "and"}
	}
	return Condition{Op: "or"}
}

func (c Condition) isConstant(holds bool) bool {
	return len(c.Args) == 0 && c.Op == constantCondition(holds).Op
}

func (c Condition) negated() Condition {
	if c.isConstant(true) || c.isConstant(false) {
		return constantCondition(c.isConstant(false))
	}
	return Condition{Op: "not", Args: []Condition{c}}
}

// condition reduces an expression to bits by evaluating it, so a device needs
// none of this package's rules for widths, signs and casts to agree with it.
func (c *compiler) condition(e *expr) (Condition, error) {
	var f formula
	listed, err := c.nested(e.line, func() (err error) {
		f, err = c.formula(e, false)
		return err
	})
	switch {
	case err != nil:
		return Condition{}, err
	case len(listed) > 0:
		return Condition{}, errorAt(e.line, "this device does not support a condition that acts on qubits")
	case f.constant != nil:
		return constantCondition(f.constant.isTrue()), nil
	case len(c.ops) > 0: // It may read what they store.
		return Condition{}, errorAt(c.ops[0].Line, unsupportedVariables)
	}
	if op := map[string]string{"&&": "and", "||": "or", "!": "not"}[e.text]; op != "" && e.kind != exprName {
		joined := Condition{Op: op}
		for _, arg := range e.args {
			part, err := c.condition(arg)
			if err != nil {
				return Condition{}, err
			}
			joined.Args = append(joined.Args, part)
		}
		return joined, nil
	}
	cells, err := c.cellsRead(e)
	if err != nil {
		return Condition{}, err
	}
	if cells = slices.Compact(slices.Sorted(slices.Values(cells))); len(cells) <= maxTabulatedBits {
		return c.tabulate(e.line, f, cells)
	}
	return c.comparison(e, f)
}

func (c *compiler) cellsRead(e *expr) (cells []int, err error) {
	switch {
	case e == nil:
		return nil, nil
	case e.kind == exprName && strings.HasPrefix(e.text, switchDummy):
		return nil, errorAt(e.line, unsupportedVariables)
	case e.kind == exprName || e.kind == exprIndex:
		// If the run decides the index, any of the register may be read.
		if s, err := c.reference(e); err == nil || e.kind == exprName {
			if s.kind == typeQubit { // A subroutine's argument.
				return nil, err
			}
			return s.cells, err
		}
	}
	for _, arg := range e.args {
		more, err := c.cellsRead(arg)
		if err != nil {
			return nil, err
		}
		cells = append(cells, more...)
	}
	return cells, nil
}

// matching is the condition that the cells are as in memory.
func (c *compiler) matching(cells []int, memory Memory) Condition {
	all := Condition{Op: "and"}
	for i, bit := range c.lister.number(cells...) {
		literal := Condition{Op: "bit", Bit: bit}
		if memory[cells[i]] == 0 {
			literal = literal.negated()
		}
		all.Args = append(all.Args, literal)
	}
	return all
}

// tabulate lists the values of the cells for which a formula holds, or those for which it does not if they are fewer.
func (c *compiler) tabulate(line int, f formula, cells []int) (Condition, error) {
	if err := c.spend(line, (1+f.cost+len(cells))<<len(cells)); err != nil {
		return Condition{}, err
	}
	memory, when := make(Memory, c.circuit.Bits), map[bool][]Condition{}
	for n := range 1 << len(cells) {
		for i, cell := range cells {
			memory[cell] = byte(n >> i & 1)
		}
		v, err := f.evaluate(memory)
		if err != nil {
			return Condition{}, relocate(err, line)
		}
		when[v.isTrue()] = append(when[v.isTrue()], c.matching(cells, memory))
	}
	if len(when[false]) < len(when[true]) {
		return Condition{Op: "or", Args: when[false]}.negated(), nil
	}
	return Condition{Op: "or", Args: when[true]}, nil
}

// comparison handles == and != between a wide register and a whole number.
func (c *compiler) comparison(e *expr, f formula) (Condition, error) {
	if e.kind == exprBinary && (e.text == "==" || e.text == "!=") {
		for side, operand := range e.args {
			register, err := c.reference(operand)
			number, notConstant := c.constant(e.args[1-side], false)
			if err != nil || notConstant != nil || register.kind != typeUnsigned || number.isFloat() {
				continue
			}
			// Only the number's own low bits can equal it, and the formula knows whether they do.
			memory := make(Memory, c.circuit.Bits)
			for i, cell := range register.cells {
				memory[cell] = byte(number.integer.Bit(i))
			}
			v, err := f.evaluate(memory)
			if err != nil {
				return Condition{}, relocate(err, e.line)
			}
			equal := constantCondition(false)
			if v.isTrue() == (e.text == "==") {
				equal = c.matching(register.cells, memory)
			}
			if e.text == "!=" {
				equal = equal.negated()
			}
			// One condition can join many of these, and must not fill the memory before it is counted whole.
			return equal, c.spend(e.line, maxExpansionSteps/maxTerms*len(register.cells))
		}
	}
	return Condition{}, errorAt(e.line, "this device supports a condition on more than %d bits only if it compares registers with numbers, by == or !=", maxTabulatedBits)
}
