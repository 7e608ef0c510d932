package qasm

import (
	"math/big"
	"reflect"
	"slices"
	"strings"
)

// list compiles the statements whose shape a listing keeps, and says whether this was one.
func (c *compiler) list(line int, node any) (listed bool, err error) {
	switch s := node.(type) {
	case idle:
		return true, c.listIdle(line, s)
	case conditional:
		return true, c.listConditional(line, s)
	case selector:
		return true, c.listSelector(line, s)
	case whileLoop:
		return true, c.listWhile(line, s)
	case forLoop:
		return true, c.listFor(line, s)
	case loopExit:
		if c.loop == nil {
			return false, nil
		}
		return true, c.lister.add(line, Instruction{Name: s.keyword + "_loop"})
	}
	return false, nil
}

func (c *compiler) listConditional(line int, s conditional) error {
	condition, err := c.condition(s.condition)
	switch {
	case err != nil:
		return err
	case condition.isConstant(true):
		return c.block(s.then, nil)
	case condition.isConstant(false):
		return c.block(s.otherwise, nil)
	}
	branch := Instruction{Name: "if_else", Condition: &condition}
	if branch.Body, err = c.nested(line, func() error { return c.block(s.then, nil) }); err != nil {
		return err
	}
	if branch.Else, err = c.nested(line, func() error { return c.block(s.otherwise, nil) }); err != nil {
		return err
	}
	return c.lister.add(line, branch)
}

func (c *compiler) listSelector(line int, s selector) error {
	rest := s.otherwise
	if len(s.cases) > MaxNesting {
		return errorAt(line, "the switch is over the limit of %d cases", MaxNesting)
	}
	for _, choice := range slices.Backward(s.cases) {
		if len(choice.labels) == 0 {
			return errorAt(line, "a case needs at least one value")
		}
		rest = []statement{{line, conditional{anyEqual(s.subject, choice.labels), choice.body, rest}}}
	}
	return c.block(rest, nil)
}

// switchDummy begins the name of the variable into which Qiskit copies a switch's value, just before the switch.
const switchDummy = "switch_dummy"

// isSwitchDummy is false for an output, and for a variable so narrow that its author may want the value cut.
func (d declaration) isSwitchDummy() bool {
	size := d.typ.size
	wide := size == nil || size.literal != nil && size.literal.integer != nil && size.literal.integer.Cmp(big.NewInt(64)) >= 0
	return strings.HasPrefix(d.name, switchDummy) && (d.typ.name == "int" || d.typ.name == "uint") && wide
}

// withoutSwitchDummies puts those values into their switches, if only the declaration, the copy and the switch name the variable.
func (p *Program) withoutSwitchDummies(statements []statement) []statement {
	kept := make([]statement, 0, len(statements))
	for _, next := range statements {
		s, isSwitch := next.node.(selector)
		if last := len(kept) - 1; isSwitch && last >= 0 && s.subject.kind == exprName && p.dummies[s.subject.text] == 3 {
			a, _ := kept[last].node.(assignment)
			if a.target != nil && a.target.kind == exprName && a.target.text == s.subject.text && a.source.kind != exprMeasure {
				s.subject = a.source
				kept, next.node = kept[:last], s
			}
		}
		kept = append(kept, next)
	}
	return kept
}

func (c *compiler) listPass(line int, body []statement, symbols map[string]symbol) ([]Instruction, error) {
	return c.nested(line, func() error {
		_, err := c.iteration(body, symbols)
		return err
	})
}

func (c *compiler) listWhile(line int, s whileLoop) error {
	condition, err := c.condition(s.condition)
	if err != nil {
		return err
	}
	body, err := c.listPass(line, s.body, nil)
	if err != nil {
		return err
	}
	return c.lister.add(line, Instruction{Name: "while_loop", Condition: &condition, Body: body})
}

// listFor unrolls a loop. A break or a continue still needs one to leave, if only of a single pass.
func (c *compiler) listFor(line int, s forLoop) error {
	values, err := c.passes(line, s)
	if err != nil {
		return err
	}
	passes := make([][]Instruction, len(values))
	for i, v := range values {
		if passes[i], err = c.listPass(line, s.body, map[string]symbol{s.variable: constantSymbol(v)}); err != nil {
			return err
		}
	}
	all := slices.Concat(passes...)
	breaks, continues := leaves(all, "break_loop"), leaves(all, "continue_loop")
	switch {
	case !breaks && !continues:
		c.lister.out = append(c.lister.out, all...)
	case !slices.ContainsFunc(passes, func(pass []Instruction) bool { return !reflect.DeepEqual(pass, passes[0]) }):
		return c.lister.add(line, Instruction{Name: "for_loop", Count: len(passes), Body: passes[0]})
	case !continues:
		return c.lister.add(line, Instruction{Name: "for_loop", Count: 1, Body: all})
	case breaks:
		return errorAt(line, "this device does not support both break and continue in a for loop that uses its variable")
	default:
		for _, pass := range passes {
			c.lister.out = append(c.lister.out, Instruction{Name: "for_loop", Count: 1, Body: pass})
		}
	}
	return nil
}

// leaves reports whether a loop's body has that exit, outside any inner loop.
func leaves(body []Instruction, exit string) bool {
	return slices.ContainsFunc(body, func(i Instruction) bool {
		return i.Name == exit || i.Name == "if_else" && (leaves(i.Body, exit) || leaves(i.Else, exit))
	})
}
