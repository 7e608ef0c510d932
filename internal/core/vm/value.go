package vm

import (
	"math"
	"unsafe"

	"github.com/reprise-grid/reprise/internal/core/detmath"
)

// Kind is the type of a Value. The numbers appear in encodings.
type Kind uint8

// The kinds of value.
const (
	KindAbsent Kind = iota // the zero Value: an omitted argument or unset variable
	KindNone
	KindBool
	KindInt
	KindFloat
	KindString
	KindBytes
	KindRange
	KindList
	KindTuple
	KindDict
	KindSet
	KindStruct
	KindInts   // array of int64
	KindFloats // array of float64
	KindWords  // array of wrapping uint64
	KindFunction
	KindBuiltin
	KindMethod
	KindModule
	kindCell // a variable shared with a closure
	KindComplex
	KindMatrix
	kindCount
)

var kindNames = [kindCount]string{
	"absent", "NoneType", "bool", "int", "float", "string", "bytes", "range", "list", "tuple",
	"dict", "set", "struct", "ints", "floats", "words", "function",
	"builtin_function_or_method", "builtin_function_or_method", "module", "cell", "complex", "matrix",
}

// String returns the name that type() gives.
func (k Kind) String() string { return kindNames[k] }

// Value is a Starlark value in 16 bytes. Numbers, short strings and simple
// ranges need no object of their own.
//
// An int or a float has a marker address in p and its bits in n. Any other
// value has its kind, flags and length in n, and its data behind p. Only this
// file, object.go and the files of complex numbers and matrices know the layout.
type Value struct {
	p unsafe.Pointer
	n uint64
}

const (
	kindShift  = 56
	heapBit    = 1 << 55 // p points to an object that starts with a header
	constBit   = 1 << 54 // p points to a longString owned by the program
	lengthMask = 1<<54 - 1

	// shortString is the longest string without an identity. Short strings are
	// counted and saved once per reference, long ones once per object.
	shortString = 64
)

var intMarker, floatMarker byte

// The constants.
var (
	None  = Value{n: uint64(KindNone) << kindShift}
	False = Value{n: uint64(KindBool) << kindShift}
	True  = Value{n: uint64(KindBool)<<kindShift | 1}
)

// Bool returns True or False.
func Bool(b bool) Value {
	v := Value{n: uint64(KindBool) << kindShift}
	if b {
		v.n |= 1
	}
	return v
}

// Int returns an int.
func Int(i int64) Value { return Value{unsafe.Pointer(&intMarker), uint64(i)} }

// Float returns a float. All NaNs become the same NaN.
func Float(f float64) Value { return Value{unsafe.Pointer(&floatMarker), detmath.Bits(f)} }

// String returns a string without counting its memory, which suits names and
// tags. Use Machine.String for text of any length.
func String(s string) Value { return textValue(KindString, s) }

func textValue(kind Kind, s string) Value {
	n := uint64(kind)<<kindShift | uint64(len(s))
	switch {
	case s == "":
		return Value{n: n}
	case len(s) <= shortString:
		return Value{unsafe.Pointer(unsafe.StringData(s)), n}
	}
	return Value{unsafe.Pointer(&longString{header: frozenBit, s: s}), n | heapBit}
}

// Kind returns the type of v.
func (v Value) Kind() Kind {
	switch {
	case v.isInt():
		return KindInt
	case v.isFloat():
		return KindFloat
	}
	return Kind(v.n >> kindShift)
}

// IsAbsent reports whether v is the zero Value.
func (v Value) IsAbsent() bool { return v.n == 0 && v.p == nil }

// IsNone reports whether v is None or absent.
func (v Value) IsNone() bool { return v == None || v.IsAbsent() }

// Truth returns bool(v).
func (v Value) Truth() bool {
	switch v.Kind() {
	case KindAbsent, KindNone:
		return false
	case KindBool:
		return v == True
	case KindInt:
		return v.n != 0
	case KindFloat:
		return v.float() != 0
	case KindComplex:
		return v.scalar().Re != 0 || v.scalar().Im != 0
	}
	return v.Len() != 0
}

// AsInt returns the value of an int.
func (v Value) AsInt() (int64, bool) {
	if !v.isInt() {
		return 0, false
	}
	return v.int(), true
}

// AsFloat returns the value of a float or an int.
func (v Value) AsFloat() (float64, bool) {
	if !v.isNumber() {
		return 0, false
	}
	return v.number(), true
}

// AsString returns the contents of a string.
func (v Value) AsString() (string, bool) {
	if v.Kind() != KindString {
		return "", false
	}
	return v.text(), true
}

// AsBytes returns the contents of a bytes value, as an immutable Go string.
func (v Value) AsBytes() (string, bool) {
	if v.Kind() != KindBytes {
		return "", false
	}
	return v.text(), true
}

// AsSlice returns the elements of a list or tuple, which must not be changed.
func (v Value) AsSlice() ([]Value, bool) {
	if k := v.Kind(); k != KindList && k != KindTuple {
		return nil, false
	}
	return v.seq().elems, true
}

// AsArray returns the elements of an array of any kind as raw bits, which must
// not be changed.
func (v Value) AsArray() ([]uint64, bool) {
	if !v.isArray() {
		return nil, false
	}
	return v.array(), true
}

// Len returns len(v), or -1 if v has no length.
func (v Value) Len() int {
	switch v.Kind() {
	case KindString, KindBytes, KindInts, KindFloats, KindWords:
		return int(v.n & lengthMask)
	case KindList, KindTuple:
		return len(v.seq().elems)
	case KindDict, KindSet:
		return v.dict().live
	case KindRange:
		return int(v.span().count)
	}
	return -1
}

// Items yields the keys and values of a dict, the members of a set (each with
// None), or the field names and values of a struct. Use it as
// "for k, x := range v.Items". It yields nothing for other kinds.
func (v Value) Items(yield func(key, value Value) bool) {
	switch v.Kind() {
	case KindDict, KindSet:
		for _, e := range v.dict().entries {
			if !e.key.IsAbsent() && !yield(e.key, e.value) {
				return
			}
		}
	case KindStruct:
		r := v.record()
		for i, name := range r.shape.names {
			if !yield(String(name), r.elems[i]) {
				return
			}
		}
	}
}

// Field returns a field of a struct, or the absent Value.
func (v Value) Field(name string) Value {
	if v.Kind() == KindStruct {
		r := v.record()
		if i := r.shape.find(name); i >= 0 {
			return r.elems[i]
		}
	}
	return Value{}
}

// FunctionName returns the name of a function written in Starlark, or "".
func (v Value) FunctionName() string {
	if v.Kind() != KindFunction {
		return ""
	}
	return v.function().proto.name
}

func (v Value) isInt() bool    { return v.p == unsafe.Pointer(&intMarker) }
func (v Value) isFloat() bool  { return v.p == unsafe.Pointer(&floatMarker) }
func (v Value) isNumber() bool { return v.isInt() || v.isFloat() }
func (v Value) isArray() bool {
	return v.tag()-KindInts <= KindWords-KindInts && !v.isNumber()
}
func (v Value) isText() bool   { k := v.Kind(); return k == KindString || k == KindBytes }
func (v Value) int() int64     { return int64(v.n) }
func (v Value) float() float64 { return math.Float64frombits(v.n) }

// set assigns to v. A number mostly replaces one of its kind, and leaving the pointer
// alone then spares the collector's write barrier, which is slow while it is marking.
func (v *Value) set(to Value) {
	if v.n = to.n; v.p != to.p {
		v.p = to.p
	}
}

// tag is the kind of a value that is not a number.
func (v Value) tag() Kind { return Kind(v.n >> kindShift) }

// is tests for a kind that is not a number.
func (v Value) is(kind Kind) bool { return v.tag() == kind && !v.isNumber() }

// isSequence reports whether v is a list or a tuple.
func (v Value) isSequence() bool { return v.tag()-KindList <= KindTuple-KindList && !v.isNumber() }

func (v Value) isShortString() bool {
	return v.n-uint64(KindString)<<kindShift <= shortString && !v.isNumber()
}

// number returns an int or a float as a float.
func (v Value) number() float64 {
	if v.isInt() {
		return float64(v.int())
	}
	return v.float()
}

// plainTruth is Truth, if that needs no look at an object.
func (v Value) plainTruth() (truth, ok bool) {
	const kinds = 1<<KindAbsent | 1<<KindNone | 1<<KindBool | 1<<KindString | 1<<KindBytes | 1<<KindInts | 1<<KindFloats | 1<<KindWords
	if v.isInt() {
		return v.n != 0, true
	}
	return v.n&lengthMask != 0, uint32(kinds)>>(v.tag()&31)&1 != 0 && !v.isFloat()
}

// signOfShort compares two short strings.
func signOfShort(x, y Value) signSet {
	a, b := x.n, y.n // which differ only in their lengths
	for i := range min(a, b) & lengthMask {
		if p, q := *(*byte)(unsafe.Add(x.p, i)), *(*byte)(unsafe.Add(y.p, i)); p != q {
			a, b = uint64(p), uint64(q)
			break
		}
	}
	if a == b {
		return signEqual
	} else if a < b {
		return signLess
	}
	return signGreater
}

// or returns fallback in place of an absent value.
func (v Value) or(fallback Value) Value {
	if v.IsAbsent() {
		return fallback
	}
	return v
}

// shortText is text for a short string.
func (v Value) shortText() string { return unsafe.String((*byte)(v.p), v.n&lengthMask) }

// text returns the contents of a string or bytes value.
func (v Value) text() string {
	if v.n&(heapBit|constBit) != 0 {
		return (*longString)(v.p).s
	}
	return unsafe.String((*byte)(v.p), v.n&lengthMask)
}
