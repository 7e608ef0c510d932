package vm

import (
	"iter"
	"strings"
	"unsafe"
)

func (s span) at(i int64) int64 { return s.start + i*s.step }

func (s span) contains(x int64) bool {
	distance, stride := uint64(x-s.start), uint64(s.step)
	if s.step < 0 {
		distance, stride = -distance, -stride
	}
	return (x == s.start || (x > s.start) == (s.step > 0)) && distance%stride == 0 && distance/stride < uint64(s.count)
}

// spanBetween counts from start towards stop. The step is not zero.
func spanBetween(start, stop, step int64) span {
	if start == stop || (start < stop) != (step > 0) {
		return span{start, step, 0}
	}
	distance, stride := uint64(stop-start), uint64(step)
	if step < 0 {
		distance, stride = -distance, -stride
	}
	n := int64((distance-1)/stride + 1)
	if n < 0 {
		panic(errOverflow())
	}
	return span{start, step, n}
}

// cursor is the state of an iteration, small enough to live in a register. Its
// low half is a position. For a list or a dict its high half is the length or
// version at the start, which reveals a change during the loop.
type cursor uint64

func startCursor(v Value) cursor {
	switch v.Kind() {
	case KindList:
		return cursor(v.Len()) << 32
	case KindDict, KindSet:
		return cursor(v.dict().version)<<32 | cursor(v.dict().first)
	case KindTuple, KindRange, KindInts, KindFloats, KindWords:
		return 0
	case KindString, KindBytes:
		raise(CodeType, "%s is not iterable; use .elems()", v.Kind())
	case KindMatrix:
		raise(CodeType, "matrix is not iterable; use .tolist()")
	}
	panic(Errorf(CodeType, "%s is not iterable", v.Kind()))
}

func (m *Machine) next(v Value, at *cursor) (Value, bool) {
	if v.is(KindList) && int(*at>>32) == len(v.seq().elems) && uint32(*at) < uint32(*at>>32) {
		*at++
		return v.seq().elems[uint32(*at)-1], true
	} else if kind := v.Kind(); kind == KindRange {
		*at++
		return Int(v.span().at(int64(*at - 1))), int64(*at) <= v.span().count
	} else if startCursor(v)>>32 != *at>>32 {
		raise(CodeValue, "the %s changed size during iteration; loop over a copy", kind)
	} else if kind == KindDict || kind == KindSet {
		for entries := v.dict().entries; int(uint32(*at)) < len(entries); m.fuel++ {
			key := entries[uint32(*at)].key
			if *at++; !key.IsAbsent() {
				return key, true
			}
		}
		return Value{}, false
	}
	i := int(uint32(*at))
	if i >= v.Len() {
		return Value{}, false
	}
	*at++
	return m.elementAt(v, i), true
}

// each yields the elements of an iterable, charging for every one.
func (m *Machine) each(v Value) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for at := startCursor(v); ; {
			m.charge(fuelVisit)
			if e, ok := m.next(v, &at); !ok || !yield(e) {
				return
			}
		}
	}
}

// iterableLen is the number of elements that iterating over v gives.
func iterableLen(v Value) int {
	startCursor(v)
	return v.Len()
}

// collect makes a new list or tuple of the elements of an iterable.
func (m *Machine) collect(kind Kind, from Value) Value {
	if elems, ok := from.AsSlice(); ok {
		return m.sequenceOf(kind, elems...)
	}
	v := m.newSequence(kind, iterableLen(from))
	m.unpack(from, v.seq().elems)
	return finished(v)
}

// elements returns those of an iterable. The caller must not change them.
func (m *Machine) elements(v Value) []Value {
	if elems, ok := v.AsSlice(); ok {
		return elems
	}
	return m.collect(KindList, v).seq().elems
}

func (m *Machine) unpack(v Value, into []Value) {
	if n := iterableLen(v); n != len(into) {
		raise(CodeValue, "cannot unpack %d values into %d variables", n, len(into))
	}
	if elems, ok := v.AsSlice(); ok {
		m.charge(int64(copyBulk(into, elems)))
		return
	}
	i := 0
	for e := range m.each(v) {
		into[i] = e
		i++
	}
}

func (k Kind) indexable() bool {
	return k >= KindString && k <= KindTuple || k >= KindInts && k <= KindWords
}

// elementAt requires an indexable value and a position within it.
func (m *Machine) elementAt(v Value, i int) Value {
	switch kind := v.Kind(); kind {
	case KindList, KindTuple:
		return v.seq().elems[i]
	case KindString, KindBytes:
		return textValue(kind, everyByte[v.text()[i]:][:1])
	case KindRange:
		return Int(v.span().at(int64(i)))
	default:
		return element(kind, v.array()[i])
	}
}

// everyByte backs all one-byte strings.
var everyByte = func() string {
	var b strings.Builder
	for i := range 256 {
		b.WriteByte(byte(i))
	}
	return b.String()
}()

// oneByte returns a string of one byte.
func oneByte(b byte) Value {
	return Value{unsafe.Add(unsafe.Pointer(unsafe.StringData(everyByte)), b), uint64(KindString)<<kindShift | 1}
}

// checkIndex turns an index, which may count from the end, into a position.
func checkIndex(v, index Value) int {
	if !index.isInt() {
		raise(CodeType, "%s index must be an int, not %s", v.Kind(), index.Kind())
	}
	i, n := int(index.int()), v.Len()
	if i < -n || i >= n {
		raise(CodeIndex, "index %d is out of range: the %s has length %d", i, v.Kind(), n)
	}
	if i < 0 {
		i += n
	}
	return i
}

func (m *Machine) index(v, key Value) Value {
	switch kind := v.Kind(); {
	case kind == KindDict:
		found := m.get(v.dict(), key)
		if found.IsAbsent() {
			raise(CodeKey, "key %s not in dict", key)
		}
		return found
	case kind.indexable():
		return m.elementAt(v, checkIndex(v, key))
	case kind == KindMatrix:
		return m.matrixIndex(v.matrix(), key)
	}
	panic(Errorf(CodeType, "%s cannot be indexed", v.Kind()))
}

func (m *Machine) setIndex(v, key, x Value) {
	switch kind := v.Kind(); {
	case kind == KindDict:
		m.put(m.dictToChange(v), key, x)
	case kind == KindList:
		m.setElement(v, checkIndex(mutable(v), key), x)
	case v.isArray():
		*m.wordToChange(v, key) = elementBits(kind, x)
	case kind == KindMatrix:
		raise(CodeType, "a matrix cannot be changed; change its .tolist(), and pass that to matrix()")
	default:
		raise(CodeType, "%s does not support item assignment", kind)
	}
}

// bound resolves one end of a slice of n elements to a position from lo to hi.
func bound(v Value, n, fallback, lo, hi int) int {
	if v.IsNone() {
		return fallback
	}
	if !v.isInt() {
		raise(CodeType, "a slice bound must be an int or None, not %s", v.Kind())
	}
	i := int(v.int())
	if i < 0 {
		i += n
	}
	return max(lo, min(i, hi))
}

// bounds resolves the ends of a forward slice. The end is not before the start.
func bounds(start, end Value, n int) (lo, hi int) {
	lo = bound(start, n, 0, 0, n)
	return lo, max(lo, bound(end, n, n, 0, n))
}

func slicePositions(start, end, step Value, n int) span {
	if step.IsNone() {
		step = Int(1)
	}
	if !step.isInt() || step.int() == 0 {
		raise(CodeValue, "a slice step must be an int other than zero, not %s", step)
	}
	lo, hi := bounds(start, end, n)
	if step.int() == 1 { // which spares a division
		return span{int64(lo), 1, int64(hi - lo)}
	}
	if step.int() < 0 {
		lo, hi = bound(start, n, n-1, -1, n-1), bound(end, n, -1, -1, n-1)
	}
	return spanBetween(int64(lo), int64(hi), step.int())
}

func gather[T any](dst, src []T, positions span) {
	if positions.step == 1 {
		copyBulk(dst, src[positions.start:])
		return
	}
	for i := range dst {
		dst[i] = src[positions.at(int64(i))]
	}
}

func (m *Machine) slice(v, start, end, step Value) Value {
	kind := v.Kind()
	if !kind.indexable() {
		raise(CodeType, "%s cannot be sliced", kind)
	}
	m.charge(fuelCall)
	positions := slicePositions(start, end, step, v.Len())
	n := int(positions.count)
	if kind == KindRange {
		s := v.span()
		return m.newRange(span{s.at(positions.start), intOp(opMul, s.step, positions.step), positions.count})
	}
	if positions.step != 1 {
		m.chargeEach(n, min(1+max(positions.step, -(positions.step+1))/8, fuelVisit)) // long strides miss the cache
	}
	switch kind {
	case KindList, KindTuple:
		result := m.newSequence(kind, n)
		gather(result.seq().elems, v.seq().elems, positions)
		return finished(result)
	case KindString, KindBytes:
		text := v.text()
		if positions.step == 1 {
			return copyText(m, kind, text[positions.start:][:n])
		}
		m.allocText(int64(n))
		picked := make([]byte, n)
		for i := range picked {
			picked[i] = text[positions.at(int64(i))]
		}
		return textValue(kind, ownedText(picked))
	}
	result := m.newArray(kind, n)
	gather(result.array(), v.array(), positions)
	return result
}
