package qasm

import "fmt"

// Limits on a circuit. Each is reported by an [Error] that states it.
const (
	// MaxSourceBytes bounds the text of a circuit.
	MaxSourceBytes = 4 << 20
	// MaxActiveQubits bounds the qubits that gates act on.
	MaxActiveQubits = 24
	// MaxDeclaredQubits bounds the qubits declared, used or not.
	MaxDeclaredQubits = 1 << 16
	// MaxBits bounds classical storage: registers and variables together.
	MaxBits = 1 << 14
	// MaxOps bounds the operations left after expanding gates and for loops.
	MaxOps = 500_000
	// MaxNameBytes bounds an identifier.
	MaxNameBytes = 1024
	// MaxNesting bounds the depth of blocks, expressions and gate definitions.
	MaxNesting = 2000

	// maxExpansionSteps bounds the work of Bind. MaxOps alone would not: empty
	// gates and loops can expand exponentially into nothing.
	maxExpansionSteps = 10_000_000
	// maxDepth bounds the compiler's recursion, since nothing recovers from a stack's overflow. MaxNesting alone would
	// not: blocks, subroutines, gates and expressions lie in each other, and a listing nests each case of a switch.
	maxDepth = 5 * MaxNesting
)

// Error is a mistake in a circuit, or a limit that it passes.
type Error struct {
	Line    int // from 1
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Message) }

func errorAt(line int, format string, args ...any) error {
	return &Error{Line: line, Message: fmt.Sprintf(format, args...)}
}

// Circuit is a program with its inputs bound, ready to run from Ops[0] with
// every qubit and bit at zero.
type Circuit struct {
	// Qubits counts the qubits that some gate acts on. They are renumbered
	// from 0; all others need no place in the state.
	Qubits int
	// Spares counts the measured qubits whose only gate is id, with which tools pad wide registers.
	// An error can only flip one, so it needs only a bit.
	Spares int
	// Bits is the size of the [Memory] that a run needs.
	Bits int
	// Registers lists the classical outputs in order of declaration.
	Registers []Register
	Ops       []Op
}

// Register is a run of output bits. Bits declared singly, one after another,
// form one register with no name, as Qiskit prints them.
type Register struct {
	Name  string
	Cells []int // positions in Memory, bit 0 first
}

// Memory is the classical state of a run: one byte, 0 or 1, for each bit.
type Memory []byte

// Unknown marks a bit in a rehearsal, which measures nothing. An operation that reads it fails.
const Unknown = 2

// Outcome prints the registers in Qiskit's order: last declared first, one
// space between them, and bit 0 of each rightmost.
func (c *Circuit) Outcome(memory Memory) string {
	text := make([]byte, 0, len(memory)+len(c.Registers))
	for r := len(c.Registers) - 1; r >= 0; r-- {
		cells := c.Registers[r].Cells
		for i := len(cells) - 1; i >= 0; i-- {
			text = append(text, '0'+memory[cells[i]])
		}
		if r > 0 {
			text = append(text, ' ')
		}
	}
	return string(text)
}

// OpKind says what an [Op] does.
type OpKind uint8

// The kinds of operation.
const (
	// OpGate applies Gate.
	OpGate OpKind = iota
	// OpMeasure measures Qubit into Cell.
	OpMeasure
	// OpReset returns Qubit to |0>.
	OpReset
	// OpClassical is an assignment or a jump: see [Op.Execute].
	OpClassical
	// OpID is so many Times the gate id on a Spare. It does nothing, but may fail like any other gate.
	OpID
)

// None stands for no qubit or no cell. Measuring qubit None gives 0, unless it is a spare, and a
// measurement into cell None is discarded.
const None = -1

// Op is one step of a circuit.
type Op struct {
	Kind  OpKind
	Line  int
	Gate  Gate
	Qubit int
	Cell  int
	// Jump is the index at which a classical operation may continue; it is
	// None for one that always goes on to the next.
	Jump int
	// Cost is the number of expression nodes and bits that Execute visits.
	Cost int
	// Spare says which of the circuit's spares, from 1, stands for Qubit. It is 0 for none.
	Spare, Times int

	// effect updates memory and reports whether to jump.
	effect func(Memory) (jump bool, err error)
}

// Execute runs the classical operation at index pc, and returns the index of
// the operation that follows it.
func (op *Op) Execute(pc int, memory Memory) (next int, err error) {
	jump, err := op.effect(memory)
	switch {
	case err != nil:
		return 0, errorAt(op.Line, "%v", err)
	case jump:
		return op.Jump, nil
	}
	return pc + 1, nil
}

// Gate is a one-qubit unitary with any number of controls. Every OpenQASM gate
// expands into a sequence of these.
type Gate struct {
	Matrix Matrix
	Target int
	// The gate acts where the qubits in the mask Controls equal ControlValues.
	Controls, ControlValues uint32
}
