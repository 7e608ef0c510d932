package qasm

import (
	"math"
	"slices"
)

// gate is something that can be called on qubits.
type gate struct {
	params, qubits int
	// A primitive applies matrix to its last qubit, controlled by the others.
	matrix func(args []float64) Matrix
	// A defined gate runs its body. callees fixes what each name in the body
	// meant at the definition, which rules out recursion.
	definition gateDefinition
	callees    map[string]*gate
	outer      *scope
	depth      int
	// usesParams is false for a defined gate whose body ignores its arguments.
	usesParams bool
}

func (g *gate) hasShapeOf(d gateDefinition) bool {
	return g != nil && g.params == len(d.params) && g.qubits == len(d.qubits)
}

func (c *compiler) lookUpGate(line int, name string) (*gate, error) {
	// The file's cu3 lacks a phase on its control, and its c3sqrtx is the inverse of Qiskit's.
	if own := c.callees[name] != nil || c.gates[name] != nil; !own && c.program.quantinuum && (name == "cu3" || name == "c3sqrtx") {
		return nil, errorAt(line, "gate %q is not supported with hqslib1.inc, which defines it differently from qelib1.inc: define it in the circuit", name)
	}
	for _, gates := range []map[string]*gate{c.callees, c.gates, c.library} {
		if g := gates[name]; g != nil {
			return g, nil
		}
	}
	return nil, errorAt(line, "gate %q is not defined", name)
}

func (c *compiler) defineGate(line int, d gateDefinition) error {
	switch {
	case c.scope != c.globals:
		return errorAt(line, "gates must be defined at the top level")
	case c.gates[d.name] != nil || c.subroutines[d.name] != nil:
		return errorAt(line, "gate %q is already defined", d.name)
	case d.opaque && c.library[d.name].hasShapeOf(d) && !slices.Contains(ionQNames, d.name):
		return nil
	case d.opaque && renamedDelay.MatchString(d.name) && c.library["delay"].hasShapeOf(d):
		c.gates[d.name] = c.library["delay"]
		return nil
	}
	g := &gate{params: len(d.params), qubits: len(d.qubits), definition: d, callees: map[string]*gate{}, outer: c.definitionScope()}
	for _, s := range d.body {
		switch node := s.node.(type) {
		case reset, idle: // Qiskit's version 2 export of initialize resets inside a gate
			g.usesParams = true
		case gateCall:
			if c.subroutines[node.name] != nil {
				return errorAt(s.line, "a gate definition can only call other gates")
			}
			callee, err := c.lookUpGate(s.line, node.name)
			if err != nil {
				return err
			}
			g.callees[node.name], g.depth = callee, max(g.depth, callee.depth+1+len(node.modifiers))
			g.usesParams = g.usesParams || node.mentions(d.params)
		default:
			return errorAt(s.line, "a gate definition can only call other gates")
		}
	}
	if g.depth > MaxNesting {
		return errorAt(line, "gate definitions nest over the limit of %d levels", MaxNesting)
	}
	c.gates[d.name] = g
	return nil
}

// callGate applies a gate once, or once for each qubit of its register operands.
func (c *compiler) callGate(line int, call gateCall) error {
	if s := c.subroutines[call.name]; s != nil && c.callees[call.name] == nil {
		if len(call.operands)+len(call.modifiers) > 0 {
			return errorAt(line, "subroutine %q takes no modifiers, and takes its qubits in the parentheses", call.name)
		}
		_, err := c.call(line, s, call.args)
		return err
	}
	g, err := c.lookUpGate(line, call.name)
	if err != nil {
		return err
	}
	// Qiskit exports a large mcx with calls that leave out the arguments which a definition ignores.
	if omitted := len(call.args) == 0 && g.definition.body != nil && !g.usesParams; len(call.args) != g.params && !omitted {
		return errorAt(line, "gate %q takes %d arguments, not %d", call.name, g.params, len(call.args))
	}
	args := make([]float64, g.params)
	for i, arg := range call.args {
		if args[i], err = c.real(arg); err != nil {
			return err
		}
	}
	modifiers, controls, err := c.bindModifiers(call.modifiers)
	if err != nil {
		return err
	}
	if want := g.qubits + controls; len(call.operands) != want {
		return errorAt(line, "gate %q acts on %d qubits here, not %d", call.name, want, len(call.operands))
	}
	return c.broadcast(line, call.operands, func(qubits []int) error {
		if c.lister != nil {
			return c.listGate(line, call.name, g, args, modifiers, qubits)
		}
		return c.applyModified(line, g, args, modifiers, qubits)
	})
}

func (c *compiler) broadcast(line int, operands []*expr, apply func(qubits []int) error) error {
	registers := make([][]int, len(operands))
	repeats := 1
	for i, operand := range operands {
		var err error
		if registers[i], err = c.qubits(operand); err != nil {
			return err
		}
		if size := len(registers[i]); size != 1 {
			if repeats != 1 && repeats != size {
				return errorAt(line, "registers of %d and %d qubits cannot be paired", repeats, size)
			}
			repeats = size
		}
	}
	for n := range repeats {
		if err := c.spend(line, 1+len(registers)); err != nil {
			return err
		}
		qubits := make([]int, len(registers))
		for i, register := range registers {
			qubits[i] = register[n%len(register)]
		}
		if len(qubits) > 1 && len(slices.Compact(slices.Sorted(slices.Values(qubits)))) < len(qubits) {
			return errorAt(line, "a gate is given the same qubit twice")
		}
		if err := apply(qubits); err != nil {
			return err
		}
	}
	return nil
}

// boundModifier either adds controls or raises to a power; inv is the power -1.
type boundModifier struct {
	controls int
	negated  bool
	exponent float64
}

func (c *compiler) bindModifiers(modifiers []modifier) (bound []boundModifier, controls int, err error) {
	for _, m := range modifiers {
		var b boundModifier
		switch m.name {
		case "inv":
			b.exponent = -1
		case "pow":
			b.exponent, err = c.real(m.arg)
		default:
			b.negated = m.name == "negctrl"
			b.controls, err = c.size(m.arg, 1, MaxActiveQubits)
			if err == nil && b.controls == 0 {
				err = errorAt(m.arg.line, "%s needs at least one qubit", m.name)
			}
		}
		if err != nil {
			return nil, 0, err
		}
		bound, controls = append(bound, b), controls+b.controls
	}
	return bound, controls, nil
}

// applyModified emits the gate without its first modifier, then rewrites what
// it emitted.
func (c *compiler) applyModified(line int, g *gate, args []float64, modifiers []boundModifier, qubits []int) error {
	if len(modifiers) == 0 {
		return c.apply(line, g, args, qubits)
	}
	m, start := modifiers[0], len(c.ops)
	if err := c.applyModified(line, g, args, modifiers[1:], qubits[m.controls:]); err != nil {
		return err
	}
	if err := c.spend(line, 1+len(c.ops)-start); err != nil {
		return err
	}
	if slices.ContainsFunc(c.ops[start:], func(op Op) bool { return op.Kind != OpGate && op.Kind != OpID }) {
		return errorAt(line, "a gate that resets a qubit cannot take a modifier")
	}
	if m.controls > 0 {
		return c.addControls(line, start, qubits[:m.controls], m.negated)
	}
	return c.raise(line, start, m.exponent)
}

func (c *compiler) apply(line int, g *gate, args []float64, qubits []int) error {
	if g.definition.opaque {
		return errorAt(line, "gate %q is opaque: define what it does", g.definition.name)
	}
	if g.matrix != nil {
		return c.applyPrimitive(line, g, args, qubits)
	}
	if g == c.library["id"] && c.lister == nil { // Its qubit may never be simulated, so finish gives it its target.
		return c.emit(Op{Kind: OpID, Line: line, Qubit: qubits[0], Times: 1})
	}
	if len(g.definition.body) == 0 {
		return nil
	}
	local := &scope{parent: g.outer, symbols: map[string]symbol{}}
	for i, name := range g.definition.params {
		local.symbols[name] = constantSymbol(floatValue(args[i]))
	}
	for i, name := range g.definition.qubits {
		local.symbols[name] = symbol{kind: typeQubit, cells: qubits[i : i+1]}
	}
	outerScope, outerCallees := c.scope, c.callees
	defer func() { c.scope, c.callees = outerScope, outerCallees }()
	c.scope, c.callees = local, g.callees
	if c.library[g.definition.name] != g {
		return c.statements(g.definition.body)
	}
	// The library's own line numbers would mean nothing to the reader.
	start := len(c.ops)
	if err := c.statements(g.definition.body); err != nil {
		return relocate(err, line)
	}
	for i := start; i < len(c.ops); i++ {
		c.ops[i].Line = line
	}
	return nil
}

func (c *compiler) applyPrimitive(line int, g *gate, args []float64, qubits []int) error {
	for _, arg := range args {
		if !finite(arg) {
			return errorAt(line, "a gate's argument is %v: it must be a finite real number", arg)
		}
	}
	// A global phase has no target until a control gives it one.
	op := Op{Kind: OpGate, Line: line, Gate: Gate{Matrix: g.matrix(args), Target: None}}
	if len(qubits) == 0 {
		return c.emit(op)
	}
	last, start := len(qubits)-1, len(c.ops)
	var err error
	if op.Gate.Target, err = c.activate(line, qubits[last]); err != nil {
		return err
	}
	if err := c.emit(op); err != nil {
		return err
	}
	return c.addControls(line, start, qubits[:last], false)
}

// activate gives a declared qubit its place in the simulated state.
func (c *compiler) activate(line, qubit int) (int, error) {
	index, known := c.active[qubit]
	if !known {
		if index = len(c.active); index == MaxActiveQubits {
			return 0, errorAt(line, "gates act on more than the limit of %d qubits", MaxActiveQubits)
		}
		c.active[qubit] = index
	}
	return index, nil
}

// addControls makes the gates from ops[start] on depend on the given qubits.
func (c *compiler) addControls(line, start int, qubits []int, negated bool) error {
	for _, qubit := range qubits {
		control, err := c.activate(line, qubit)
		if err != nil {
			return err
		}
		for i := start; i < len(c.ops); i++ {
			if op := &c.ops[i]; op.Kind == OpID {
				target, err := c.activate(line, op.Qubit)
				if err != nil {
					return err
				}
				*op = identityOn(target, op.Line)
			}
			g := &c.ops[i].Gate
			switch {
			case g.Target == control || g.Controls&(1<<control) != 0:
				return errorAt(line, "a gate acts on its own control qubit")
			case g.Target == None && negated:
				g.Target, g.Matrix[3] = control, 1
			case g.Target == None:
				g.Target, g.Matrix[0] = control, 1
			case negated:
				g.Controls |= 1 << control
			default:
				g.Controls |= 1 << control
				g.ControlValues |= 1 << control
			}
		}
	}
	return nil
}

// raise replaces the gates from ops[start] on by their product to a power.
func (c *compiler) raise(line, start int, exponent float64) error {
	ops := slices.Clone(c.ops[start:])
	c.ops = c.ops[:start]
	switch {
	case !finite(exponent * math.Pi):
		return errorAt(line, "the exponent of pow is out of range: %v", exponent)
	case len(ops) == 0:
		return nil
	}
	ids := slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return op.Kind != OpID })
	if g, ok := merge(slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return op.Kind == OpID })); ok {
		g.Matrix = g.Matrix.power(exponent)
		if len(ids) == len(ops) {
			return c.emit(ids...)
		}
		return c.emit(append(ids, Op{Kind: OpGate, Line: line, Gate: g})...)
	}
	if exponent != math.Trunc(exponent) {
		return errorAt(line, "a fractional pow is supported only for gates with one target qubit")
	}
	if exponent < 0 {
		slices.Reverse(ops)
		for i := range ops {
			ops[i].Gate.Matrix = ops[i].Gate.Matrix.inverse()
		}
	}
	for left := math.Abs(exponent); left > 0; left-- {
		if err := c.emit(ops...); err != nil {
			return err
		}
	}
	return nil
}

// merge multiplies gates into one, if all have the same target and controls.
func merge(ops []Op) (product Gate, ok bool) {
	product = Gate{Matrix: Identity, Target: None}
	for i, op := range ops {
		g := op.Gate
		sameQubit := g.Target == product.Target || g.Target == None || product.Target == None
		if i > 0 && (!sameQubit || g.Controls != product.Controls || g.ControlValues != product.ControlValues) {
			return Gate{}, false
		}
		g.Matrix, g.Target = g.Matrix.Times(product.Matrix), max(g.Target, product.Target)
		product = g
	}
	return product, true
}
