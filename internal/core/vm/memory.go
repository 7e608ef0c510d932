package vm

// Memory is limited in two steps. Every allocation adds to Machine.used. When
// that passes a threshold, a census replaces it with the size of what is still
// reachable, and only that is held against the limit. A census runs between
// operations, when nothing is reachable from Go variables alone; one operation
// can allocate at most the limit on top of the threshold.

// maxExcusedLimits bounds what Census.Excuse can add to the limit, as a multiple of it.
const maxExcusedLimits = 2

// Memory returns the live bytes at the last census plus all allocated since.
func (m *Machine) Memory() int64 { return m.used }

// Alloc counts memory that the host is about to use on the program's behalf.
// If the host keeps it, Config.Roots must report it with Census.Bytes.
func (m *Machine) Alloc(bytes int64) error {
	if bytes > m.limit || m.used > m.threshold {
		return m.guarded(func() { m.reserve(bytes) })
	}
	m.used += bytes
	return nil
}

// alloc pays for one new object.
func (m *Machine) alloc(bytes int64) {
	m.reserve(bytes)
	if bytes <= smallBytes && m.rules.HasShortCuts() {
		m.charge(fuelSmallObject + bytes/(2*bytesPerFuel))
	} else {
		m.charge(fuelObject + bytes/bytesPerFuel)
	}
}

func (m *Machine) reserve(bytes int64) {
	if bytes < largeBytes && m.used+bytes <= m.limit {
		m.used += bytes
	} else {
		m.reserveMuch(bytes)
	}
}

// hasRoom reports whether a few bytes can be added to used with no check or census.
func (m *Machine) hasRoom(bytes int64) bool { return m.used+bytes <= min(m.limit, m.threshold) }

// reserveMuch is the part of reserve that is not inlined.
func (m *Machine) reserveMuch(bytes int64) {
	if bytes > m.limit || m.used+bytes > m.threshold+m.limit {
		panic(m.errMemory())
	}
	if bytes >= largeBytes {
		m.yield(bytes)
		m.announce(bytes / bytesPerFuel)
	}
	m.used += bytes
}

// errSnapshotFull is shown to nobody. A busy service meets it at every call, so it is not worded anew.
var errSnapshotFull = Errorf(CodeMemory, "the snapshot would be too large")

func (m *Machine) errMemory() *Error {
	if m.snapshot != nil {
		return errSnapshotFull
	}
	return Errorf(CodeMemory, "out of memory: the limit is %d bytes of live data", m.limit)
}

// settle takes a census if one is due.
func (m *Machine) settle() {
	if m.used > m.threshold {
		m.takeCensus()
	}
}

func (m *Machine) count() *Census {
	c := &Census{walk: m.newWalk(), yieldAt: yieldFuel}
	for _, v := range m.globals {
		c.Value(v)
	}
	if m.running != nil {
		c.thread(m.running)
	}
	if m.roots != nil {
		m.roots(c)
	}
	return c
}

func (m *Machine) takeCensus() {
	c := m.count()
	pinned := m.weighNotes(c, false)
	m.used, m.garbage = c.bytes, -pinned
	m.fuel += c.fuel
	m.opStart += c.fuel // the operation that happened to trigger it is not to blame
	if most := m.limit + min(c.excused, maxExcusedLimits*m.limit); m.used > most {
		m.threshold = most
		panic(m.errMemory())
	}
	// Leaving room for half the limit keeps the cost per allocated byte bounded.
	m.threshold = max(m.limit, m.used+m.limit/2)
}

// walk numbers the objects that one traversal has met, in their headers. That
// is several times faster than a map. Only one walk can be in use at a time.
type walk struct {
	m     *Machine
	first header
}

func (m *Machine) newWalk() walk { return walk{m, m.nextMark} }

// meet returns the object's number, counting from 0, and whether it is new.
func (w walk) meet(h *header) (number int, isNew bool) {
	mark := *h &^ flagBits
	if isNew = mark < w.first; isNew {
		mark = w.m.nextMark
		w.m.nextMark++
		*h = *h&flagBits | mark
	}
	return int(mark - w.first), isNew
}

func (w walk) hasMet(v Value) bool { return v.header() != nil && *v.header()&^flagBits >= w.first }

// eachChild calls f for every value that v holds directly.
func eachChild(v Value, f func(Value)) {
	switch kind := v.Kind(); {
	case kind.hasElems():
		for _, e := range v.seq().elems {
			f(e)
		}
	case kind == KindDict || kind == KindSet:
		for _, e := range v.dict().entries {
			f(e.key)
			f(e.value)
		}
	}
}

// ownBytes is the logical size of v without the values that it holds.
func ownBytes(v Value) int64 {
	switch kind := v.Kind(); {
	case kind == KindStruct:
		return v.record().shape.structBytes()
	case kind.hasElems():
		return objectBytes + int64(len(v.seq().elems))*valueBytes
	case v.isArray():
		return arrayBytes(v.arrayLen())
	case kind == KindDict || kind == KindSet:
		return dictBytes + int64(len(v.dict().entries))*entryBytes
	case v.isText():
		if _, constant := v.constantIndex(); !constant {
			return textBytes(int64(v.Len()))
		}
	case kind == KindComplex:
		return complexBytes
	case kind == KindMatrix:
		return matrixBytes(v.matrix().Rows, v.matrix().Cols)
	case v.header() != nil:
		return objectBytes
	}
	return 0
}

func textBytes(length int64) int64 {
	if length > shortString {
		return objectBytes + length
	}
	return length
}

func (t *Thread) bytes() int64 {
	return threadBytes + int64(t.peak)*valueBytes + int64(len(t.frames))*(frameBytes+objectBytes)
}

// Census adds up a machine's live data. The result does not depend on the
// order in which roots are reported.
type Census struct {
	walk
	bytes, fuel int64
	excused     int64
	yieldAt     int64
	pending     []Value
}

// Bytes counts memory that the host keeps on the program's behalf.
func (c *Census) Bytes(n int64) {
	c.bytes += n
	c.fuel += fuelVisit
}

// Excuse says that so much of what is counted is not the program's doing, and is not to be held against the limit.
func (c *Census) Excuse(bytes int64) { c.excused += bytes }

// Value counts v and all that it reaches.
func (c *Census) Value(v Value) {
	c.add(v)
	c.drain()
}

func (c *Census) drain() {
	for len(c.pending) > 0 {
		next := c.pending[len(c.pending)-1]
		c.pending = c.pending[:len(c.pending)-1]
		eachChild(next, c.add)
	}
}

// Thread counts t and all that it reaches. Report each thread once.
func (c *Census) Thread(t *Thread) {
	if t != nil && t != c.m.running {
		c.thread(t)
	}
}

func (c *Census) thread(t *Thread) {
	c.bytes += t.bytes()
	c.fuel += fuelCacheMiss
	for _, f := range t.frames {
		if !f.fn.proto.inPrelude() {
			c.Value(object(KindFunction, f.fn))
		}
	}
	for _, v := range t.stack {
		c.add(v)
	}
	c.drain()
}

func (c *Census) add(v Value) {
	if c.fuel > c.yieldAt {
		c.yieldAt = c.fuel + yieldFuel
		c.m.yield(0)
	}
	if c.fuel += fuelVisit; v.p == nil || v.isNumber() {
		return
	}
	if h := v.header(); h != nil {
		if _, isNew := c.meet(h); !isNew {
			return
		}
		c.fuel += fuelCacheMiss
		c.pending = appendBulk(c.m, c.pending, v)
		if v.Kind() == KindList {
			// Spare capacity is not counted, so a list that shrank gives it up.
			if list := v.seq(); cap(list.elems) > 2*len(list.elems) {
				list.elems = appendBulk(c.m, nil, list.elems...)
			}
		}
	}
	c.bytes += ownBytes(v)
}

// Freeze makes the globals, and all that they reach, immutable, so that threads
// can share them. Run calls it when the top level ends. A host that lets the
// top level start other threads calls it first; assigning a global then fails.
func (m *Machine) Freeze() {
	if m.frozen {
		return
	}
	m.frozen = true
	var pending []Value
	freeze := func(v Value) {
		m.fuel += fuelVisit
		if m.Pace(fuelVisit); !v.immutable() {
			m.fuel += fuelCacheMiss
			*v.header() |= frozenBit
			pending = appendBulk(m, pending, v)
		}
	}
	for _, v := range m.globals {
		freeze(v)
	}
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		eachChild(next, freeze)
	}
}

// mutable checks that the object v may be changed, and returns it. Each change must also be noted; see changes.go.
func mutable(v Value) Value {
	if v.header().frozen() {
		raise(CodeFrozen, "cannot change a frozen %s: globals are shared and read-only once the top level has run, so work on a copy", v.Kind())
	}
	return v
}
