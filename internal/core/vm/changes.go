package vm

import (
	"math"
	"slices"
)

// A thread whose data is too large to copy for each step can have its changes noted instead, and taken back.
// Only its stack is copied. The inner loop makes no change that needs a note. The notes are saved state.

// These are part of the semantics.
const (
	fuelNote = fuelVisit
	// The notes may take one part in notesOf of the memory limit, and keep one part in pinnedOf alive. Past either, the snapshot is lost.
	notesOf, pinnedOf = 8, 4
	noteBytes         = 4 * valueBytes
	// One note in wholeEvery takes its whole object, if that is no larger than so many notes. So what changes often soon needs no more.
	// It is prime, so that it meets each change of a loop.
	wholeEvery = 257
)

// maxSpareNotes is enough for a step of some milliseconds.
const maxSpareNotes = 4 << 20 / noteBytes

// A note says how to take back one change of an object.
type note struct {
	object Value
	kind   noteKind
	// at is a position in its elements or entries.
	at  int
	old Value
	// bits are an array's element, or a key's hash.
	bits uint64
}

// isWhole reports whether no later change of its object needs a note. A damaged checkpoint's note may have no object.
func (n note) isWhole() bool {
	return (n.kind == wasAll || n.object.is(kindCell)) && n.object.header() != nil
}

func (n note) precedesChange() bool { return n.kind == wasElement || n.kind == wasWith }

func (s *Snapshot) add(n note) {
	if s.notes = append(s.notes, n); s.method == noted && n.isWhole() {
		*n.object.header() |= wholeBit
	}
}

type noteKind int

const (
	wasElement noteKind = iota // the element, or the entry's value, was old
	wasShorter                 // it ended before at
	wasWithout                 // a list's element was inserted
	wasWith                    // old was removed: a list's element, or a key, whose value is in the note before
	wasAll                     // old has all that it held
	noteKinds
)

// A Snapshot's method says what it shares with the thread.
type snapshotMethod int

const (
	copied snapshotMethod = iota
	noted
	lost
)

// NoteChanges fills an empty snapshot that shares the thread's objects. Until DropSnapshot or Rewind, no other thread may run.
func (m *Machine) NoteChanges(s *Snapshot, t *Thread, beside Value) {
	m.fuel += fuelObject + int64(len(t.stack)+len(t.frames))
	for _, v := range t.stack {
		if v.is(KindStruct) && *v.header()&soleBit != 0 { // It must not be freed.
			*v.header() &^= soleBit
			eachChild(v, share)
		}
	}
	c := Thread{stack: append(m.spareStack, t.stack...), random: t.random, peak: t.peak, status: t.status, top: t.top}
	c.MoveTo(&s.Thread)
	s.Thread.frames = append(s.Thread.frames, t.frames...)
	s.Beside, s.method, s.notes = beside, noted, m.spareNotes
	m.noting, m.spareStack, m.spareNotes = s, nil, nil
}

// stopNoting leaves the snapshot without its notes.
func (m *Machine) stopNoting() {
	s := m.noting
	for _, n := range s.notes {
		if n.isWhole() {
			*n.object.header() &^= wholeBit
		}
	}
	if clear(s.notes); cap(s.notes) <= maxSpareNotes {
		m.spareNotes = s.notes[:0]
	}
	s.notes, s.method, m.noting, m.changing = nil, lost, nil, Value{}
}

// giveUpNotes also empties the snapshot's stack, which is still saved, as its arrays may now be freed.
func (m *Machine) giveUpNotes() {
	clear(m.noting.Thread.stack)
	m.stopNoting()
}

func (m *Machine) dropNotes(s *Snapshot) {
	if m.giveUpNotes(); cap(s.Thread.stack) <= maxScratchBytes/valueBytes {
		m.spareStack = s.Thread.stack[:0]
	}
}

// mustNote reports whether a change of an object needs a note.
func (m *Machine) mustNote(v Value) bool { return m.noting != nil && *(*header)(v.p)&wholeBit == 0 }

// note never fails, so that no change is noted that is then not made.
func (m *Machine) note(n note) {
	s := m.noting
	if !m.mustNote(n.object) {
		return
	} else if n.precedesChange() && len(s.notes)%wholeEvery == wholeEvery-1 && !n.isWhole() && ownBytes(n.object) <= wholeEvery*noteBytes {
		m.noteAll(n.object)
		return
	}
	m.fuel += fuelNote
	if last := len(s.notes) - 1; n.kind == wasShorter && last >= 0 && s.notes[last].kind == wasShorter && s.notes[last].object == n.object {
		return
	} else if int64(len(s.notes))*noteBytes >= m.limit/notesOf {
		m.giveUpNotes()
		return
	}
	share(n.object)
	s.add(n)
}

// noteAll comes before a change to the whole of a list, array, dict or set.
func (m *Machine) noteAll(v Value) {
	if !m.mustNote(v) {
		return
	}
	bytes := ownBytes(v)
	m.used, m.fuel = m.used+bytes, m.fuel+fuelObject+bytes/bytesPerFuel
	var old Value
	if v.Kind() == KindList {
		old = object(KindList, &sequence{elems: appendBulk(m, nil, v.seq().elems...)})
	} else if v.isArray() {
		old = arrayValue(v.Kind(), v.arrayLen())
		copy(old.array(), v.array())
	} else {
		d := v.dict()
		old = object(v.Kind(), &dict{
			entries: appendBulk(m, nil, d.entries...), index: appendBulk(m, nil, d.index...), live: d.live, first: d.first, version: d.version,
		})
	}
	m.note(note{object: v, kind: wasAll, old: old})
}

// listToExtend returns a list that may be changed, if only at its end.
func (m *Machine) listToExtend(v Value) *sequence {
	list := mutable(v).seq()
	if m.noting != nil {
		m.note(note{object: v, kind: wasShorter, at: len(list.elems)})
	}
	return list
}

// setElement changes a list or a cell, which the caller has checked.
func (m *Machine) setElement(v Value, i int, x Value) {
	m.note(note{object: v, kind: wasElement, at: i, old: v.seq().elems[i]})
	v.seq().elems[i] = x
}

// dictToChange returns a dict or set that may be changed. The functions that do so see only its contents, and also fill new ones.
func (m *Machine) dictToChange(v Value) *dict {
	if mutable(v); m.noting != nil {
		m.changing = v
	}
	return v.dict()
}

func (m *Machine) notesChangesOf(d *dict) bool { return m.noting != nil && m.changing.dict() == d }

// isNoted reports whether the snapshot may refer to an array that the program no longer does.
func (m *Machine) isNoted(array Value) bool {
	s := m.noting
	m.fuel += int64(len(s.Thread.stack))
	return len(s.notes) > 0 && s.notes[len(s.notes)-1].object == array || slices.Contains(s.Thread.stack, array)
}

// weighNotes continues a count, and returns what only the notes keep alive. That is not added to it, as a program
// is not to run out of memory for what it has let go. Unless the count is an observer's, the notes are thinned, or given up.
func (m *Machine) weighNotes(c *Census, observed bool) (pinned int64) {
	s, live := m.noting, c.bytes
	if s == nil {
		return 0
	}
	c.thread(&s.Thread)
	c.Value(s.Beside)
	for _, n := range s.notes {
		if c.Value(n.old); observed {
			c.Value(n.object)
		}
	}
	if pinned, c.bytes = c.bytes-live, live; !observed && pinned > m.limit/pinnedOf {
		m.giveUpNotes()
		return 0
	} else if !observed {
		// What nothing else reaches was made by the step, and need not be taken back.
		s.notes = slices.DeleteFunc(s.notes, func(n note) bool { return !c.hasMet(n.object) })
	}
	return pinned + int64(len(s.notes))*noteBytes
}

// Rewind reports whether a snapshot can take its thread's place. If so, that thread must not run again.
func (m *Machine) Rewind(s *Snapshot) bool {
	if m.CompleteSnapshot(); s.method != noted {
		return s.method == copied
	}
	whole := true
	for _, n := range slices.Backward(s.notes) {
		m.fuel += fuelNote
		m.Pace(fuelNote)
		whole = whole && m.takeBack(n)
	}
	for _, n := range s.notes {
		if kind := n.object.Kind(); kind == KindDict || kind == KindSet {
			whole = m.mend(n.object.dict()) && whole
		}
	}
	m.stopNoting()
	return whole
}

// takeBack returns false for a note that a damaged checkpoint has given.
func (m *Machine) takeBack(n note) bool {
	switch kind := n.object.Kind(); {
	case n.object.immutable():
	case kind == KindDict || kind == KindSet:
		return n.object.dict().takeBack(n)
	case n.object.isArray() && n.kind == wasAll:
		return n.old.isArray() && copy(n.object.array(), n.old.array()) == n.object.arrayLen()
	case n.object.isArray() && n.at < n.object.arrayLen():
		n.object.array()[n.at] = n.bits
		return true
	case kind == KindList || kind == kindCell && n.kind == wasElement:
		if list := n.object.seq(); n.kind == wasWith || n.kind == wasWithout {
			m.fuel += int64(max(len(list.elems)-n.at, 0))
		}
		return n.object.seq().takeBack(n)
	}
	return false
}

func (s *sequence) takeBack(n note) bool {
	switch size := len(s.elems); {
	case n.kind == wasElement && n.at < size:
		s.elems[n.at] = n.old
	case n.kind == wasShorter && n.at <= size:
		s.elems = slices.Delete(s.elems, n.at, size)
	case n.kind == wasWithout && n.at < size:
		s.elems = slices.Delete(s.elems, n.at, n.at+1)
	case n.kind == wasWith && n.at <= size:
		s.elems = slices.Insert(s.elems, n.at, n.old)
	case n.kind == wasAll && n.old.is(KindList):
		s.elems = slices.Clone(n.old.seq().elems)
	default:
		return false
	}
	return true
}

// unmended, as a dict's count of live entries, says that only its entries and its version hold.
const unmended = -1

func (d *dict) takeBack(n note) bool {
	switch size := len(d.entries); {
	case n.kind == wasElement && n.at < size:
		d.entries[n.at].value = n.old
		return true
	case n.kind == wasShorter && n.at <= size:
		d.entries, d.version = slices.Delete(d.entries, n.at, size), d.version-uint32(size-n.at)
	case n.kind == wasWith && n.at < size:
		d.entries[n.at], d.version = entry{n.old, None, uint32(n.bits)}, d.version-1
	case n.kind == wasAll && n.old.Kind() == n.object.Kind():
		d.entries, d.version = slices.Clone(n.old.dict().entries), n.old.dict().version
	default:
		return false
	}
	d.live = unmended
	return true
}

// mend derives the rest of a dict from its entries, as a restore does.
func (m *Machine) mend(d *dict) bool {
	if d.live != unmended {
		return true
	}
	m.fuel += int64(len(d.entries)) * 2 * fuelProbe
	m.Pace(int64(len(d.entries)) * 2 * fuelProbe)
	d.live, d.first = 0, 0
	for _, e := range d.entries {
		d.live += count(!e.key.IsAbsent())
	}
	d.skipDeleted()
	var probes int
	d.index, probes = buildIndex(d.entries)
	return probes >= 0
}

// Notes writes what a snapshot has besides its thread and its value.
func (e *Encoder) Notes(s *Snapshot) {
	e.size(int(s.method))
	e.size(len(s.notes))
	for _, n := range s.notes {
		e.Value(n.object)
		e.size(int(n.kind))
		e.size(n.at)
		e.Value(n.old)
		e.Uint(n.bits)
		e.SpillIfFull()
	}
}

// Notes reads them into a snapshot, which must then stay where it is.
func (d *Decoder) Notes(s *Snapshot) {
	if s.method = snapshotMethod(d.upTo(int(lost))); s.method == noted {
		d.m.noting = s
	}
	for left := d.Count(); left > 0 && d.err == nil; left-- {
		s.add(note{d.Value(), noteKind(d.upTo(int(noteKinds - 1))), d.upTo(math.MaxInt32), d.Value(), d.Uint()})
	}
}
