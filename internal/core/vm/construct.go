package vm

import (
	"github.com/reprise-grid/reprise/internal/core/detmath"
)

// The exported constructors are for hosts, whose values have bounded sizes.
// They count fuel and memory but cannot fail: an excess is found by the next
// Run or Alloc. The unexported ones check the limits before they allocate.

// String returns a string.
func (m *Machine) String(s string) Value { return m.counted(textValue(KindString, s)) }

// Bytes returns a bytes value holding a copy of b.
func (m *Machine) Bytes(b []byte) Value {
	m.used += textBytes(int64(len(b)))
	m.fuel += fuelObject + wordFuel(len(b)/8, fuelNewWord)
	return textValue(KindBytes, string(b))
}

// List returns a new list.
func (m *Machine) List(elems ...Value) Value { return m.counted(filled(KindList, elems)) }

// Tuple returns a tuple.
func (m *Machine) Tuple(elems ...Value) Value { return m.counted(sealed(filled(KindTuple, elems))) }

func filled(kind Kind, elems []Value) Value {
	v := sequenceValue(kind, len(elems))
	for i, e := range elems {
		v.seq().elems[i] = e.or(None)
	}
	return v
}

// Struct returns a struct with one value for each field, in the order given
// to NewShape.
func (m *Machine) Struct(shape *Shape, fields ...Value) Value {
	v := recordValue(shape)
	elems := v.seq().elems
	for i, slot := range shape.slots {
		elems[slot] = fields[i].or(None)
	}
	return m.counted(sealed(v))
}

// Words returns a new array of wrapping words.
func (m *Machine) Words(elems []uint64) Value {
	v := arrayValue(KindWords, len(elems))
	copy(v.array(), elems)
	return m.counted(v)
}

// Ints returns a new array of ints.
func (m *Machine) Ints(elems []int64) Value {
	v := arrayValue(KindInts, len(elems))
	for i, e := range elems {
		v.array()[i] = uint64(e)
	}
	return m.counted(v)
}

// Floats returns a new array of floats.
func (m *Machine) Floats(elems []float64) Value {
	v := arrayValue(KindFloats, len(elems))
	for i, e := range elems {
		v.array()[i] = detmath.Bits(e)
	}
	return m.counted(v)
}

// Dict returns a new dict from alternating keys and values.
func (m *Machine) Dict(keysAndValues ...Value) (v Value, err error) {
	defer catch(&err)
	m.enter()
	v = m.newDict(KindDict)
	for i := 0; i < len(keysAndValues); i += 2 {
		m.put(v.dict(), keysAndValues[i], keysAndValues[i+1].or(None))
	}
	return v, nil
}

func (m *Machine) counted(v Value) Value {
	size := ownBytes(v)
	m.used += size
	m.fuel += fuelObject + size/bytesPerFuel
	return v
}

func (m *Machine) newSequence(kind Kind, n int) Value {
	m.alloc(objectBytes + product(n, valueBytes))
	if n > cachedDict {
		m.chargeEach(n, missCost(n)/8) // fresh pages, and the collector's scan of them
	}
	return sequenceValue(kind, n)
}

// sequenceOf makes a list or tuple from a copy of elems.
func (m *Machine) sequenceOf(kind Kind, elems ...Value) Value {
	v := m.newSequence(kind, len(elems))
	if to := v.seq().elems; len(elems) <= 4 {
		for i, e := range elems { //nolint:staticcheck // copy would call the runtime
			to[i] = e
		}
	} else {
		copyBulk(to, elems)
	}
	return finished(v)
}

// tupleOf is sequenceOf for a tuple, and quicker for a pair.
func (m *Machine) tupleOf(elems ...Value) Value {
	if len(elems) != 2 {
		return m.sequenceOf(KindTuple, elems...)
	}
	m.alloc(objectBytes + 2*valueBytes)
	x, y := elems[0], elems[1]
	var p *pair
	if x.holdsLittle() && y.holdsLittle() {
		p = m.blankPair()
	} else {
		p = new(pair)
	}
	p.both[0], p.both[1], p.elems = x, y, p.both[:]
	if x.immutable() && y.immutable() {
		p.header = frozenBit
	}
	return object(KindTuple, p)
}

// pair is a tuple of two.
type pair struct {
	sequence
	both [2]Value
}

// holdsLittle reports whether v keeps no more memory alive than a short string does.
func (v Value) holdsLittle() bool { return v.isNumber() || v.n&(heapBit|constBit) == 0 }

// blankPair cuts a pair from a block, as an allocation takes longer than all else that is done with most
// pairs. One that lives keeps its whole block alive, so blocks are small, and their pairs hold little.
func (s *Scratch) blankPair() *pair {
	if len(s.pairs) == 0 {
		s.pairs = new([4]pair)[:]
	}
	p := &s.pairs[0]
	s.pairs = s.pairs[1:]
	return p
}

// finished seals v if it is a tuple.
func finished(v Value) Value {
	if v.Kind() == KindTuple {
		return sealed(v)
	}
	return v
}

func (m *Machine) appendTo(list *sequence, elems ...Value) {
	n := int64(len(elems))
	m.reserve(n * valueBytes)
	m.charge(n * fuelAppend)
	if list.elems == nil && n == 1 {
		list.elems = new([2]Value)[:0]
	}
	if n == 1 && len(list.elems) < cap(list.elems) {
		list.elems = append(list.elems, elems[0])
	} else {
		list.elems = appendBulk(m, list.elems, elems...)
	}
}

// newArray returns an array whose elements the caller must all set.
func (m *Machine) newArray(kind Kind, n int) Value {
	m.reserve(arrayBytes(n))
	m.charge(fuelObject + wordFuel(n, fuelNewWord))
	return m.blankArray(kind, n)
}

// wordFuel prices a pass over an array: that much for each element if it stays in the cache, and else by its bytes.
func wordFuel(n int, cached int64) int64 {
	if n <= cachedWords {
		return int64(n) * cached
	}
	return product(n, 8/bytesPerFuel)
}

func (m *Machine) newRecord(shape *Shape) Value {
	m.alloc(shape.structBytes())
	return recordValue(shape)
}

func (m *Machine) newDict(kind Kind) Value {
	m.alloc(dictBytes)
	return object(kind, new(dict))
}

// newSmallDict has room for its first entries in the same allocation. A literal is about to fill those.
func (m *Machine) newSmallDict() Value {
	m.alloc(dictBytes)
	d := new(struct {
		dict
		room [smallDict / 2]entry
	})
	d.entries = d.room[:0]
	return object(KindDict, d)
}

func (m *Machine) newRange(s span) Value {
	v := rangeValue(s)
	if v.header() != nil {
		m.alloc(objectBytes)
	}
	return v
}

// allocText pays for a string of n bytes that the caller is about to build.
func (m *Machine) allocText(n int64) { m.alloc(textBytes(n)) }

// copyText copies s, so that a small piece never keeps a large string alive.
func copyText(m *Machine, kind Kind, s string) Value {
	m.allocText(int64(len(s)))
	return m.textOf(kind, bytesIn(s))
}

// textOf copies bytes that have been paid for.
func (m *Machine) textOf(kind Kind, b []byte) Value {
	if len(b) == 1 {
		return textValue(kind, everyByte[b[0]:][:1])
	}
	return textValue(kind, m.concatText(b, nil))
}
