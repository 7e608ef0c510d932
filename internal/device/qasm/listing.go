package qasm

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// Listing is a circuit in the terms of a real device's compiler: standard gates by name, delays, barriers and
// structured control flow. Inputs are bound, and the circuit's own gates, subroutines and for loops are expanded.
type Listing struct {
	// Qubits is one more than the highest qubit's number.
	Qubits int `json:"qubits"`
	// Physical says that the circuit chose the device's qubits, like $3. Otherwise they count from 0 as declared.
	Physical bool `json:"physical"`
	// Bits counts the classical bits, which start at 0.
	Bits int `json:"bits"`
	// Registers lists the bits of each output register, in order of declaration and bit 0 first.
	Registers    [][]int       `json:"registers"`
	Instructions []Instruction `json:"instructions"`
}

// Instruction is one step of a [Listing]. Its Name is a standard gate's, or one of these:
//
//	measure        Qubits[0] into Bits[0]
//	reset, barrier of Qubits; a barrier with none is across all
//	delay          of Qubits, for Params[0] Units
//	unitary        Matrix on the last of Qubits, where each other one equals its entry in Controls
//	if_else        Body if Condition holds, and otherwise Else
//	while_loop     Body while Condition holds
//	for_loop       Body, Count times
//	break_loop, continue_loop
//
// It may also name a gate that the device has declared as its own.
type Instruction struct {
	Name   string    `json:"name"`
	Qubits []int     `json:"qubits,omitempty"`
	Bits   []int     `json:"bits,omitempty"`
	Params []float64 `json:"params,omitempty"`
	// Unit is dt, ns, us, ms or s.
	Unit string `json:"unit,omitempty"`
	// Matrix is 2×2, row by row. Each entry is a real and an imaginary part.
	Matrix    [][2]float64  `json:"matrix,omitempty"`
	Controls  []int         `json:"controls,omitempty"`
	Condition *Condition    `json:"condition,omitempty"`
	Body      []Instruction `json:"body,omitempty"`
	Else      []Instruction `json:"else,omitempty"`
	Count     int           `json:"count,omitempty"`
	// Definition is what the circuit says that a gate of the device's own does, on qubits that count from 0 in the order
	// of Qubits. A circuit may give any gate that name. It is nil for an opaque gate.
	Definition []Instruction `json:"definition,omitzero"`
}

// maxTerms bounds the size of a listing's conditions, which one instruction can have thousands of.
const maxTerms = 2_000_000

func (c *Condition) terms() int {
	n := 1
	for i := range c.Args {
		n += c.Args[i].terms()
	}
	return n
}

// lister collects instructions, in place of the compiler's operations.
type lister struct {
	out   []Instruction // of the block being compiled
	total int
	// terms counts the parts of all conditions.
	terms int
	// bits numbers the cells that are used.
	bits              map[int]int
	highest           int
	physical, virtual bool
	own               []OwnGate
}

// List is [Program.BindContext] for a real device. It has no limit on active qubits, and refuses
// what needs a classical processor beside the device: variables that change while the circuit runs.
func (p *Program) List(ctx context.Context, inputs map[string]float64, own ...OwnGate) (*Listing, error) {
	c, err := p.start(ctx, inputs)
	if err != nil {
		return nil, err
	}
	l := &lister{bits: map[int]int{}, highest: None, own: own}
	c.lister = l
	if err := c.statements(p.statements); err != nil {
		return nil, err
	}
	if len(c.ops) > 0 {
		return nil, errorAt(c.ops[0].Line, unsupportedVariables)
	}
	listing := &Listing{Qubits: max(l.highest+1, 1), Physical: l.physical, Instructions: l.out, Registers: [][]int{}}
	for _, register := range c.circuit.Registers {
		listing.Registers = append(listing.Registers, l.number(register.Cells...))
	}
	listing.Bits = len(l.bits)
	return listing, nil
}

const unsupportedVariables = "this device does not support classical variables, assignments or return while the circuit runs: only measurements can set bits"

func (l *lister) number(cells ...int) []int {
	bits := make([]int, len(cells))
	for i, cell := range cells {
		if _, known := l.bits[cell]; !known {
			l.bits[cell] = len(l.bits)
		}
		bits[i] = l.bits[cell]
	}
	return bits
}

// add takes an instruction whose qubits are numbered as the compiler numbers them.
func (l *lister) add(line int, instruction Instruction) error {
	instruction.Qubits = slices.Clone(instruction.Qubits)
	for i, qubit := range instruction.Qubits {
		l.physical, l.virtual = l.physical || qubit >= MaxDeclaredQubits, l.virtual || qubit < MaxDeclaredQubits
		instruction.Qubits[i] = qubit % MaxDeclaredQubits
		l.highest = max(l.highest, instruction.Qubits[i])
	}
	l.out = append(l.out, instruction)
	if instruction.Condition != nil {
		l.terms += instruction.Condition.terms()
	}
	switch l.total++; {
	case l.terms > maxTerms:
		return errorAt(line, "the circuit's conditions expand to over the limit of %d terms", maxTerms)
	case l.total > MaxOps:
		return errorAt(line, "the circuit expands to over the limit of %d operations", MaxOps)
	case l.physical && l.virtual:
		return errorAt(line, "this device does not support declared and physical qubits in one circuit")
	}
	return nil
}

// addOp takes a measurement or a reset.
func (l *lister) addOp(op Op) error {
	if op.Kind == OpReset {
		return l.add(op.Line, Instruction{Name: "reset", Qubits: []int{op.Qubit}})
	}
	// A result that is dropped goes to a bit that no register has.
	return l.add(op.Line, Instruction{Name: "measure", Qubits: []int{op.Qubit}, Bits: l.number(op.Cell)})
}

func (c *compiler) listGate(line int, name string, g *gate, args []float64, modifiers []boundModifier, qubits []int) error {
	if slices.ContainsFunc(args, func(arg float64) bool { return !finite(arg) }) {
		if g != c.gates[name] || g == c.library["delay"] {
			return errorAt(line, "a gate's argument must be a finite real number")
		}
		// The circuit's own gate may ignore it, as Qiskit's state preparation does its complex amplitudes.
		if len(modifiers) == 0 {
			return c.apply(line, g, args, qubits)
		}
	}
	if len(modifiers) == 0 {
		standard, err := c.standardName(line, name, g, args)
		switch {
		case err != nil:
			return err
		case standard != "":
			return c.lister.add(line, Instruction{Name: standard, Qubits: qubits, Params: args})
		case c.lister.ownName(name, g) != "":
			return c.listOwn(line, c.lister.ownName(name, g), g, args, qubits)
		case g == c.library["delay"]:
			return c.lister.add(line, Instruction{Name: "delay", Qubits: qubits, Params: args, Unit: "dt"})
		}
		return c.listDefinition(line, g, args, qubits)
	}
	return c.listUnitaries(line, g, args, modifiers, qubits)
}

func (c *compiler) listDefinition(line int, g *gate, args []float64, qubits []int) error {
	if g.matrix == nil {
		return c.apply(line, g, args, qubits)
	}
	return c.listUnitaries(line, g, args, nil, qubits)
}

func (c *compiler) listUnitaries(line int, g *gate, args []float64, modifiers []boundModifier, qubits []int) error {
	ops, places, err := c.expand(line, g, args, modifiers, qubits)
	for _, op := range ops {
		if err == nil && op.Gate.Target != None {
			err = c.lister.add(line, unitary(op.Gate, places))
		}
	}
	return err
}

func unitary(g Gate, places []int) Instruction {
	instruction := Instruction{Name: "unitary"}
	for place, qubit := range places {
		if g.Controls>>place&1 != 0 {
			instruction.Qubits = append(instruction.Qubits, qubit)
			instruction.Controls = append(instruction.Controls, int(g.ControlValues>>place&1))
		}
	}
	instruction.Qubits = append(instruction.Qubits, places[g.Target])
	for _, entry := range g.Matrix {
		instruction.Matrix = append(instruction.Matrix, [2]float64{real(entry), imag(entry)})
	}
	return instruction
}

func (c *compiler) listIdle(line int, s idle) error {
	instruction := Instruction{Name: "barrier"}
	for _, operand := range s.operands {
		qubits, err := c.qubits(operand)
		if err != nil {
			return err
		}
		// It is one operation, but the listing keeps each qubit.
		if err := c.spend(line, len(qubits)); err != nil {
			return err
		}
		instruction.Qubits = append(instruction.Qubits, qubits...)
	}
	instruction.Qubits = slices.Compact(slices.Sorted(slices.Values(instruction.Qubits)))
	if s.delay != nil {
		if s.delay.unit == "" || len(instruction.Qubits) == 0 {
			return errorAt(line, "this device supports only delays of a plain length on named qubits, such as delay[100ns] q")
		}
		instruction.Name, instruction.Params, instruction.Unit = "delay", []float64{s.delay.length}, s.delay.unit
	}
	return c.lister.add(line, instruction)
}

// nested returns the instructions that compile lists, apart from those around them.
func (c *compiler) nested(line int, compile func() error) ([]Instruction, error) {
	outer := c.lister.out
	c.lister.out = nil
	err := compile()
	body := c.lister.out
	c.lister.out = outer
	if errors.Is(err, errReturned) {
		err = errorAt(line, unsupportedVariables)
	}
	return body, cmp.Or(err, c.stopped())
}
