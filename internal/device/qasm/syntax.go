package qasm

import "slices"

type exprKind uint8

const (
	exprLiteral exprKind = iota // literal
	exprName                    // text
	exprUnary                   // text args[0]
	exprBinary                  // args[0] text args[1]
	exprCall                    // text(args...)
	exprCast                    // cast(args[0])
	exprIndex                   // args[0][args[1]]
	exprRange                   // args[0]:args[1]:args[2] as start, step, end; any may be nil
	exprSet                     // {args...}
	exprMeasure                 // measure args[0]
)

// expr is a node of an expression; exprKind says which fields it uses.
type expr struct {
	kind    exprKind
	line    int
	depth   int
	text    string
	literal *value
	cast    *typeSpec
	args    []*expr
}

// mentions reports whether any of the names is in the expression, which may be nil.
func (e *expr) mentions(names []string) bool {
	return e != nil && (e.kind == exprName && slices.Contains(names, e.text) ||
		slices.ContainsFunc(e.args, func(arg *expr) bool { return arg.mentions(names) }))
}

// typeSpec is a type as written, such as uint[8]. size is nil if it has none.
type typeSpec struct {
	name string
	size *expr
}

// statement is one of the types below, with the line it starts on.
type statement struct {
	line int
	node any
}

type (
	declaration struct {
		qualifier string // "input", "const" or none
		typ       typeSpec
		name      string
		initial   *expr
	}
	alias struct {
		name   string
		target *expr
	}
	gateDefinition struct {
		name           string
		params, qubits []string
		body           []statement
		opaque         bool
	}
	subroutine struct {
		name    string
		params  []declaration
		returns *typeSpec
		body    []statement
		outer   *scope // set in the compiler's copy
	}
	// subroutineExit is a return; its result may be nil.
	subroutineExit struct{ result *expr }
	// gateCall also covers a call of a subroutine, which has no operands.
	gateCall struct {
		modifiers      []modifier
		name           string
		args, operands []*expr
	}
	// assignment also covers measurement; its target is nil if the result is dropped.
	assignment struct{ target, source *expr }
	reset      struct{ operand *expr }
	// idle is a delay, or without one, a barrier. Only a listing keeps it.
	idle struct {
		delay    *duration
		operands []*expr
	}
	block       struct{ body []statement }
	conditional struct {
		condition       *expr
		then, otherwise []statement
	}
	whileLoop struct {
		condition *expr
		body      []statement
	}
	forLoop struct {
		variable string
		// typ has no name if it was left out.
		typ  typeSpec
		over *expr
		body []statement
	}
	loopExit struct{ keyword string }
	selector struct {
		subject   *expr
		cases     []selectorCase
		otherwise []statement
	}
)

func (call gateCall) mentions(names []string) bool {
	in := func(e *expr) bool { return e.mentions(names) }
	return slices.ContainsFunc(call.args, in) || slices.ContainsFunc(call.operands, in) ||
		slices.ContainsFunc(call.modifiers, func(m modifier) bool { return in(m.arg) })
}

// duration has no unit if it is anything but a plain length, such as 10ns.
type duration struct {
	length float64
	unit   string
}

type modifier struct {
	name string
	arg  *expr
}

type selectorCase struct {
	labels []*expr
	body   []statement
}
