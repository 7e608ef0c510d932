package vm

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// header starts every object that has an identity. Its top bit says that the
// object and all it reaches are immutable, and the next that the VM knows of
// every reference to it (see reuse.go). The rest is never saved: a bit for arrays that a snapshot has
// yet to copy, one for objects that a note has whole (see changes.go), and scratch space for traversals (see walk).
type header uint64

const (
	frozenBit header = 1 << 63
	soleBit   header = 1 << 62
	owedBit   header = 1 << 61
	wholeBit  header = 1 << 60
	flagBits         = frozenBit | soleBit | owedBit | wholeBit
)

func (h header) frozen() bool { return h&frozenBit != 0 }
func (h header) owed() bool   { return h&owedBit != 0 }

type longString struct {
	header
	s        string
	constant int // index in the program's constants, if it is one
}

// sequence is a list or a tuple, or the start of a record.
type sequence struct {
	header
	elems []Value
}

// record is a struct, with one element for each name of its shape.
type record struct {
	sequence
	shape *Shape
}

// function is a closure. Its elements are the defaults of the named parameters
// (none, or one each), followed by the cells of its free variables.
type function struct {
	sequence
	proto *proto
}

// method is a builtin bound to its receiver, which is the only element.
type method struct {
	sequence
	builtin *builtin
}

type span struct{ start, step, count int64 }

type rangeObject struct {
	header
	span
}

func object[T any](kind Kind, p *T) Value {
	return Value{unsafe.Pointer(p), uint64(kind)<<kindShift | heapBit}
}

// static wraps something that belongs to the library or the program.
func static[T any](kind Kind, p *T) Value {
	return Value{unsafe.Pointer(p), uint64(kind) << kindShift}
}

// constantText is textValue for the program's constant number index.
func constantText(kind Kind, s string, index int) Value {
	v := textValue(kind, s)
	if v.header() != nil {
		(*longString)(v.p).constant = index
		v.n ^= heapBit | constBit
	}
	return v
}

// constantIndex says which of the program's long constants a text value is.
func (v Value) constantIndex() (int, bool) {
	if v.n&constBit == 0 {
		return 0, false
	}
	return (*longString)(v.p).constant, true
}

// header returns nil for a value that has no identity.
func (v Value) header() *header {
	if v.isNumber() || v.n&heapBit == 0 { // in this order, no branch depends on a number's bits
		return nil
	}
	return (*header)(v.p)
}

// immutable reports whether nothing that v reaches can change.
func (v Value) immutable() bool {
	h := v.header()
	return h == nil || h.frozen()
}

// hasElems reports whether objects of this kind start with a sequence.
func (k Kind) hasElems() bool {
	const kinds = 1<<KindList | 1<<KindTuple | 1<<KindStruct | 1<<KindFunction | 1<<KindMethod | 1<<kindCell
	return kinds>>k&1 != 0
}

// Each of these requires that the caller has checked the kind.
func (v Value) seq() *sequence      { return (*sequence)(v.p) }
func (v Value) record() *record     { return (*record)(v.p) }
func (v Value) function() *function { return (*function)(v.p) }
func (v Value) method() *method     { return (*method)(v.p) }
func (v Value) dict() *dict         { return (*dict)(v.p) }
func (v Value) builtin() *builtin   { return (*builtin)(v.p) }
func (v Value) module() *module     { return (*module)(v.p) }

func (v Value) span() span {
	if v.p == nil {
		return span{0, 1, int64(v.n & lengthMask)}
	}
	return (*rangeObject)(v.p).span
}

func rangeValue(s span) Value {
	if s.start == 0 && s.step == 1 && s.count <= lengthMask {
		return Value{n: uint64(KindRange)<<kindShift | uint64(s.count)}
	}
	return object(KindRange, &rangeObject{frozenBit, s})
}

// An array is one block without pointers: its header, then its elements.
func arrayValue(kind Kind, n int) Value {
	return arrayAt(kind, unsafe.Pointer(&make([]uint64, 1+n)[0]), n)
}

func arrayAt(kind Kind, p unsafe.Pointer, n int) Value {
	return Value{p, uint64(kind)<<kindShift | heapBit | uint64(n)}
}

func arrayBytes(n int) int64 { return valueBytes + product(n, 8) }

func (v Value) arrayLen() int   { return int(v.n & lengthMask) }
func (v Value) array() []uint64 { return unsafe.Slice((*uint64)(v.p), 1+v.n&lengthMask)[1:] }

// word returns an element of an array, whose length the caller has checked.
func (v Value) word(i uint64) *uint64 { return (*uint64)(unsafe.Add(v.p, 8*(1+i))) }

// withElems allocates a T and n values, together when n is small.
func withElems[T any](n int) (*T, []Value) {
	switch {
	case n <= 2:
		block := new(struct {
			object T
			elems  [2]Value
		})
		return &block.object, block.elems[:n]
	case n <= 4:
		block := new(struct {
			object T
			elems  [4]Value
		})
		return &block.object, block.elems[:n]
	case n <= 8:
		block := new(struct {
			object T
			elems  [8]Value
		})
		return &block.object, block.elems[:n]
	}
	return new(T), make([]Value, n)
}

// sequenceValue makes a list, tuple or cell of n absent elements.
func sequenceValue(kind Kind, n int) Value {
	if kind == KindList && n == 0 {
		return object(kind, new(sequence))
	} else if kind == KindList { // which may outgrow its first elements
		return object(kind, &sequence{elems: make([]Value, n)})
	}
	s, elems := withElems[sequence](n)
	s.elems = elems
	return object(kind, s)
}

func recordValue(shape *Shape) Value {
	r, elems := withElems[record](len(shape.names))
	r.elems, r.shape = elems, shape
	return object(KindStruct, r)
}

func functionValue(p *proto) Value {
	return object(KindFunction, &function{sequence{elems: make([]Value, p.defaults+len(p.captures))}, p})
}

func methodValue(b *builtin, receiver Value) Value {
	return object(KindMethod, &method{sequence{elems: []Value{receiver}}, b})
}

// sealed finishes a tuple or struct. One that holds nothing mutable is marked
// frozen, so that it can be passed between threads without a copy.
func sealed(v Value) Value {
	s := v.seq()
	for _, e := range s.elems {
		if !e.immutable() {
			return v
		}
	}
	s.header |= frozenBit
	return v
}

// Shape is the set of field names of a struct. It is immutable, and may be
// shared by all machines.
type Shape struct {
	names []string // sorted
	slots []int    // where each name, in the order given, is in names
	keys  []uint64 // the fieldKey of each name, if there are few
	bytes int64    // counted for every struct, as restoring does not preserve sharing
}

// NewShape returns the shape with the given distinct field names.
func NewShape(fields ...string) *Shape {
	s := &Shape{names: slices.Clone(fields), slots: make([]int, len(fields))}
	slices.Sort(s.names)
	for i, name := range fields {
		if len(name) > MaxNameBytes {
			raise(CodeValue, "a field name has %d bytes; the limit is %d", len(name), MaxNameBytes)
		}
		if i > 0 && s.names[i] == s.names[i-1] {
			raise(CodeValue, "field %q is repeated", s.names[i])
		}
		s.slots[i], _ = slices.BinarySearch(s.names, name)
		s.bytes += valueBytes + int64(len(name))
		if len(fields) <= fewFields {
			s.keys = append(s.keys, fieldKey(s.names[i]))
		}
	}
	return s
}

// fewFields is the most that are searched one by one.
const fewFields = 16

// keyedBytes is the length of the longest name that its key tells from all others.
const keyedBytes = 7

// fieldKey packs a name's length and its first bytes into a word.
func fieldKey(name string) uint64 {
	var packed [8]byte
	packed[0] = byte(len(name))
	copy(packed[1:], name)
	return binary.LittleEndian.Uint64(packed[:])
}

// findKey returns the position of the first field with that key, or -1, as it does if there are many fields.
func (s *Shape) findKey(key uint64) int {
	for i, k := range s.keys {
		if k == key {
			return i
		}
	}
	return -1
}

// sameName compares two names that have the same key, without a call.
func sameName(a, b string) bool {
	for i := keyedBytes; i < len(a) && i < len(b); i++ {
		if a[i] != b[i] {
			return false
		}
	}
	return true
}

func (s *Shape) structBytes() int64 { return objectBytes + s.bytes + int64(len(s.names))*valueBytes }

func (s *Shape) find(name string) int {
	if len(s.names) <= fewFields {
		return slices.Index(s.names, name)
	}
	if i, ok := slices.BinarySearch(s.names, name); ok {
		return i
	}
	return -1
}
