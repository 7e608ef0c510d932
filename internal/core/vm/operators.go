package vm

import (
	"math"
	"math/bits"
)

var opSymbols = [opCount]string{
	opAdd: "+", opSub: "-", opMul: "*", opDiv: "/", opFloorDiv: "//", opMod: "%", opAnd: "&", opOr: "|",
	opXor: "^", opShl: "<<", opShr: ">>", opNeg: "-", opPos: "+", opInvert: "~", opPow: "**",
}

func addInts(x, y int64) (int64, bool) {
	sum := x + y
	return sum, (sum^x)&(sum^y) >= 0
}

func subInts(x, y int64) (int64, bool) {
	difference := x - y
	return difference, (x^y)&(x^difference) >= 0
}

func mulInts(x, y int64) (int64, bool) {
	hi, lo := bits.Mul64(uint64(x), uint64(y))
	return int64(lo), int64(hi)-x>>63&y-y>>63&x == int64(lo)>>63
}

func bitwise(op opcode, x, y uint64) uint64 {
	switch op {
	case opAnd:
		return x & y
	case opXor:
		return x ^ y
	}
	return x | y
}

func errOverflow() *Error {
	return Errorf(CodeOverflow, "integer overflow: ints have 64 bits; use a float, or the word module to wrap around")
}

func errZeroDivision() *Error { return Errorf(CodeZeroDivision, "division by zero") }

func errOperands(op opcode, x, y Value) *Error {
	return Errorf(CodeType, "unknown binary op: %s %s %s", x.Kind(), opSymbols[op], y.Kind())
}

// intOp applies any binary operator but opDiv.
func intOp(op opcode, x, y int64) int64 {
	var result int64
	ok := true
	switch op {
	case opAdd:
		result, ok = addInts(x, y)
	case opSub:
		result, ok = subInts(x, y)
	case opMul:
		result, ok = mulInts(x, y)
	case opFloorDiv, opMod:
		if y == 0 {
			panic(errZeroDivision())
		}
		quotient, remainder := x/y, x%y
		if remainder != 0 && remainder^y < 0 {
			quotient, remainder = quotient-1, remainder+y
		}
		if op == opMod {
			return remainder
		}
		result, ok = quotient, x != math.MinInt64 || y != -1
	case opShl, opShr:
		if y < 0 {
			raise(CodeValue, "negative shift count: %d", y)
		}
		if op == opShr {
			return x >> y
		}
		result = x << y
		ok = result>>y == x
	default:
		result = int64(bitwise(op, uint64(x), uint64(y)))
	}
	if !ok {
		panic(errOverflow())
	}
	return result
}

// floatOp applies an operator from opAdd to opMod, by the rules of IEEE 754.
func (m *Machine) floatOp(op opcode, x, y float64) float64 {
	switch op {
	case opAdd:
		return x + y
	case opSub:
		return x - y
	case opMul:
		return float64(x * y)
	case opDiv:
		return x / y
	case opFloorDiv:
		return math.Floor(x / y)
	}
	remainder := m.fmod(x, y)
	if remainder != 0 && (x < 0) != (y < 0) {
		remainder += y
	}
	return remainder
}

// fmod is exact. It takes one step for each bit of the quotient.
func (m *Machine) fmod(x, y float64) float64 {
	_, xExponent := math.Frexp(x)
	_, yExponent := math.Frexp(y)
	m.chargeEach(2+max(0, xExponent-yExponent), 10)
	return math.Mod(x, y)
}

func (m *Machine) unary(op opcode, x Value) Value {
	switch {
	case op == opPos && (x.isNumber() || x.isArray()):
		return x
	case op == opPos && x.isAlgebraic():
		return x
	case op == opNeg && x.isAlgebraic():
		return m.algebraOp(opSub, Int(0), x)
	case op == opNeg && x.isFloat():
		return Float(-x.float())
	case op == opNeg && (x.isInt() || x.isArray()):
		return m.binary(opMul, x, Int(-1))
	case op == opInvert && (x.isInt() || x.Kind() == KindInts || x.Kind() == KindWords):
		return m.binary(opXor, x, Int(-1))
	}
	panic(Errorf(CodeType, "unknown unary op: %s%s", opSymbols[op], x.Kind()))
}

func (m *Machine) binary(op opcode, x, y Value) Value {
	switch op {
	case opAddInPlace:
		if op = opAdd; x.Kind() == KindList {
			m.appendTo(m.listToExtend(x), m.elements(y)...)
			return x
		}
	case opOrInPlace:
		if op = opOr; x.Kind() == KindDict && y.Kind() == KindDict {
			m.update(m.dictToChange(x), y)
			return x
		}
	}
	switch {
	case x.isInt() && y.isInt() && op != opDiv:
		return Int(intOp(op, x.int(), y.int()))
	case x.isNumber() && y.isNumber() && op <= opMod:
		a, _ := x.AsFloat()
		b, _ := y.AsFloat()
		if b == 0 && op >= opDiv {
			panic(errZeroDivision())
		}
		return Float(m.floatOp(op, a, b))
	case op == opMod && x.Kind() == KindString:
		return m.percent(x.text(), y)
	case x.isAlgebraic() || y.isAlgebraic():
		return m.algebraOp(op, x, y)
	case x.isArray() || y.isArray():
		return m.arrayOp(op, x, y)
	case op == opMul && y.isInt():
		return m.repeat(x, y)
	case op == opMul && x.isInt():
		return m.repeat(y, x)
	case x.Kind() == y.Kind():
		return m.combine(op, x, y)
	}
	panic(errOperands(op, x, y))
}

// combine applies an operator to two containers of one kind.
func (m *Machine) combine(op opcode, x, y Value) Value {
	switch kind := x.Kind(); {
	case op == opAdd && x.isText():
		m.allocText(int64(x.Len() + y.Len()))
		return textValue(kind, m.concatText(bytesIn(x.text()), bytesIn(y.text())))
	case op == opAdd && (kind == KindList || kind == KindTuple):
		v := m.newSequence(kind, x.Len()+y.Len())
		copyBulk(v.seq().elems[copyBulk(v.seq().elems, x.seq().elems):], y.seq().elems)
		return finished(v)
	case op == opOr && kind == KindDict:
		v := m.cloneDict(x)
		m.update(v.dict(), y)
		return v
	case kind == KindSet && (op == opOr || op == opAnd || op == opSub || op == opXor):
		return m.setOp(op, x, y)
	}
	panic(errOperands(op, x, y))
}

func (m *Machine) repeat(x, times Value) Value {
	n := max(0, times.int())
	switch kind := x.Kind(); kind {
	case KindString, KindBytes:
		m.allocText(product(x.Len(), n))
		text := make([]byte, product(x.Len(), n))
		fillBulk(text, bytesIn(x.text()))
		return textValue(kind, ownedText(text))
	case KindList, KindTuple:
		v := m.newSequence(kind, int(product(x.Len(), n)))
		fillBulk(v.seq().elems, x.seq().elems)
		return finished(v)
	}
	panic(errOperands(opMul, x, times))
}

func (m *Machine) contains(container, x Value) bool {
	switch kind := container.Kind(); {
	case kind == KindDict || kind == KindSet:
		return m.position(container.dict(), x) >= 0
	case container.isText() && x.Kind() == kind:
		return m.search(container.text(), x.text()) >= 0
	case kind == KindBytes && x.isInt():
		return m.search(container.text(), string([]byte{byteOf(x)})) >= 0
	case kind == KindRange && x.isNumber():
		if x.isFloat() {
			f := x.float()
			return f == math.Trunc(f) && fitsInt(f) && container.span().contains(int64(f))
		}
		return container.span().contains(x.int())
	case kind == KindList || kind == KindTuple || container.isArray():
		for e := range m.each(container) {
			if m.equal(e, x, 0) {
				return true
			}
		}
		return false
	}
	panic(Errorf(CodeType, "unknown binary op: %s in %s", x.Kind(), container.Kind()))
}

func byteOf(v Value) byte {
	if !v.isInt() || v.n > math.MaxUint8 {
		raise(CodeValue, "a byte must be an int from 0 to 255, not %s", v)
	}
	return byte(v.n)
}
