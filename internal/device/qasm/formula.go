package qasm

import (
	"cmp"
	"errors"
	"math"
)

// formula is a compiled classical expression.
type formula struct {
	constant *value                      // if it is known before the run
	compute  func(Memory) (value, error) // otherwise
	cost     int
	// bits is how many, from the lowest, can be set if it is a string of bits. An integer has 0, since it may wrap.
	bits int
}

func constantFormula(v value) formula { return formula{constant: &v} }

// asBits marks a formula as a string of so many bits. A constant's leading zeros do not count.
func (f formula) asBits(length int) formula {
	if f.bits = length; f.constant != nil && !f.constant.isFloat() {
		f.bits = min(length, f.constant.integer.BitLen())
	}
	return f
}

func (f formula) evaluate(memory Memory) (value, error) {
	if f.constant != nil {
		return *f.constant, nil
	}
	return f.compute(memory)
}

// constant evaluates an expression that must not depend on the run.
func (c *compiler) constant(e *expr, realMaths bool) (value, error) {
	f, err := c.formula(e, realMaths)
	if err != nil {
		return value{}, err
	}
	if f.constant == nil {
		return value{}, errorAt(e.line, "gate arguments, indices and sizes must be known before the circuit runs: use literals, inputs, const or loop variables")
	}
	return *f.constant, nil
}

// real evaluates a gate's argument. Qiskit writes 1/2 there and means 0.5.
func (c *compiler) real(e *expr) (float64, error) {
	v, err := c.constant(e, true)
	return v.asFloat(), err
}

func (c *compiler) integer(e *expr) (int, error) {
	v, err := c.constant(e, false)
	if err != nil {
		return 0, err
	}
	f := v.unwrapped().asFloat()
	if f != math.Trunc(f) || math.Abs(f) > math.MaxInt32 {
		return 0, errorAt(e.line, "expected a 32-bit integer, found %v", f)
	}
	return int(f), nil
}

// formula compiles an expression. With realMaths, / and ** treat integers as floats, and no arithmetic wraps.
func (c *compiler) formula(e *expr, realMaths bool) (formula, error) {
	defer c.ascend()
	if err := cmp.Or(c.descend(e.line), c.spend(e.line, 1)); err != nil {
		return formula{}, err
	}
	switch e.kind {
	case exprLiteral:
		return formula{constant: e.literal}.asBits(e.literal.width), nil
	case exprName:
		return c.read(e)
	case exprIndex:
		if selection := e.args[1].kind; selection == exprRange || selection == exprSet || c.isStoredBit(e) {
			return c.read(e)
		}
		return c.operate(e, false, bitOf)
	case exprBinary:
		return c.combine(e, realMaths)
	case exprUnary:
		return c.transform(e, realMaths, func(v value) (value, error) {
			if isArithmetic(e.text) {
				v = v.promoted(realMaths)
			}
			return unaryOperation(e.text, v)
		})
	case exprCall:
		if s := c.subroutines[e.text]; s != nil {
			return c.callForValue(e, s)
		}
		function, known := functions[e.text]
		if !known {
			return formula{}, errorAt(e.line, "function %q is not supported", e.text)
		}
		if len(e.args) != 1 {
			return formula{}, errorAt(e.line, "function %q takes 1 argument, not %d", e.text, len(e.args))
		}
		return c.transform(e, true, func(v value) (value, error) { return floatValue(function(v.asFloat())), nil })
	case exprCast:
		kind, width, err := c.resolveType(e.line, *e.cast)
		if err != nil {
			return formula{}, err
		}
		return c.transform(e, realMaths, func(v value) (value, error) {
			if err := e.cast.checkAngle(v); err != nil {
				return value{}, err
			}
			v.whole = nil // Qiskit casts a sum that has wrapped.
			return convert(v, kind, width)
		})
	}
	return formula{}, errorAt(e.line, "expected a number")
}

// formulaFor compiles an expression whose value is given to something of a type and width.
func (c *compiler) formulaFor(typeName string, width int, e *expr) (formula, error) {
	f, err := c.formula(e, false)
	switch {
	case err != nil || typeName != "bit" && typeName != "angle":
		return f, err
	case typeName == "bit" && f.bits > width:
		return formula{}, errorAt(e.line, "%d bits do not fit in %d: take a slice, or cast to bit[%[2]d]", f.bits, width)
	}
	return c.derive(e.line, f, func(v value) (value, error) { return v, typeSpec{name: typeName}.checkAngle(v) })
}

// checkAngle refuses a conversion that would need an angle's bits, which are a fraction of a turn. An angle is a float here.
func (t typeSpec) checkAngle(v value) error {
	if t.name == "bit" && v.isFloat() || t.name == "angle" && v.width > 0 && !v.signed {
		return errors.New("a conversion between bits and an angle or a float is not supported: go through an int")
	}
	return nil
}

// read compiles a name, or a selection from one.
func (c *compiler) read(e *expr) (formula, error) {
	s, err := c.reference(e)
	switch {
	case err != nil:
		return formula{}, err
	case s.constant != nil && s.typeName == "bit":
		return formula{constant: s.constant}.asBits(s.constant.width), nil
	case s.constant != nil:
		return formula{constant: s.constant}, nil
	case s.kind == typeQubit:
		return formula{}, errorAt(e.line, "a qubit has no value: measure it first")
	case s.typeName == "bit" || s.typeName == "": // A piece of any variable is bits.
		return loadFormula(s).asBits(len(s.cells)), nil
	}
	return loadFormula(s), nil
}

func loadFormula(s symbol) formula {
	return formula{cost: len(s.cells), compute: func(memory Memory) (value, error) { return load(memory, s.cells, s.kind) }}
}

// isStoredBit reports whether x[i] is a fixed place in Memory, like c[3]. Its
// index is then checked at once; otherwise, when the circuit runs.
func (c *compiler) isStoredBit(e *expr) bool {
	if e.args[0].kind != exprName || e.args[1].kind != exprLiteral {
		return false
	}
	whole, err := c.lookUp(e.line, e.args[0].text)
	return err == nil && whole.constant == nil
}

// transform compiles an operation on the expression's one argument.
func (c *compiler) transform(e *expr, realMaths bool, operation func(value) (value, error)) (formula, error) {
	arg, err := c.formula(e.args[0], realMaths)
	if err != nil {
		return formula{}, err
	}
	f, err := c.derive(e.line, arg, operation)
	if e.kind == exprUnary && e.text == "~" {
		f = f.asBits(arg.bits)
	}
	return f, err
}

// derive is an operation on one formula.
func (c *compiler) derive(line int, arg formula, operation func(value) (value, error)) (formula, error) {
	return c.fold(line, arg.constant != nil, formula{cost: arg.cost + 1, compute: func(memory Memory) (value, error) {
		v, err := arg.evaluate(memory)
		if err != nil {
			return value{}, err
		}
		return operation(v)
	}})
}

func (c *compiler) combine(e *expr, realMaths bool) (formula, error) {
	return c.operate(e, realMaths, func(a, b value) (value, error) {
		if realMaths && (e.text == "/" || e.text == "**") {
			a = floatValue(a.asFloat())
		} else if isArithmetic(e.text) {
			if a, b = a.promoted(realMaths), b.promoted(realMaths); e.text != "<<" {
				return arithmetic(e.text, a, b)
			}
		}
		return binaryOperation(e.text, a, b)
	})
}

// operate compiles an operation on the expression's two arguments.
func (c *compiler) operate(e *expr, realMaths bool, operation func(a, b value) (value, error)) (formula, error) {
	start := len(c.ops)
	left, err := c.formula(e.args[0], realMaths)
	if err != nil {
		return formula{}, err
	}
	middle := len(c.ops)
	right, err := c.formula(e.args[1], realMaths)
	if err != nil {
		return formula{}, err
	}
	// A subroutine's operations come before the whole expression's, and its result lasts only until the next call.
	if len(c.ops) > middle && (middle > start || e.text == "&&" || e.text == "||") {
		return formula{}, errorAt(e.line, "a subroutine call after another in one expression, or after && or ||, is not supported: assign its result first")
	}
	known := left.constant != nil && right.constant != nil
	bits := 0
	switch e.text {
	case "&":
		bits = min(left.bits, right.bits)
	case "|", "^":
		bits = max(left.bits, right.bits)
	}
	f, err := c.fold(e.line, known, formula{cost: left.cost + right.cost + 1, compute: func(memory Memory) (value, error) {
		a, err := left.evaluate(memory)
		if err != nil {
			return value{}, err
		}
		if e.text == "&&" && !a.isTrue() || e.text == "||" && a.isTrue() {
			return boolValue(a.isTrue()), nil
		}
		b, err := right.evaluate(memory)
		if err != nil {
			return value{}, err
		}
		return operation(a, b)
	}})
	return f.asBits(bits), err
}

// fold evaluates a formula now if its arguments are known.
func (c *compiler) fold(line int, known bool, f formula) (formula, error) {
	if !known {
		return f, nil
	}
	v, err := f.compute(nil)
	if err != nil {
		return formula{}, relocate(err, line)
	}
	if !v.isFloat() {
		c.steps += len(v.integer.Bits())
	}
	return constantFormula(v), nil
}
