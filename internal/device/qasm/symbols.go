package qasm

import (
	"slices"
	"strconv"
	"strings"
)

// symbol is what a name or an indexed name stands for: a constant, or some
// qubits, or the cells of Memory that hold a classical value.
type symbol struct {
	kind     typeKind
	cells    []int // lowest bit first; never modified
	constant *value
	// typeName is that of a whole variable's or constant's declaration, or else empty.
	typeName string
}

// constantSymbol has no cells, whatever its type, and so is treated like a float.
func constantSymbol(v value) symbol { return symbol{kind: typeFloat, constant: &v} }

type scope struct {
	parent  *scope
	symbols map[string]symbol
}

func (c *compiler) define(line int, name string, s symbol) error {
	if _, taken := c.scope.symbols[name]; taken {
		return errorAt(line, "%q is already declared", name)
	}
	if c.scope.symbols == nil {
		c.scope.symbols = map[string]symbol{}
	}
	c.scope.symbols[name] = s
	if _, hides := constants[name]; hides && c.scope == c.globals {
		c.outer = nil
	}
	return nil
}

// definitionScope is what a gate or subroutine that is defined now will see. A later global cannot hide a constant from it.
func (c *compiler) definitionScope() *scope {
	if c.outer == nil {
		c.outer = &scope{parent: c.globals, symbols: map[string]symbol{}}
		for name, v := range constants {
			if _, hidden := c.globals.symbols[name]; !hidden {
				c.outer.symbols[name] = constantSymbol(v)
			}
		}
	}
	return c.outer
}

func (c *compiler) lookUp(line int, name string) (symbol, error) {
	for s := c.scope; s != nil; s = s.parent {
		if found, ok := s.symbols[name]; ok {
			if s == c.globals && len(c.frames) > 0 && found.kind != typeQubit && found.constant == nil {
				return symbol{}, errorAt(line, "a subroutine cannot see the variable %q: pass it as an argument", name)
			}
			return found, nil
		}
		c.steps++
	}
	if v, ok := constants[name]; ok {
		return constantSymbol(v), nil
	}
	if digits, ok := strings.CutPrefix(name, "$"); ok {
		// Physical qubits are numbered after all that can be declared.
		if n, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return symbol{kind: typeQubit, cells: []int{MaxDeclaredQubits + int(n)}}, nil
		}
		return symbol{}, errorAt(line, "physical qubits run from $0 to $65535")
	}
	return symbol{}, errorAt(line, "%q is not declared", name)
}

// resolveType returns a type's kind, and its width in bits or qubits.
func (c *compiler) resolveType(line int, t typeSpec) (kind typeKind, width int, err error) {
	switch t.name {
	case "qubit":
		width, err = c.size(t.size, 1, MaxDeclaredQubits)
		return typeQubit, width, err
	case "bool":
		return typeBool, 1, nil
	case "bit":
		width, err = c.size(t.size, 1, MaxBits)
		return typeUnsigned, width, err
	case "uint":
		width, err = c.size(t.size, 64, MaxBits)
		return typeUnsigned, width, err
	case "int":
		width, err = c.size(t.size, 64, MaxBits)
		return typeSigned, width, err
	case "float", "angle":
		return typeFloat, 64, nil
	}
	return 0, 0, errorAt(line, "type %q is not supported", t.name)
}

// size evaluates a count, which is fallback if it was left out.
func (c *compiler) size(e *expr, fallback, limit int) (int, error) {
	if e == nil {
		return fallback, nil
	}
	n, err := c.integer(e)
	if err == nil && (n < 0 || n > limit) {
		err = errorAt(e.line, "size %d is not between 0 and the limit of %d", n, limit)
	}
	return n, err
}

func (c *compiler) declare(line int, d declaration) error {
	kind, width, err := c.resolveType(line, d.typ)
	switch {
	case err != nil:
		return err
	case (kind == typeQubit || d.qualifier == "input") && c.scope != c.globals:
		return errorAt(line, "qubits and inputs must be declared at the top level")
	case kind == typeQubit && (d.initial != nil || d.qualifier != ""):
		return errorAt(line, "a qubit cannot be given a value")
	case kind == typeQubit:
		if c.declaredQubits += width; c.declaredQubits > MaxDeclaredQubits {
			return errorAt(line, "the circuit declares over the limit of %d qubits", MaxDeclaredQubits)
		}
		return c.define(line, d.name, symbol{kind: kind, cells: sequence(c.declaredQubits-width, width)})
	}
	initial, err := c.initialValue(line, d, kind, width)
	if err != nil {
		return err
	}
	return c.declareValue(line, d, kind, width, initial)
}

// declareValue makes a constant if it can, and otherwise a variable.
func (c *compiler) declareValue(line int, d declaration, kind typeKind, width int, initial *formula) error {
	isOutput := d.typ.name == "bit" && c.scope == c.globals && d.qualifier != "input" && d.qualifier != "const"
	unchanging := !c.program.assigned[d.name] && (d.typ.name != "bit" || d.qualifier == "input")
	switch {
	case initial != nil && initial.constant != nil && (d.qualifier == "const" || unchanging):
		v, err := convert(*initial.constant, kind, width)
		if err != nil {
			return relocate(err, line)
		}
		constant := constantSymbol(v)
		constant.typeName = d.typ.name
		return c.define(line, d.name, constant)
	case d.qualifier == "const":
		return errorAt(line, "constant %q needs a value that is known before the circuit runs", d.name)
	}
	variable, err := c.allocate(line, kind, width, initial)
	if err != nil {
		return err
	}
	if variable.typeName = d.typ.name; isOutput {
		c.addOutput(d, variable.cells)
	}
	if d.initial != nil && d.initial.kind == exprMeasure {
		if err := c.assign(line, variable, d.initial); err != nil {
			return err
		}
	}
	return c.define(line, d.name, variable)
}

// initialValue returns nil for a variable that starts at zero or from a measurement.
func (c *compiler) initialValue(line int, d declaration, kind typeKind, width int) (*formula, error) {
	if d.qualifier == "input" {
		given, ok := c.inputs[d.name]
		if !ok {
			return nil, errorAt(line, "input %q has no value; the circuit's inputs are %v", d.name, c.program.inputs)
		}
		v, err := convertWhole(floatValue(given), kind, width)
		if err != nil {
			return nil, errorAt(line, "input %q: %v; give bits as their number, such as 6 or 0b0110", d.name, err)
		}
		return new(constantFormula(v)), nil
	}
	if d.initial == nil || d.initial.kind == exprMeasure {
		return nil, nil
	}
	f, err := c.formulaFor(d.typ.name, width, d.initial)
	return &f, err
}

// allocate finds cells for a variable, and gives them their initial value.
func (c *compiler) allocate(line int, kind typeKind, width int, initial *formula) (symbol, error) {
	variable := symbol{kind: kind, cells: sequence(c.nextCell, width)}
	// Blocks give their cells back, and a loop enters its block many times.
	if mayBeDirty := c.nextCell < c.circuit.Bits || c.scope != c.globals; mayBeDirty && initial == nil {
		initial = new(constantFormula(falseValue))
	}
	if c.nextCell += width; c.nextCell > MaxBits {
		return symbol{}, errorAt(line, "registers and variables take over the limit of %d bits", MaxBits)
	}
	c.circuit.Bits = max(c.circuit.Bits, c.nextCell)
	if err := c.spend(line, width); err != nil || initial == nil {
		return variable, err
	}
	return variable, c.emitStore(line, variable, *initial)
}

func (c *compiler) addOutput(d declaration, cells []int) {
	registers := c.circuit.Registers
	switch last := len(registers) - 1; {
	case len(cells) == 0:
	case d.typ.size != nil:
		c.circuit.Registers = append(registers, Register{Name: d.name, Cells: cells})
	case last >= 0 && registers[last].Name == "":
		registers[last].Cells = append(registers[last].Cells, cells...)
	default:
		c.circuit.Registers = append(registers, Register{Cells: slices.Clone(cells)})
	}
}

func sequence(first, length int) []int {
	numbers := make([]int, length)
	for i := range numbers {
		numbers[i] = first + i
	}
	return numbers
}

func (c *compiler) qubits(e *expr) ([]int, error) {
	s, err := c.reference(e)
	if err == nil && s.kind != typeQubit {
		err = errorAt(e.line, "expected qubits, found a classical value")
	}
	return s.cells, err
}

// reference resolves a name, a selection from one, or a concatenation.
func (c *compiler) reference(e *expr) (symbol, error) {
	if err := c.spend(e.line, 1); err != nil {
		return symbol{}, err
	}
	switch {
	case e.kind == exprName:
		return c.lookUp(e.line, e.text)
	case e.kind == exprIndex:
		whole, err := c.register(e.args[0])
		if err != nil {
			return symbol{}, err
		}
		whole.cells, err = c.selectCells(whole.cells, e.args[1])
		return whole, err
	case e.kind == exprSet || e.kind == exprBinary && e.text == "++":
		return c.concatenate(e)
	}
	return symbol{}, errorAt(e.line, "expected qubits or bits")
}

// register resolves something that can be split into qubits or bits.
func (c *compiler) register(e *expr) (symbol, error) {
	s, err := c.reference(e)
	switch {
	case err != nil:
		return symbol{}, err
	case s.kind == typeFloat:
		return symbol{}, errorAt(e.line, "a constant or a float cannot be sliced, joined or used as qubits")
	case s.kind != typeQubit:
		s.kind, s.typeName = typeUnsigned, ""
	}
	return s, nil
}

func (c *compiler) concatenate(e *expr) (symbol, error) {
	var joined symbol
	for i, arg := range e.args {
		part, err := c.register(arg)
		if err != nil {
			return symbol{}, err
		}
		if i > 0 && part.kind != joined.kind {
			return symbol{}, errorAt(e.line, "qubits and bits cannot be joined")
		}
		if err := c.spend(e.line, len(part.cells)); err != nil {
			return symbol{}, err
		}
		joined = symbol{kind: part.kind, cells: append(joined.cells, part.cells...)}
	}
	return joined, nil
}

func (c *compiler) selectCells(cells []int, selection *expr) ([]int, error) {
	indices, err := c.indices(selection, len(cells))
	if err != nil {
		return nil, err
	}
	for i, index := range indices {
		if index < -len(cells) || index >= len(cells) {
			return nil, errOutside(selection.line, index, len(cells))
		}
		indices[i] = cells[(index+len(cells))%len(cells)]
	}
	return indices, nil
}

func (c *compiler) indices(selection *expr, size int) ([]int, error) {
	elements := []*expr{selection}
	switch selection.kind {
	case exprRange:
		return c.span(selection, size)
	case exprSet:
		elements = selection.args
	}
	indices := make([]int, len(elements))
	for i, element := range elements {
		var err error
		if indices[i], err = c.integer(element); err != nil {
			return nil, err
		}
	}
	return indices, nil
}

// span lists a range, both ends included. In a register of the given size,
// negative ends count from the back; a loop's range has size 0.
func (c *compiler) span(e *expr, size int) ([]int, error) {
	bounds := [3]int{0, 1, -1}
	for i, arg := range e.args {
		if arg != nil {
			var err error
			if bounds[i], err = c.integer(arg); err != nil {
				return nil, err
			}
		}
	}
	start, step, end := bounds[0], bounds[1], bounds[2]
	if step == 0 {
		return nil, errorAt(e.line, "the step of a range is 0")
	}
	if step < 0 && e.args[0] == nil {
		start = -1
	}
	if step < 0 && e.args[2] == nil {
		end = 0
	}
	if before := min(start, end); size > 0 && before < -size {
		return nil, errOutside(e.line, before, size)
	}
	if start < 0 {
		start += size
	}
	if end < 0 {
		end += size
	}
	var indices []int
	for i := start; step > 0 && i <= end || step < 0 && i >= end; i += step {
		if len(indices) == MaxOps {
			return nil, errorAt(e.line, "the range is over the limit of %d values", MaxOps)
		}
		indices = append(indices, i)
	}
	// selectCells checks what is selected. An empty tail may start just past the back.
	if past := max(start, end); size > 0 && past > size && len(indices) == 0 {
		return nil, errOutside(e.line, past, size)
	}
	return indices, c.spend(e.line, len(indices))
}

func errOutside(line, index, size int) error {
	return errorAt(line, "index %d is outside a register of size %d", index, size)
}
