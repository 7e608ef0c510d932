package vm

import "slices"

const stateMagic = "RPSS"

const spillBytes = 256 << 10

// A saved value starts with its Kind, with savedFrozen and savedSole added for
// an object's flags, or with one of the other tags.
const (
	savedFrozen    = 0x80
	savedSole      = 0x20
	savedReference = 0x40 // an object that was written before, by number
	savedConstant  = 0x41 // a long string of the program, by number
	savedHostFunc  = 0x42
)

// Encoder saves a machine together with the threads and values that its host
// keeps, preserving aliases and cycles. Equal states give equal bytes. Nothing
// else may use the machine between NewEncoder and Finish.
//
// An object's kind and size are written where it is first met, and its
// contents follow from a queue, so that no depth of nesting needs recursion.
type Encoder struct {
	writer
	spill   func(*Encoder)
	walk    walk
	pending []Value
	// Shapes are numbered by content, as their identity is not part of the state.
	shapeNumbers map[string]int
	shapeCache   map[*Shape]int
}

// NewEncoder starts saving m at the end of dst. It writes the globals and the
// accounts; the host adds the rest, and reads it back in the same order.
func (m *Machine) NewEncoder(dst []byte) *Encoder { return m.NewSpillingEncoder(dst, nil) }

// NewSpillingEncoder is NewEncoder with a function that is called whenever much has
// been written, even in the middle of a value, so that it can Divert those bytes.
func (m *Machine) NewSpillingEncoder(dst []byte, spill func(*Encoder)) *Encoder {
	m.CompleteSnapshot()
	e := &Encoder{
		spill:  spill,
		writer: writer{append(dst, stateMagic...)}, walk: m.newWalk(),
		shapeNumbers: map[string]int{}, shapeCache: map[*Shape]int{},
	}
	e.Uint(uint64(m.rules.Version()))
	e.word(m.program.checksum)
	e.Bool(m.frozen)
	e.Int(m.fuel)
	e.Int(m.used)
	e.Int(m.threshold)
	for _, v := range m.globals {
		e.Value(v)
	}
	return e
}

// Len returns how many bytes there are so far.
func (e *Encoder) Len() int { return len(e.buf) }

// Divert returns the bytes so far, and writes what follows at the end of dst.
func (e *Encoder) Divert(dst []byte) (written []byte) {
	written, e.buf = e.buf, dst
	return written
}

// Finish returns the bytes.
func (e *Encoder) Finish() []byte { return e.buf }

// Thread writes t, which may be nil. Write each thread once.
func (e *Encoder) Thread(t *Thread) {
	if e.Bool(t != nil); t == nil {
		return
	}
	e.size(int(t.status))
	e.Bool(t.top)
	e.word(t.random)
	e.size(int(t.peak))
	e.size(len(t.frames))
	for _, f := range t.frames {
		p := f.fn.proto
		if e.Bool(p.inPrelude()); p.inPrelude() {
			e.size(p.index)
		} else {
			e.Value(object(KindFunction, f.fn))
		}
		e.size(int(f.pc))
	}
	for _, v := range t.stack {
		e.Value(v)
	}
}

// Value writes v, which may be absent, and all that it reaches.
func (e *Encoder) Value(v Value) {
	e.head(v)
	for i := 0; i < len(e.pending); i++ {
		e.contents(e.pending[i])
	}
	e.pending = e.pending[:0]
}

// SpillIfFull calls the spill function if much has been written. A host that writes much itself calls it now and then.
func (e *Encoder) SpillIfFull() {
	if len(e.buf) >= spillBytes && e.spill != nil {
		e.spill(e)
	}
}

func (e *Encoder) head(v Value) {
	e.SpillIfFull()
	kind := v.Kind()
	tag := byte(kind)
	if kind <= KindFloat {
		e.byte(tag)
		e.scalar(v)
		return
	}
	if h := v.header(); h != nil {
		if number, isNew := e.walk.meet(h); !isNew {
			e.byte(savedReference)
			e.size(number)
			return
		}
		if h.frozen() {
			tag |= savedFrozen
		}
		if *h&soleBit != 0 {
			tag |= savedSole
		}
	}
	if v.isText() {
		if index, ok := v.constantIndex(); ok {
			e.byte(savedConstant)
			e.size(index)
			return
		}
	}
	if kind == KindBuiltin && v.builtin().fn == nil {
		e.byte(savedHostFunc)
		e.size(v.builtin().hostIndex)
		return
	}
	e.byte(tag)
	switch kind {
	case KindString, KindBytes:
		e.size(v.Len())
		for piece := range slices.Chunk(bytesIn(v.text()), strideBytes) {
			e.buf = append(e.buf, piece...)
			e.SpillIfFull()
		}
	case KindInts, KindFloats, KindWords:
		e.size(v.Len())
		for piece := range slices.Chunk(v.array(), strideBytes/8) {
			e.words(piece)
			e.SpillIfFull()
		}
	case KindMatrix:
		e.matrix(v.matrix(), e.SpillIfFull)
	case KindBuiltin:
		e.String(v.builtin().name)
	case KindModule:
		e.String(v.module().name)
	case KindList, KindTuple:
		e.size(v.Len())
	case KindDict, KindSet:
		e.size(len(v.dict().entries))
		e.Uint(uint64(v.dict().version))
	case KindStruct:
		e.sharedShape(v.record().shape)
	case KindFunction:
		e.size(v.function().proto.index)
	case KindMethod:
		e.String(v.method().builtin.name)
		e.byte(byte(v.method().elems[0].Kind()))
	default:
		e.scalar(v)
	}
	if kind.hasElems() || kind == KindDict || kind == KindSet {
		e.pending = appendBulk(e.walk.m, e.pending, v)
	}
}

// sharedShape writes a shape's number, followed the first time by its names.
func (e *Encoder) sharedShape(s *Shape) {
	if number, ok := e.shapeCache[s]; ok {
		e.size(number)
		return
	}
	var names writer
	names.shape(s)
	number, known := e.shapeNumbers[string(names.buf)]
	if !known {
		number = len(e.shapeNumbers)
		e.shapeNumbers[string(names.buf)] = number
	}
	e.shapeCache[s] = number
	if e.size(number); !known {
		e.buf = append(e.buf, names.buf...)
	}
}

func (e *Encoder) contents(v Value) {
	if v.Kind().hasElems() {
		eachChild(v, e.head)
		return
	}
	for _, entry := range v.dict().entries {
		if e.head(entry.key); !entry.key.IsAbsent() {
			e.head(entry.value)
			e.Uint(uint64(entry.hash)) // the key may still be empty when it is read back
		}
	}
}
