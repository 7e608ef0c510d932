package vm

// Snapshot is a copy of a blocked thread, and of a value that may share objects with it. It can take the thread's place later.
type Snapshot struct {
	Thread Thread
	Beside Value
	// arrays are those that were made for it. They are not saved.
	arrays []Value
}

// TakeSnapshot fills an empty snapshot, and reports false if that would take more than so many bytes.
// The copy costs fuel, but counts as memory only once a census finds it.
func (m *Machine) TakeSnapshot(s *Snapshot, t *Thread, beside Value, most int64) bool {
	all := sequenceValue(KindList, len(t.stack)+len(t.frames)+1)
	rest := all.seq().elems[copy(all.seq().elems, t.stack):]
	for i, f := range t.frames {
		if !f.fn.proto.inPrelude() {
			rest[i] = object(KindFunction, f.fn)
		}
	}
	rest[len(t.frames)] = beside
	all, err := m.copyExactly(s, all, most)
	if err != nil {
		return false
	}
	c := Thread{stack: make([]Value, len(t.stack)), random: t.random, peak: t.peak, status: t.status, top: t.top}
	rest = all.seq().elems[copy(c.stack, all.seq().elems):]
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

// DropSnapshot takes one that has not been used, so that nothing else refers to its arrays. The next finds them in the processor's cache.
func (m *Machine) DropSnapshot(s *Snapshot) {
	for _, array := range s.arrays {
		m.spareArray(array)
	}
	*s = Snapshot{}
}

// copyExactly is Copy under a limit of its own. A loop over a dict can go on in the copy.
func (m *Machine) copyExactly(s *Snapshot, v Value, most int64) (_ Value, err error) {
	used, limit, threshold := m.used, m.limit, m.threshold
	defer func() {
		m.used, m.limit, m.threshold, m.snapshot, m.copies = used, limit, threshold, nil, nil
	}()
	defer catch(&err)
	m.used, m.limit, m.threshold, m.snapshot = 0, most, 0, s
	m.enter()
	return m.copyGraph(v, false), nil
}
