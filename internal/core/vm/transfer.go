package vm

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Message is a value made ready for another thread of the same machine.
type Message struct {
	// Value shares nothing mutable with the original.
	Value Value
	// Fingerprint is the XXH64 of the canonical encoding, and Size its length.
	Fingerprint uint64
	Size        int
}

// Pack copies and fingerprints v. It refuses what AppendValue refuses.
func (m *Machine) Pack(v Value) (Message, error) { return m.pack(v, true) }

func (m *Machine) pack(v Value, copied bool) (message Message, err error) {
	defer catch(&err)
	m.enter()
	encoded, frozen := m.encodeInScratch(v)
	if copied {
		v = m.copyGraph(v.or(None), frozen && m.rules.ThawsMessages())
	}
	return Message{v, xxhash.Sum64(encoded), len(encoded)}, nil
}

// Fingerprint returns the XXH64 of the canonical encoding of v.
func (m *Machine) Fingerprint(v Value) (fingerprint uint64, err error) {
	defer catch(&err)
	m.enter()
	encoded, _ := m.encodeInScratch(v)
	return xxhash.Sum64(encoded), nil
}

// maxScratchBytes is the largest buffer that a machine keeps between calls.
const maxScratchBytes = 64 << 10

func (m *Machine) encodeInScratch(v Value) (encoded []byte, frozen bool) {
	encoded, frozen = m.appendValue(m.buffer[:0], v)
	if cap(encoded) <= maxScratchBytes {
		m.buffer = encoded
	}
	return encoded, frozen
}

// Copy returns a value that shares nothing mutable with v, for another thread
// of the same machine. It copies closures too, and keeps aliases and cycles.
func (m *Machine) Copy(v Value) (_ Value, err error) {
	defer catch(&err)
	m.enter()
	return m.copyGraph(v, false), nil
}

// copyGraph shares all that is frozen, unless it is to thaw that too.
func (m *Machine) copyGraph(v Value, thaw bool) Value {
	if v.immutable() && !thaw {
		return v
	}
	m.copies = m.copies[:0]
	v = m.copyObject(m.newWalk(), v, 0, thaw)
	m.dropCopies()
	return v
}

func (m *Machine) dropCopies() {
	if clear(m.copies); cap(m.copies) > maxScratchBytes/valueBytes {
		m.copies = nil
	}
}

const changeableKinds uint32 = 1<<KindList | 1<<KindDict | 1<<KindSet | 1<<KindInts | 1<<KindFloats | 1<<KindWords

// changeable reports whether a value is of a kind that a program can change, unless it is frozen.
func (v Value) changeable() bool { return changeableKinds>>v.Kind()&1 != 0 }

func (m *Machine) copyObject(w walk, v Value, depth int, thaw bool) Value {
	if v.immutable() && (!thaw || !v.changeable() && !v.Kind().hasElems()) {
		return v
	}
	m.chargeVisit()
	if number, isNew := w.meet(v.header()); !isNew {
		return m.copies[number]
	}
	c := m.shallowCopy(v)
	m.copies = append(m.copies, c)
	switch kind := c.Kind(); {
	case kind.hasElems():
		elems := c.seq().elems
		for i, e := range elems {
			elems[i] = m.copyObject(w, e, deeper(depth), thaw)
		}
	case kind == KindDict || kind == KindSet:
		for i := range c.dict().entries {
			e := &c.dict().entries[i]
			e.key, e.value = m.copyObject(w, e.key, deeper(depth), false), m.copyObject(w, e.value, deeper(depth), thaw)
		}
	}
	return c
}

// shallowCopy returns a new, unfrozen object with the contents of v.
func (m *Machine) shallowCopy(v Value) Value {
	kind := v.Kind()
	if kind == KindDict || kind == KindSet {
		return m.cloneDict(v)
	}
	if v.isArray() {
		c := m.newArray(kind, v.arrayLen())
		if m.snapshot != nil {
			m.snapshot.arrays = append(m.snapshot.arrays, c)
		}
		if m.snapshot != nil && v.arrayLen() >= leastOwedWords {
			m.owed.add(v, c)
		} else {
			copyBulk(c.array(), v.array())
		}
		return c
	}
	m.alloc(ownBytes(v))
	var c Value
	switch kind {
	case KindStruct:
		c = recordValue(v.record().shape)
	case KindFunction:
		c = functionValue(v.function().proto)
	case KindMethod:
		c = methodValue(v.method().builtin, Value{})
	default:
		c = sequenceValue(kind, len(v.seq().elems))
	}
	copyBulk(c.seq().elems, v.seq().elems)
	return c
}

// AppendValue appends the canonical encoding of v to dst. Only data can be
// encoded: no functions, modules or cycles, and at most MaxEncodedBytes.
//
// A value is its Kind as one byte, and then: for a bool, one byte; an int, a
// zigzag varint; a float, 8 bytes, little-endian; a range, its start, step and
// length as ints; a string, bytes, list, tuple, set or array, a varint length
// and the elements; a dict, a length and alternating keys and values; a struct,
// a length, the sorted names and then the values; a complex number, two floats; a
// matrix, its rows, its columns, whether it is complex, and its elements as complex numbers.
func (m *Machine) AppendValue(dst []byte, v Value) (_ []byte, err error) {
	defer catch(&err)
	m.enter()
	dst, _ = m.appendValue(dst, v)
	return dst, nil
}

type valueEncoder struct {
	writer
	m   *Machine
	end int // the greatest length that buf may reach
	// frozen says that it has met a changeable value that is frozen.
	frozen bool
}

func (m *Machine) appendValue(dst []byte, v Value) (_ []byte, frozen bool) {
	e := valueEncoder{writer: writer{dst}, m: m, end: len(dst) + MaxEncodedBytes}
	e.value(v, 0)
	e.fit(0)
	return e.buf, e.frozen
}

// room pays for n more bytes.
func (e *valueEncoder) room(n int) {
	e.fit(n)
	e.m.charge(fuelVisit + int64(n)/bytesPerFuel)
}

func (e *valueEncoder) fit(n int) {
	if n > e.end-len(e.buf) {
		panic(errTooLong())
	}
}

func errTooLong() *Error {
	return Errorf(CodeCost, "the value takes more than %d bytes to encode; send it in parts", MaxEncodedBytes)
}

func (e *valueEncoder) value(v Value, depth int) {
	v = v.or(None)
	kind := v.Kind()
	if e.byte(byte(kind)); kind >= KindString {
		e.m.chargeVisit()
		e.frozen = e.frozen || v.changeable() && v.immutable()
	}
	switch kind {
	case KindNone, KindBool, KindInt, KindFloat, KindRange:
		e.room(0)
		e.scalar(v)
	case KindComplex:
		e.room(complexBytes)
		e.scalar(v)
	case KindMatrix:
		e.room(complexBytes * len(v.matrix().Data))
		e.matrix(v.matrix(), func() {})
	case KindString, KindBytes:
		e.room(v.Len())
		e.String(v.text())
	case KindInts, KindFloats, KindWords:
		e.fit(8 * v.arrayLen())
		e.m.charge(wordFuel(v.arrayLen(), 1))
		e.size(v.arrayLen())
		e.words(v.array())
	case KindList, KindTuple, KindStruct:
		if kind == KindStruct {
			shape := v.record().shape
			e.room(int(shape.bytes) - (valueBytes-1)*len(shape.names))
			e.shape(shape)
		} else {
			e.room(0)
			e.size(v.Len())
		}
		for _, elem := range v.seq().elems {
			e.value(elem, deeper(depth))
		}
	case KindDict, KindSet:
		e.room(0)
		e.size(v.Len())
		for _, entry := range v.dict().entries {
			if entry.key.IsAbsent() {
				continue
			}
			if e.value(entry.key, deeper(depth)); kind == KindDict {
				e.value(entry.value, depth+1)
			}
		}
	default:
		raise(CodeType, "a %s cannot be sent or stored; only data can", kind)
	}
}

func (w *writer) scalar(v Value) {
	switch v.Kind() {
	case KindBool:
		w.Bool(v == True)
	case KindInt:
		w.Int(v.int())
	case KindFloat:
		w.word(v.n)
	case KindComplex:
		w.complex(v.scalar())
	case KindRange:
		w.Int(v.span().start)
		w.Int(v.span().step)
		w.Int(v.span().count)
	}
}

func (w *writer) shape(s *Shape) {
	w.size(len(s.names))
	for _, name := range s.names {
		w.String(name)
	}
}

func (r *reader) scalar(kind Kind) Value {
	switch kind {
	case KindBool:
		return Bool(r.Bool())
	case KindInt:
		return Int(r.Int())
	case KindFloat:
		return element(KindFloats, canonicalBits(r.word()))
	case KindComplex:
		return complexValue(r.complex())
	case KindRange:
		if s := (span{r.Int(), r.Int(), r.Int()}); s.step != 0 && s.count >= 0 {
			return rangeValue(s)
		}
		r.fail(errTruncated)
	}
	return None
}

func (r *reader) shape() *Shape {
	names := readList(r, r.name)
	if !slices.IsSorted(names) || len(slices.Compact(slices.Clone(names))) != len(names) {
		r.fail(errTruncated)
		names = nil
	}
	return NewShape(names...)
}

// DecodeValue reads what AppendValue wrote. The result does not refer to data.
func (m *Machine) DecodeValue(data []byte) (v Value, err error) {
	defer catch(&err)
	m.enter()
	if len(data) > MaxEncodedBytes {
		raise(CodeCost, "an encoded value has %d bytes; the limit is %d", len(data), MaxEncodedBytes)
	}
	r := reader{data: data}
	v = m.decode(&r, 0)
	if err := r.Finish(); err != nil {
		raise(CodeValue, "bad encoded value: %v", err)
	}
	return v, nil
}

func (m *Machine) decode(r *reader, depth int) Value {
	m.charge(fuelVisit)
	kind := Kind(r.byte())
	if kind >= KindComplex && !m.rules.HasLinearAlgebra() {
		kind = KindAbsent
	}
	var v Value
	switch kind {
	case KindNone, KindBool, KindInt, KindFloat:
		return r.scalar(kind)
	case KindComplex:
		return m.newComplex(r.complex())
	case KindMatrix:
		return r.matrix(func(rows, cols int) { m.allocMatrix(rows, cols, 1) })
	case KindRange:
		m.alloc(objectBytes)
		return r.scalar(kind)
	case KindString, KindBytes:
		return copyText(m, kind, ownedText(r.take(r.Count())))
	case KindInts, KindFloats, KindWords:
		return arrayFromBytes(m, kind, r.take(8*r.Count()))
	case KindDict, KindSet:
		v = m.newDict(kind)
		for range r.Count() {
			key, value := m.decode(r, deeper(depth)), None
			if kind == KindDict {
				value = m.decode(r, depth+1)
			}
			if !m.put(v.dict(), key, value) {
				raise(CodeValue, "bad encoded value: key %s is repeated", key)
			}
		}
		return v
	case KindList, KindTuple:
		v = m.newSequence(kind, r.Count())
	case KindStruct:
		preview := *r
		m.alloc(product(preview.Count(), 4*objectBytes))
		v = m.newRecord(r.shape())
	default:
		raise(CodeValue, "bad encoded value: %v", errTruncated)
	}
	for i := range v.seq().elems {
		v.seq().elems[i] = m.decode(r, deeper(depth))
	}
	if kind == KindList {
		return v
	}
	return sealed(v)
}

// scratchMachine has no program. It serves work that no job pays for.
func scratchMachine() *Machine {
	return &Machine{rules: rules.Latest(), limit: DefaultMemoryLimit, threshold: DefaultMemoryLimit, nextMark: 1, Scratch: new(Scratch)}
}
