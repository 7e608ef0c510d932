package qasm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Compile parses source and binds its inputs.
func Compile(source string, inputs map[string]float64) (*Circuit, error) {
	program, err := Parse(source)
	if err != nil {
		return nil, err
	}
	return program.Bind(inputs)
}

// Bind gives every input a value and expands the program into a circuit. An
// input that Qiskit renamed also answers to its original name: _θ_0_ to θ[0],
// and t_0, numbered because t is a gate, to t.
func (p *Program) Bind(inputs map[string]float64) (*Circuit, error) {
	return p.BindContext(context.Background(), inputs)
}

// BindContext is Bind, but gives up when the context ends. A short program can take a second to expand.
func (p *Program) BindContext(ctx context.Context, inputs map[string]float64) (*Circuit, error) {
	c, err := p.start(ctx, inputs)
	if err != nil {
		return nil, err
	}
	if err := c.statements(p.statements); err != nil {
		return nil, err
	}
	return c.finish(), nil
}

func (p *Program) start(ctx context.Context, inputs map[string]float64) (*compiler, error) {
	values, err := p.matchInputs(inputs)
	if err != nil {
		return nil, err
	}
	c := newCompiler(p, values)
	c.library, c.stopped = library(), ctx.Err
	return c, nil
}

func (p *Program) matchInputs(inputs map[string]float64) (map[string]float64, error) {
	declared, numbered := map[string]bool{}, map[string][]string{}
	for _, name := range p.inputs {
		declared[name] = true
		stem, hasNumber := strings.CutSuffix(strings.TrimRight(name, "0123456789"), "_")
		if _, given := inputs[name]; hasNumber && !given {
			numbered[stem] = append(numbered[stem], name)
		}
	}
	values := map[string]float64{}
	for _, given := range slices.Sorted(maps.Keys(inputs)) {
		name := given
		switch {
		case declared[given]:
		case len(numbered[given]) == 1:
			name = numbered[given][0]
		default:
			name = exportedName(given)
		}
		_, repeated := values[name]
		switch {
		case !declared[name]:
			return nil, fmt.Errorf("the circuit has no input %q; its inputs are %v", given, p.inputs)
		case repeated:
			return nil, fmt.Errorf("input %q is given twice", name)
		case !finite(inputs[given]):
			return nil, fmt.Errorf("input %q is %v: it must be a finite number", given, inputs[given])
		}
		values[name] = inputs[given]
	}
	return values, nil
}

// exportedName is how Qiskit spells a name that is not a valid identifier.
func exportedName(name string) string {
	return "_" + strings.Map(func(r rune) rune {
		if continuesName(r) {
			return r
		}
		return '_'
	}, name)
}

// compiler walks a program once, and emits its operations.
type compiler struct {
	program *Program
	inputs  map[string]float64
	circuit Circuit
	ops     []Op
	steps   int // spent of maxExpansionSteps
	depth   int // of maxDepth
	stopped func() error
	// lister, if set, takes all but the classical operations.
	lister *lister

	globals, scope *scope
	// outer is the latest definitionScope, until a global hides a constant.
	outer *scope
	// Gates are looked up in the gate being expanded, the circuit, then the library.
	callees, gates, library map[string]*gate
	loop                    *loop // the innermost one
	subroutines             map[string]*subroutine
	frames                  []*frame // the calls being expanded, outermost first
	calls                   int      // those, and the calls whose arguments are being compiled

	declaredQubits int
	active         map[int]int // declared qubit to simulated qubit
	nextCell       int
	// jumps says that a jump has been emitted, so the run may skip what is being compiled.
	jumps bool
}

func newCompiler(program *Program, inputs map[string]float64) *compiler {
	globals := &scope{symbols: map[string]symbol{}}
	return &compiler{
		program: program, inputs: inputs, globals: globals, scope: globals,
		gates: map[string]*gate{}, subroutines: map[string]*subroutine{}, active: map[int]int{}, stopped: func() error { return nil },
	}
}

func (c *compiler) spend(line, steps int) error {
	if c.steps += steps; c.steps > maxExpansionSteps {
		return errorAt(line, "expanding gates and loops takes over the limit of %d steps", maxExpansionSteps)
	}
	return c.stopped()
}

// descend begins a level of recursion, which ascend ends even if it fails.
func (c *compiler) descend(line int) error {
	if c.depth++; c.depth > maxDepth {
		return errorAt(line, "blocks, cases, calls and expressions together nest over the limit of %d levels", maxDepth)
	}
	return nil
}

func (c *compiler) ascend() { c.depth-- }

func (c *compiler) emit(ops ...Op) error {
	for _, op := range ops {
		if c.lister != nil && op.Kind != OpClassical {
			if err := c.lister.addOp(op); err != nil {
				return err
			}
			continue
		}
		if len(c.ops) == MaxOps {
			return errorAt(op.Line, "the circuit expands to over the limit of %d operations", MaxOps)
		}
		c.ops = append(c.ops, op)
	}
	return nil
}

// relocate attributes an error to a line.
func relocate(err error, line int) error {
	if located, ok := errors.AsType[*Error](err); ok {
		return &Error{Line: line, Message: located.Message}
	}
	return errorAt(line, "%v", err)
}

func (c *compiler) statements(statements []statement) error {
	if len(statements) == 0 {
		return nil
	}
	defer c.ascend()
	if err := c.descend(statements[0].line); err != nil {
		return err
	}
	if c.lister != nil {
		statements = c.program.withoutSwitchDummies(statements)
	}
	for _, s := range statements {
		if err := c.spend(s.line, 1); err != nil {
			return err
		}
		if err := c.statement(s.line, s.node); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiler) statement(line int, node any) error {
	if c.lister != nil {
		if listed, err := c.list(line, node); listed {
			return err
		}
	}
	switch s := node.(type) {
	case declaration:
		return c.declare(line, s)
	case alias:
		target, err := c.reference(s.target)
		if err != nil {
			return err
		}
		return c.define(line, s.name, target)
	case gateDefinition:
		return c.defineGate(line, s)
	case subroutine:
		return c.defineSubroutine(line, s)
	case subroutineExit:
		return c.leaveSubroutine(line, s.result)
	case gateCall:
		return c.callGate(line, s)
	case assignment:
		return c.assignment(line, s)
	case reset:
		return c.broadcast(line, []*expr{s.operand}, func(qubits []int) error {
			return c.emit(Op{Kind: OpReset, Line: line, Qubit: qubits[0], Cell: None})
		})
	case idle:
		for _, operand := range s.operands {
			if _, err := c.qubits(operand); err != nil {
				return err
			}
		}
		return nil
	case block:
		return c.block(s.body, nil)
	case conditional:
		return c.conditional(s)
	case whileLoop:
		return c.whileLoop(line, s)
	case forLoop:
		return c.forLoop(line, s)
	case loopExit:
		return c.exitLoop(line, s.keyword)
	case selector:
		return c.selector(line, s)
	}
	panic(fmt.Sprintf("qasm: the parser made an unknown statement, %T", node))
}

func (c *compiler) assignment(line int, a assignment) error {
	if a.target == nil {
		return c.measure(line, a.source.args[0], nil)
	}
	target, err := c.reference(a.target)
	if err != nil {
		return err
	}
	return c.assign(line, target, a.source)
}

func (c *compiler) assign(line int, target symbol, source *expr) error {
	if target.kind == typeQubit || target.constant != nil {
		return errorAt(line, "only bits and variables can be assigned to")
	}
	if source.kind == exprMeasure {
		return c.measure(line, source.args[0], &target)
	}
	f, err := c.formulaFor(cmp.Or(target.typeName, "bit"), len(target.cells), source) // A piece of any variable is bits.
	if err != nil {
		return err
	}
	return c.emitStore(line, target, f)
}

func (c *compiler) emitStore(line int, target symbol, f formula) error {
	effect := func(memory Memory) (bool, error) {
		v, err := f.evaluate(memory)
		if err != nil {
			return false, err
		}
		return false, store(memory, target.cells, target.kind, v)
	}
	return c.emit(Op{Kind: OpClassical, Line: line, Jump: None, Cost: f.cost + len(target.cells), effect: effect})
}

// measure drops the results if target is nil.
func (c *compiler) measure(line int, operand *expr, target *symbol) error {
	qubits, err := c.qubits(operand)
	if err != nil {
		return err
	}
	if target != nil && len(target.cells) != len(qubits) {
		return errorAt(line, "cannot measure %d qubits into %d bits", len(qubits), len(target.cells))
	}
	for i, qubit := range qubits {
		op := Op{Kind: OpMeasure, Line: line, Qubit: qubit, Cell: None}
		if target != nil {
			op.Cell = target.cells[i]
		}
		if err := c.emit(op); err != nil {
			return err
		}
	}
	return nil
}
