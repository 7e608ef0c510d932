package vm

// Snapshot is a copy of a blocked thread, and of a value that may share objects with it. It can take the thread's place after Rewind.
type Snapshot struct {
	Thread Thread
	Beside Value
	// arrays are those that were made for it. They are not saved.
	arrays []Value
	method snapshotMethod
	notes  []note
}

// TakeSnapshot fills an empty snapshot, and reports false if that would take more than so many bytes.
// The copy costs fuel, but counts as memory only once a census finds it.
func (m *Machine) TakeSnapshot(s *Snapshot, t *Thread, beside Value, most int64) bool {
	m.CompleteSnapshot()
	all := append(m.saving[:0], t.stack...)
	for _, f := range t.frames {
		if all = append(all, Value{}); !f.fn.proto.inPrelude() {
			all[len(all)-1] = object(KindFunction, f.fn)
		}
	}
	all = append(all, beside)
	defer func() {
		if clear(all); cap(all) <= maxScratchBytes/valueBytes {
			m.saving = all
		}
	}()
	if m.copyExactly(s, all, most) != nil {
		m.DropSnapshot(s)
		return false
	}
	c := Thread{stack: make([]Value, len(t.stack)), random: t.random, peak: t.peak, status: t.status, top: t.top}
	rest := all[copy(c.stack, all):]
	for i, f := range t.frames {
		if !f.fn.proto.inPrelude() {
			f.fn = rest[i].function()
		}
		c.frames = append(c.frames, f)
	}
	c.MoveTo(&s.Thread)
	s.Beside = rest[len(t.frames)]
	return true
}

// CompleteSnapshot makes the copies that the latest snapshot has put off. Saving the machine does that too.
func (m *Machine) CompleteSnapshot() { m.owed.pay() }

// DropSnapshot takes the latest if it has not been used, so that nothing else refers to its arrays. The next uses them again.
func (m *Machine) DropSnapshot(s *Snapshot) {
	if m.owed.cancel(); m.noting == s {
		m.dropNotes(s)
	}
	for _, array := range s.arrays {
		m.spareArray(array)
	}
	*s = Snapshot{}
}

// copyExactly replaces values by their copies, under a limit of its own and at the price of copying a list of them. A loop over a dict can go on in the copy.
func (m *Machine) copyExactly(s *Snapshot, values []Value, most int64) (err error) {
	used, limit, threshold := m.used, m.limit, m.threshold
	defer func() {
		m.used, m.limit, m.threshold, m.snapshot = used, limit, threshold, nil
		m.dropCopies()
	}()
	defer catch(&err)
	m.used, m.limit, m.threshold, m.snapshot = 0, most, 0, s
	m.enter()
	m.chargeVisit()
	m.alloc(objectBytes + int64(len(values))*valueBytes)
	m.copies = m.copies[:0]
	w := m.newWalk()
	for i, v := range values {
		values[i] = m.copyObject(w, v, deeper(0), false)
	}
	return nil
}
