package vm

import (
	"math"
	"unsafe"

	"github.com/reprise-grid/reprise/internal/core/detmath"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// element turns the bits in an array into a value. A word becomes the int with
// the same bits.
func element(kind Kind, bits uint64) Value {
	if kind == KindFloats {
		return Value{unsafe.Pointer(&floatMarker), bits}
	}
	return Int(int64(bits))
}

func elementBits(kind Kind, v Value) uint64 {
	if f, ok := v.AsFloat(); ok && kind == KindFloats {
		return detmath.Bits(f)
	}
	if !v.isInt() {
		raise(CodeType, "an array of %s cannot hold a %s", kind, v.Kind())
	}
	return v.n
}

func canonicalBits(bits uint64) uint64 { return detmath.Bits(math.Float64frombits(bits)) }

func arrayFromBytes(m *Machine, kind Kind, data []byte) Value {
	if len(data)%8 != 0 {
		raise(CodeValue, "an array needs a multiple of 8 bytes, not %d", len(data))
	}
	v := m.newArray(kind, len(data)/8)
	fillArray(kind, v.array(), data)
	return v
}

func fillArray(kind Kind, elems []uint64, data []byte) {
	if model.ReadWords(elems, data); kind == KindFloats {
		for i, bits := range elems {
			elems[i] = canonicalBits(bits)
		}
	}
}

func arrayFunctions() []definition {
	constructor := func(kind Kind) definition {
		return definition{kind.String(), "x?", func(m *Machine, c *Call) Value { return m.toArray(kind, c.Arg(0).or(Int(0))) }}
	}
	return []definition{
		constructor(KindInts), constructor(KindFloats), constructor(KindWords),
		{"mix", "x, rounds?", builtinMix}, {"_mix", "x, rounds", builtinMix},
	}
}

func (m *Machine) zeros(kind Kind, n int64) Value {
	v := m.sizedArray(kind, n)
	if n <= maxSpareLength { // a longer one is new
		clear(v.array())
	}
	return v
}

// sizedArray is newArray for a length that the program chose.
func (m *Machine) sizedArray(kind Kind, n int64) Value {
	if n < 0 {
		raise(CodeValue, "an array cannot have length %d", n)
	}
	return m.newArray(kind, int(n))
}

// toArray makes a new array from a length, bytes, or an iterable of numbers.
func (m *Machine) toArray(kind Kind, from Value) Value {
	switch from.Kind() {
	case KindInt:
		return m.zeros(kind, from.int())
	case KindBytes:
		text := from.text()
		return arrayFromBytes(m, kind, bytesIn(text))
	case kind:
		return m.shallowCopy(from)
	}
	v, i := m.newArray(kind, iterableLen(from)), 0
	for e := range m.each(from) {
		if from.Kind() == KindFloats {
			e = Int(truncate(e.float()))
		} else if from.Kind() == KindWords && kind == KindFloats {
			e = Float(unsignedToFloat(e.n))
		}
		v.array()[i] = elementBits(kind, e)
		i++
	}
	return v
}

// unsignedToFloat rounds once, in the same way on every processor.
func unsignedToFloat(w uint64) float64 {
	return float64(float64(int64(w>>32))*(1<<32)) + float64(int64(w&math.MaxUint32))
}

func (m *Machine) mapArray(from Value, fuelEach int64, f func(uint64) uint64) Value {
	m.chargeEach(from.Len(), fuelEach)
	v := m.newArray(from.Kind(), from.Len())
	out := v.array()
	for i, bits := range from.array() {
		out[i] = f(bits)
	}
	return v
}

// mapFloats applies f to the first argument: a number, or an array of them.
func (m *Machine) mapFloats(c *Call, fuelEach int64, f func(float64) float64) Value {
	x := c.Arg(0)
	switch x.Kind() {
	case KindInts:
		x = m.toArray(KindFloats, x)
	case KindFloats:
	default:
		m.charge(fuelEach)
		return Float(f(c.float(0)))
	}
	return m.mapArray(x, fuelEach+2, func(bits uint64) uint64 { return detmath.Bits(f(math.Float64frombits(bits))) })
}

// resultKind is the kind of array that op gives. Words combine only with words
// and ints; any float, or true division, makes floats.
func resultKind(op opcode, x, y Value) Kind {
	either := func(kind Kind) bool { return x.Kind() == kind || y.Kind() == kind }
	floating := either(KindFloats) || either(KindFloat) || op == opDiv
	switch {
	case !x.isNumber() && !x.isArray() || !y.isNumber() && !y.isArray():
	case either(KindWords):
		if !floating && !either(KindInts) {
			return KindWords
		}
	case !floating:
		return KindInts
	case op <= opMod || op == opPow:
		return KindFloats
	}
	panic(errOperands(op, x, y))
}

// column gives the elements of one operand. A scalar has stride 0.
func (m *Machine) column(kind Kind, v Value, scalar *[1]uint64) (elems []uint64, stride int) {
	if !v.isArray() {
		scalar[0] = elementBits(kind, v)
		return scalar[:], 0
	}
	if v.Kind() != kind {
		v = m.toArray(kind, v)
	}
	return v.array(), 1
}

// arrayOp applies op element by element. One operand may be a number.
func (m *Machine) arrayOp(op opcode, x, y Value) Value {
	kind := resultKind(op, x, y)
	if x.isArray() && y.isArray() && x.Len() != y.Len() {
		raise(CodeValue, "the arrays have different lengths: %d and %d", x.Len(), y.Len())
	}
	var scalarX, scalarY [1]uint64
	a, strideA := m.column(kind, x, &scalarX)
	b, strideB := m.column(kind, y, &scalarY)
	v := m.newArray(kind, max(x.Len(), y.Len()))
	m.chargeEach(v.Len(), 2+2*int64(count(op >= opDiv && op <= opMod)))
	out := v.array()
	for i := range out {
		switch left, right := a[i*strideA], b[i*strideB]; {
		case op == opPow:
			out[i] = m.elementPower(kind, left, right)
		case kind == KindWords:
			out[i] = wordOp(op, left, right)
		case kind == KindInts:
			out[i] = uint64(intOp(op, int64(left), int64(right)))
		default:
			out[i] = detmath.Bits(m.floatOp(op, math.Float64frombits(left), math.Float64frombits(right)))
		}
	}
	return v
}

// addElements adds the bits of two elements by the rules of their array.
func addElements(kind Kind, x, y uint64) uint64 {
	switch kind {
	case KindWords:
		return x + y
	case KindInts:
		return uint64(intOp(opAdd, int64(x), int64(y)))
	}
	return detmath.Bits(math.Float64frombits(x) + math.Float64frombits(y))
}

// wordToChange returns an element of an array that may be changed. Apart from the inner loop, nothing changes one in another way.
func (m *Machine) wordToChange(v, index Value) *uint64 {
	at := checkIndex(mutable(v), index)
	word := &v.array()[at]
	m.note(note{object: v, kind: wasElement, at: at, bits: *word})
	if v.header().owed() && !m.owed.remember(word) {
		m.CompleteSnapshot()
	}
	return word
}

// sumArray adds from first to last.
func (m *Machine) sumArray(v Value) Value {
	kind, total := v.Kind(), uint64(0)
	if kind == KindWords {
		m.charge(int64(v.Len()) / wordsPerFuel)
		return Int(int64(sumWords(v.array())))
	}
	m.chargeEach(v.Len(), 3)
	for _, bits := range v.array() {
		total = addElements(kind, total, bits)
	}
	return element(kind, total)
}

func arrayMethods() []definition {
	return []definition{
		{"add_at", "index, x", func(m *Machine, c *Call) Value {
			kind := c.receiver.Kind()
			slot := m.wordToChange(c.receiver, c.Arg(0))
			*slot = addElements(kind, *slot, elementBits(kind, c.Arg(1)))
			return None
		}},
		{"dot", "other", func(m *Machine, c *Call) Value {
			if !c.Arg(0).isArray() {
				panic(c.BadArg(0, "an array"))
			}
			return m.sumArray(m.arrayOp(opMul, c.receiver, c.Arg(0)))
		}},
		{"sum", "", func(m *Machine, c *Call) Value { return m.sumArray(c.receiver) }},
		{"to_bytes", "", func(m *Machine, c *Call) Value {
			m.allocText(8 * int64(c.receiver.Len()))
			w := writer{make([]byte, 0, 8*c.receiver.Len())}
			w.words(c.receiver.array())
			return textValue(KindBytes, ownedText(w.buf))
		}},
	}
}
