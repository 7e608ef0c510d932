package vm

import (
	"bytes"
	"cmp"
	"math"

	"github.com/reprise-grid/reprise/internal/core/detmath"
	"github.com/reprise-grid/reprise/internal/core/linear"
)

// complexBytes is counted at each reference, as a complex number has no identity.
const complexBytes = 16

func canonical(z linear.Complex) linear.Complex {
	return linear.Complex{Re: Float(z.Re).float(), Im: Float(z.Im).float()}
}

func complexValue(z linear.Complex) Value { return static(KindComplex, new(canonical(z))) }

func (m *Machine) newComplex(z linear.Complex) Value {
	m.alloc(complexBytes)
	return complexValue(z)
}

// newScalar returns a complex number, or else the real part as a float.
func (m *Machine) newScalar(z linear.Complex, isComplex bool) Value {
	if isComplex {
		return m.newComplex(z)
	}
	return Float(z.Re)
}

// isScalar reports whether v is an int, a float or a complex number.
func (v Value) isScalar() bool { return v.isNumber() || v.tag() == KindComplex }

// isAlgebraic reports whether v is a complex number or a matrix.
func (v Value) isAlgebraic() bool { return v.tag() >= KindComplex && !v.isNumber() }

// scalar returns an int, a float or a complex number as a complex number.
func (v Value) scalar() linear.Complex {
	if v.isNumber() {
		return linear.Real(v.number())
	}
	return *(*linear.Complex)(v.p)
}

func (c *Call) scalar(i int) linear.Complex {
	if !c.Arg(i).isScalar() {
		panic(c.BadArg(i, "a number"))
	}
	return c.Arg(i).scalar()
}

// parts returns the real and imaginary parts of a scalar. An int stays one.
func (v Value) parts() (re, im Value) {
	if v.isNumber() {
		return v, Int(0)
	}
	return Float(v.scalar().Re), Float(v.scalar().Im)
}

func equalScalars(x, y Value) bool {
	xRe, xIm := x.parts()
	yRe, yIm := y.parts()
	return orderNumbers(xRe, yRe) == 0 && orderNumbers(xIm, yIm) == 0
}

// arithmetic has the operators from opAdd to opDiv.
var arithmetic = [...]func(z, w linear.Complex) linear.Complex{linear.Complex.Add, linear.Complex.Sub, linear.Complex.Mul, linear.Complex.Div}

// algebraOp applies an operator to two values of which one is a complex number or a matrix.
func (m *Machine) algebraOp(op opcode, x, y Value) Value {
	switch {
	case op > opDiv:
	case x.isScalar() && y.isScalar():
		if op == opDiv && !y.Truth() {
			panic(errZeroDivision())
		}
		return m.newComplex(arithmetic[op-opAdd](x.scalar(), y.scalar()))
	case (x.isScalar() || x.is(KindMatrix)) && (y.isScalar() || y.is(KindMatrix)):
		return m.elementwise(arithmetic[op-opAdd], x, y)
	}
	panic(errOperands(op, x, y))
}

// power is x ** y.
func (m *Machine) power(x, y Value) Value {
	switch {
	case x.isArray() || y.isArray():
		return m.arrayPower(x, y)
	case x.is(KindMatrix):
		raise(CodeType, "a matrix has no ** operator; use linalg.matrix_power(a, n), or a * a for each element")
	case !x.isScalar() || !y.isScalar():
		panic(errOperands(opPow, x, y))
	case x.isInt() && y.isInt() && y.int() >= 0:
		return Int(m.intPower(x.int(), y.n))
	}
	z, w := x.scalar(), y.scalar()
	if !x.Truth() && (w.Re < 0 || w.Im != 0) {
		raise(CodeZeroDivision, "zero cannot be raised to a negative or complex power")
	}
	if x.isNumber() && y.isNumber() && !(z.Re < 0 && math.Abs(w.Re-math.Trunc(w.Re)) > 0) {
		return Float(m.floatPower(z.Re, w.Re))
	}
	m.charge(6 * fuelElementary)
	return m.newComplex(z.Pow(w))
}

func (m *Machine) intPower(x int64, n uint64) int64 {
	return linear.Power(x, 1, n, func(a, b int64) int64 {
		m.charge(fuelProbe)
		return intOp(opMul, a, b)
	})
}

func (m *Machine) floatPower(x, y float64) float64 {
	if y == 2 {
		return float64(x * x)
	}
	m.charge(2 * fuelElementary)
	return detmath.Pow(x, y)
}

// arrayPower works element by element. Only ints to powers that are ints give ints.
func (m *Machine) arrayPower(x, y Value) Value {
	if x.is(KindWords) || y.is(KindWords) || !x.isArray() && !x.isNumber() || !y.isArray() && !y.isNumber() {
		panic(errOperands(opPow, x, y))
	}
	return m.arrayOp(opPow, x, y)
}

func (m *Machine) elementPower(kind Kind, x, y uint64) uint64 {
	if kind == KindFloats {
		return detmath.Bits(m.floatPower(math.Float64frombits(x), math.Float64frombits(y)))
	}
	if int64(y) < 0 {
		raise(CodeValue, "ints cannot be raised to a negative power; use floats")
	}
	return uint64(m.intPower(int64(x), y))
}

// complex writes a number as Python does, or with a verb, both its parts without brackets.
func (p *printer) complex(z linear.Complex, verb byte, precision int) {
	part := func(f float64) []byte {
		text := bytes.TrimPrefix(p.m.formatFloat(nil, f, cmp.Or(verb, 'g'), precision), []byte("+"))
		if precision < 0 {
			return bytes.TrimSuffix(text, []byte(".0"))
		}
		return text
	}
	text := append(part(z.Im), 'j')
	if verb != 0 || math.Float64bits(z.Re) != 0 {
		if text[0] != '-' {
			text = append([]byte{'+'}, text...)
		}
		if text = append(part(z.Re), text...); verb == 0 {
			text = append(append([]byte{'('}, text...), ')')
		}
	}
	p.put(ownedText(text))
}

func complexFunctions() []definition {
	return []definition{
		{"complex", "real?, imag?", func(m *Machine, c *Call) Value {
			if c.Arg(1).IsAbsent() && !c.Arg(0).IsAbsent() {
				return m.newComplex(c.scalar(0))
			}
			return m.newComplex(linear.Complex{Re: c.floatOr(0, 0), Im: c.floatOr(1, 0)})
		}},
		{"pow", "x, y", func(m *Machine, c *Call) Value { return m.power(c.Arg(0), c.Arg(1)) }},
	}
}

func cmathFunctions() []definition {
	function := func(name string, f func(linear.Complex) linear.Complex) definition {
		return definition{name, "z", func(m *Machine, c *Call) Value {
			m.charge(4 * fuelElementary)
			return m.newComplex(f(c.scalar(0)))
		}}
	}
	return []definition{
		function("exp", linear.Complex.Exp), function("log", linear.Complex.Log),
		{"sqrt", "z", func(m *Machine, c *Call) Value {
			if m.charge(4 * fuelElementary); m.rules.KeepsTinyDigits() {
				return m.newComplex(c.scalar(0).FineSqrt())
			}
			return m.newComplex(c.scalar(0).Sqrt())
		}},
		function("sin", linear.Complex.Sin), function("cos", linear.Complex.Cos),
		{"phase", "z", func(m *Machine, c *Call) Value {
			m.charge(2 * fuelElementary)
			return Float(c.scalar(0).Phase())
		}},
		{"polar", "z", func(m *Machine, c *Call) Value {
			m.charge(3 * fuelElementary)
			return m.sequenceOf(KindTuple, Float(c.scalar(0).Abs()), Float(c.scalar(0).Phase()))
		}},
		{"rect", "r, phi", func(m *Machine, c *Call) Value {
			m.charge(2 * fuelElementary)
			return m.newComplex(linear.Rect(c.float(0), c.float(1)))
		}},
	}
}

// conjugator returns the conjugation of a program's numbers. The sign of a zero decides the side of a branch cut, and a real number has none.
func (m *Machine) conjugator(isComplex bool) func(linear.Complex) linear.Complex {
	if !isComplex || !m.rules.ConjugatesZero() {
		return linear.Complex.Conj
	}
	return func(z linear.Complex) linear.Complex { return linear.Complex{Re: z.Re, Im: -z.Im} }
}

func scalarMethods() []definition {
	return []definition{{"conjugate", "", func(m *Machine, c *Call) Value {
		if c.receiver.isNumber() {
			return c.receiver
		}
		return m.newComplex(m.conjugator(true)(c.receiver.scalar()))
	}}}
}

// algebraAttr returns a field of a number or a matrix, or the absent Value.
func (m *Machine) algebraAttr(v Value, name string) Value {
	switch {
	case v.is(KindMatrix):
		return m.matrixAttr(v.matrix(), name)
	case v.isScalar() && name == "real":
		re, _ := v.parts()
		return re
	case v.isScalar() && name == "imag":
		_, im := v.parts()
		return im
	}
	return Value{}
}
