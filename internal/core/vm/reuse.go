package vm

import "unsafe"

// Most of what a message handler allocates dies within its step. The VM frees
// such objects itself when it can prove that nothing refers to them:
//
//   - An array that is made in an argument of a call, and goes to a builtin
//     that only borrows its arguments (callSite.fresh).
//   - A struct that the host delivers to a variable of which the function reads
//     only fields (callSite.private), once the next call overwrites it.
//   - An array in such a struct, if it was only ever borrowed (callSite.peeked).
//
// The last two carry soleBit, which is saved. What is freed therefore follows
// from the program and its inputs. Whether the memory is then used again depends
// on the Scratch, and changes no result.

const (
	maxSpareLength = cachedWords // of an array
	maxSpareWords  = 32 << 10    // in all the spare arrays
	maxSpareFields = 10
	maxSpares      = 64 // of one size
)

// Scratch is working memory that stays in the processor's cache, because all the
// machines of one goroutine share it. The zero value is ready.
type Scratch struct {
	call     Call
	operands [maxOperands]Value      // the arguments of a plain call of a builtin
	bound    [maxBuiltinParams]Value // those of any other
	slots    []Value                 // those of a function, which a builtin may start
	copies   []Value
	saving   []Value // what a snapshot starts from
	buffer   []byte
	chunk    []byte // what is left of the latest; see blankText
	pairs    []pair // likewise; see blankPair
	text     []byte // lent to a printer

	spareStructs [maxSpareFields + 1][]*record
	spareArrays  [][]unsafe.Pointer // by length
	spareWords   int
	spareStack   []Value
	spareNotes   []note
}

// Forget drops the references that the last calls left behind, so that they keep
// no machine alive. It must not be called from within Run.
func (s *Scratch) Forget() {
	s.call, s.operands = Call{}, [maxOperands]Value{}
	clear(s.slots[:cap(s.slots)])
}

func pop[T any](list *[]T) T {
	last := len(*list) - 1
	item := (*list)[last]
	var zero T
	(*list)[last], *list = zero, (*list)[:last]
	return item
}

// blankArray returns an array whose elements the caller must all set.
func (s *Scratch) blankArray(kind Kind, n int) Value {
	if n >= len(s.spareArrays) || len(s.spareArrays[n]) == 0 {
		return arrayValue(kind, n)
	}
	s.spareWords -= n
	return arrayAt(kind, pop(&s.spareArrays[n]), n)
}

// freeArray takes an array to which nothing refers.
func (m *Machine) freeArray(v Value) {
	if m.noting != nil && m.isNoted(v) {
		return
	} else if (*header)(v.p).owed() {
		m.CompleteSnapshot()
	}
	m.used = max(0, m.used-arrayBytes(v.arrayLen()))
	m.spareArray(v)
}

func (s *Scratch) spareArray(v Value) {
	n := v.arrayLen()
	if n > maxSpareLength {
		return
	}
	if n >= len(s.spareArrays) {
		s.spareArrays = append(s.spareArrays, make([][]unsafe.Pointer, n+1-len(s.spareArrays))...)
	}
	if s.spareWords+n > maxSpareWords { // sizes that are no longer wanted must make way
		clear(s.spareArrays)
		s.spareWords = 0
	}
	if len(s.spareArrays[n]) < maxSpares {
		*v.header() = 0
		s.spareArrays[n] = append(s.spareArrays[n], v.p)
		s.spareWords += n
	}
}

// freeStruct takes a struct to which nothing refers, with the arrays that only it holds.
func (m *Machine) freeStruct(v Value) {
	r := v.record()
	m.used = max(0, m.used-r.shape.structBytes())
	for i, e := range r.elems {
		if h := e.header(); h != nil {
			if e.isArray() && *h&soleBit != 0 {
				m.freeArray(e)
			}
			r.elems[i] = Value{}
		}
	}
	if n := len(r.elems); n <= maxSpareFields && len(m.spareStructs[n]) < maxSpares {
		m.spareStructs[n] = append(m.spareStructs[n], r)
	}
}

// share notes that v may gain references that the VM does not follow.
func share(v Value) {
	if v.isArray() {
		*(*header)(v.p) &^= soleBit
	}
}

// ResumeWithStruct is Resume with a new struct, as from Machine.Struct. The
// caller gives up the fields: nothing else may refer to a mutable one.
func (m *Machine) ResumeWithStruct(t *Thread, shape *Shape, fields ...Value) {
	f := t.last()
	if p := f.fn.proto; t.status != Blocked || !p.program.sites[p.code[f.pc-1].c].private {
		m.Resume(t, m.Struct(shape, fields...))
		return
	}
	var r *record
	if n := len(shape.slots); n <= maxSpareFields && len(m.spareStructs[n]) > 0 {
		r = pop(&m.spareStructs[n])
	} else {
		r = recordValue(shape).record()
	}
	r.header, r.shape = soleBit, shape
	elems := r.elems
	for i, slot := range shape.slots {
		v := fields[i]
		switch {
		case v.isInt():
		case v.IsAbsent():
			v = None
		case v.isArray() && !v.header().frozen():
			*v.header() |= soleBit
		}
		elems[slot].set(v)
	}
	m.used += shape.structBytes()
	m.fuel += fuelObject
	m.Resume(t, object(KindStruct, r))
}

// Pack is Machine.Pack for argument i. It spares the copy of an array that was made for this call.
func (c *Call) Pack(i int) (Message, error) {
	v, bit := c.Arg(i), operandSet(2)<<i
	if c.fresh&bit == 0 || !v.isArray() {
		return c.Machine.Pack(v)
	}
	c.fresh &^= bit
	return c.Machine.pack(v, false)
}

// endLoans clears the registers that held a call's short-lived operands.
func (m *Machine) endLoans(site *callSite, regs []Value) {
	borrowed := m.call.callee.borrows
	for set := site.fresh | site.peeked; set != 0; set &= set - 1 {
		reg := &regs[site.operands[set.first()]]
		switch {
		case !borrowed:
			share(*reg)
		case m.call.fresh&set&-set != 0 && reg.isArray():
			m.freeArray(*reg)
		}
		*reg = Value{}
	}
}

// storeResult puts the result of a builtin in its register.
func (m *Machine) storeResult(site *callSite, reg *Value, result Value) {
	if site.private && reg.Kind() == KindStruct && *reg.header()&soleBit != 0 {
		m.freeStruct(*reg)
	}
	*reg = result
}

// findPrivate marks the calls whose result goes to a local that never gives its
// value away: the function only tests it, compares it and reads its fields.
func (p *Program) findPrivate(f *proto) {
	escapes := make([]bool, len(f.locals))
	escape := func(operand int32) {
		if operand >= 0 && int(operand) < len(escapes) {
			escapes[operand] = true
		}
	}
	for _, in := range f.code {
		if kinds := opTable[in.op]; in.op != opAttr && in.op != opPeek && kinds[0] != aTarget {
			for i, operand := range [3]int32{in.a, in.b, in.c} {
				if kinds[i] == aValue || kinds[i] == aLocal && in.op != opCheck {
					escape(operand)
				}
			}
		}
		if in.op.isCall() {
			for _, operand := range p.sites[in.c].operands {
				escape(operand)
			}
		}
	}
	for _, in := range f.code {
		if in.op.isCall() {
			p.sites[in.c].private = int(in.a) < len(escapes) && !escapes[in.a]
		}
	}
}
