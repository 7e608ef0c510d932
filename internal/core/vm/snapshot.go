package vm

// Snapshot copies a blocked thread, and a value that may share objects with it. The copy can take the thread's place later.
// It returns nil if they take more than so many bytes. The copy costs fuel, but counts as memory only once a census finds it.
func (m *Machine) Snapshot(t *Thread, beside Value, most int64) (*Thread, Value) {
	all := sequenceValue(KindList, len(t.stack)+len(t.frames)+1)
	rest := all.seq().elems[copy(all.seq().elems, t.stack):]
	for i, f := range t.frames {
		if !f.fn.proto.inPrelude() {
			rest[i] = object(KindFunction, f.fn)
		}
	}
	rest[len(t.frames)] = beside
	all, err := m.copyExactly(all, most)
	if err != nil {
		return nil, Value{}
	}
	c := &Thread{stack: make([]Value, len(t.stack)), random: t.random, peak: t.peak, status: t.status, top: t.top}
	rest = all.seq().elems[copy(c.stack, all.seq().elems):]
	for i, f := range t.frames {
		if !f.fn.proto.inPrelude() {
			f.fn = rest[i].function()
		}
		c.frames = append(c.frames, f)
	}
	return c, rest[len(t.frames)]
}

// copyExactly is Copy under a limit of its own. A loop over a dict can go on in the copy.
func (m *Machine) copyExactly(v Value, most int64) (_ Value, err error) {
	used, limit, threshold := m.used, m.limit, m.threshold
	defer func() {
		m.used, m.limit, m.threshold, m.keepsVersions, m.copies = used, limit, threshold, false, nil
	}()
	defer catch(&err)
	m.used, m.limit, m.threshold, m.keepsVersions = 0, most, 0, true
	m.enter()
	return m.copyGraph(v, false), nil
}
