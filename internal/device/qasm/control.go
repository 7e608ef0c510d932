package qasm

// loop collects the jumps of break and continue until their targets are known.
type loop struct{ breaks, continues []int }

// block compiles a body in a scope of its own, which starts with the given symbols.
func (c *compiler) block(body []statement, symbols map[string]symbol) error {
	outer, nextCell := c.scope, c.nextCell
	defer func() { c.scope, c.nextCell = outer, nextCell }()
	c.scope = &scope{parent: outer, symbols: symbols}
	return c.statements(body)
}

// jumpUnless emits a jump, and returns its index for land to complete.
func (c *compiler) jumpUnless(line int, condition formula) (int, error) {
	effect := func(memory Memory) (bool, error) {
		v, err := condition.evaluate(memory)
		return !v.isTrue(), err
	}
	c.jumps = true
	return len(c.ops), c.emit(Op{Kind: OpClassical, Line: line, Cost: condition.cost, effect: effect})
}

func (c *compiler) jump(line int) (int, error) {
	return c.jumpUnless(line, constantFormula(falseValue))
}

// land makes jumps lead to the next operation emitted.
func (c *compiler) land(jumps ...int) {
	for _, jump := range jumps {
		c.ops[jump].Jump = len(c.ops)
	}
}

// guarded compiles a body that runs only if the condition holds. If more
// alternatives follow, it returns the jump that skips them.
func (c *compiler) guarded(line int, condition formula, body []statement, more bool) (exits []int, err error) {
	skip, err := c.jumpUnless(line, condition)
	if err != nil {
		return nil, err
	}
	if err := c.block(body, nil); err != nil {
		return nil, err
	}
	if more {
		exit, err := c.jump(line)
		if err != nil {
			return nil, err
		}
		exits = []int{exit}
	}
	c.land(skip)
	return exits, nil
}

func (c *compiler) conditional(s conditional) error {
	condition, err := c.formula(s.condition, false)
	switch {
	case err != nil:
		return err
	case condition.constant != nil && condition.constant.isTrue():
		return c.block(s.then, nil)
	case condition.constant != nil:
		return c.block(s.otherwise, nil)
	}
	exits, err := c.guarded(s.condition.line, condition, s.then, len(s.otherwise) > 0)
	if err != nil {
		return err
	}
	defer c.land(exits...)
	return c.block(s.otherwise, nil)
}

func (c *compiler) selector(line int, s selector) error {
	var exits []int
	for _, choice := range s.cases {
		if len(choice.labels) == 0 {
			return errorAt(line, "a case needs at least one value")
		}
		before := len(c.ops)
		matches, err := c.formula(anyEqual(s.subject, choice.labels), false)
		if err != nil {
			return err
		}
		if len(c.ops) > before {
			return errorAt(line, "a subroutine call in a switch's value is not supported: assign its result first")
		}
		exit, err := c.guarded(line, matches, choice.body, true)
		if err != nil {
			return err
		}
		exits = append(exits, exit...)
	}
	defer c.land(exits...)
	return c.block(s.otherwise, nil)
}

// anyEqual builds "subject == a || subject == b ..." as a balanced tree.
func anyEqual(subject *expr, labels []*expr) *expr {
	e := &expr{kind: exprBinary, line: labels[0].line, text: "==", args: []*expr{subject, labels[0]}}
	if half := len(labels) / 2; half > 0 {
		e.text, e.args = "||", []*expr{anyEqual(subject, labels[:half]), anyEqual(subject, labels[half:])}
	}
	return e
}

// iteration compiles one pass of a loop's body, and returns its break jumps.
func (c *compiler) iteration(body []statement, symbols map[string]symbol) (breaks []int, err error) {
	outer := c.loop
	defer func() { c.loop = outer }()
	c.loop = &loop{}
	err = c.block(body, symbols)
	c.land(c.loop.continues...)
	return c.loop.breaks, err
}

func (c *compiler) whileLoop(line int, s whileLoop) error {
	top := len(c.ops) // The condition may call a subroutine.
	condition, err := c.formula(s.condition, false)
	if err != nil {
		return err
	}
	test, err := c.jumpUnless(line, condition)
	if err != nil {
		return err
	}
	breaks, err := c.iteration(s.body, nil)
	if err != nil {
		return err
	}
	again, err := c.jump(line)
	if err != nil {
		return err
	}
	c.ops[again].Jump = top
	c.land(append(breaks, test)...)
	return nil
}

// forLoop unrolls the loop, so that its variable can index qubits and set angles.
func (c *compiler) forLoop(line int, s forLoop) error {
	values, err := c.passes(line, s)
	if err != nil {
		return err
	}
	var exits []int
	for _, v := range values {
		breaks, err := c.iteration(s.body, map[string]symbol{s.variable: constantSymbol(v)})
		if err != nil {
			return err
		}
		exits = append(exits, breaks...)
	}
	c.land(exits...)
	return nil
}

// passes returns the values of a loop's variable.
func (c *compiler) passes(line int, s forLoop) ([]value, error) {
	values, err := c.valuesIn(line, s.over)
	if err != nil || s.typ.name == "" {
		return values, err
	}
	kind, width, err := c.resolveType(line, s.typ)
	if err != nil {
		return nil, err
	}
	for i, v := range values {
		if values[i], err = convertWhole(v, kind, width); err != nil {
			return nil, errorAt(line, "loop variable %q: %v", s.variable, err)
		}
		// The language leaves open the width of a plain int or uint, and nobody means -i or i - 1 to wrap.
		if s.typ.size == nil && (s.typ.name == "int" || s.typ.name == "uint") {
			values[i] = value{integer: values[i].integer, exact: true}
		}
	}
	return values, c.spend(line, len(values)*(width/64))
}

func (c *compiler) valuesIn(line int, over *expr) ([]value, error) {
	var values []value
	switch {
	case over.kind == exprSet:
		for _, element := range over.args {
			v, err := c.constant(element, false)
			if err != nil {
				return nil, err
			}
			values = append(values, v.unwrapped())
		}
	case over.kind == exprRange && over.args[0] != nil && over.args[2] != nil:
		indices, err := c.span(over, 0)
		if err != nil {
			return nil, err
		}
		for _, index := range indices {
			values = append(values, intValue(index))
		}
	default:
		return nil, errorAt(line, "a for loop needs a range such as [0:3] or a set such as {0, 2}")
	}
	// Even an empty pass makes a scope, which takes as long as several steps.
	const stepsPerPass = 7
	return values, c.spend(line, stepsPerPass*len(values))
}

func (c *compiler) exitLoop(line int, keyword string) error {
	if c.loop == nil {
		return errorAt(line, "%s is outside any loop", keyword)
	}
	jump, err := c.jump(line)
	if err != nil {
		return err
	}
	if keyword == "break" {
		c.loop.breaks = append(c.loop.breaks, jump)
	} else {
		c.loop.continues = append(c.loop.continues, jump)
	}
	return nil
}
