package vm

import "slices"

// list returns the receiver, which must be changeable.
func (c *Call) list() *sequence { return mutable(c.receiver).seq() }
func (c *Call) dict() *dict     { return c.Machine.dictToChange(c.receiver) }

func listMethods() []definition {
	return []definition{
		{"append", "x", func(m *Machine, c *Call) Value {
			m.appendTo(m.listToExtend(c.receiver), c.Arg(0))
			return None
		}},
		{"clear", "", func(m *Machine, c *Call) Value {
			list := c.list()
			m.noteAll(c.receiver)
			list.elems = nil
			return None
		}},
		{"extend", "iterable", func(m *Machine, c *Call) Value {
			m.appendTo(m.listToExtend(c.receiver), m.elements(c.Arg(0))...)
			return None
		}},
		{"index", "x, start?, end?", func(m *Machine, c *Call) Value {
			lo, hi := bounds(c.Arg(1), c.Arg(2), c.receiver.Len())
			return Int(int64(m.findElement(c, lo, hi)))
		}},
		{"insert", "index, x", func(m *Machine, c *Call) Value {
			list := c.list()
			n := len(list.elems)
			i := bound(Int(c.int(0)), n, 0, 0, n)
			m.charge(int64(n - i))
			m.appendTo(list, None)
			copy(list.elems[i+1:], list.elems[i:])
			list.elems[i] = c.Arg(1)
			m.note(note{object: c.receiver, kind: wasWithout, at: i})
			return None
		}},
		{"pop", "index?", func(m *Machine, c *Call) Value {
			return m.deleteElement(mutable(c.receiver), checkIndex(c.receiver, c.Arg(0).or(Int(-1))))
		}},
		{"remove", "x", func(m *Machine, c *Call) Value {
			m.deleteElement(mutable(c.receiver), m.findElement(c, 0, c.receiver.Len()))
			return None
		}},
	}
}

// findElement returns where the first argument is in the receiver.
func (m *Machine) findElement(c *Call, lo, hi int) int {
	for i, e := range c.receiver.seq().elems[lo:hi] {
		if m.equal(e, c.Arg(0), 0) {
			return lo + i
		}
	}
	panic(Errorf(CodeValue, "%s: %s is not in the list", c.callee.name, c.Arg(0)))
}

func (m *Machine) deleteElement(from Value, i int) Value {
	list := from.seq()
	m.charge(int64(len(list.elems) - i))
	v := list.elems[i]
	m.note(note{object: from, kind: wasWith, at: i, old: v})
	list.elems = slices.Delete(list.elems, i, i+1)
	return v
}

func clearReceiver(m *Machine, c *Call) Value {
	d := c.dict()
	m.noteAll(c.receiver)
	d.clear()
	return None
}

func (m *Machine) popFirst(c *Call) entry {
	d := c.dict()
	if d.live == 0 {
		c.reject(CodeKey, "the %s is empty", c.receiver.Kind())
	}
	m.charge(fuelObject + missCost(len(d.entries)))
	return m.removeAt(d, d.first)
}

// listEntries makes a list of something from each entry of the receiver.
func (m *Machine) listEntries(c *Call, pick func(key, value Value) Value) Value {
	v, i := m.newSequence(KindList, c.receiver.Len()), 0
	for key, value := range c.receiver.Items {
		v.seq().elems[i] = pick(key, value)
		i++
	}
	return v
}

func dictMethods() []definition {
	return []definition{
		{"clear", "", clearReceiver},
		{"get", "key, default?", func(m *Machine, c *Call) Value {
			return m.get(c.receiver.dict(), c.Arg(0)).or(c.Arg(1)).or(None)
		}},
		{"items", "", func(m *Machine, c *Call) Value {
			return m.listEntries(c, func(key, value Value) Value { return m.tupleOf(key, value) })
		}},
		{"keys", "", func(m *Machine, c *Call) Value {
			return m.listEntries(c, func(key, _ Value) Value { return key })
		}},
		{"values", "", func(m *Machine, c *Call) Value {
			return m.listEntries(c, func(_, value Value) Value { return value })
		}},
		{"pop", "key, default?", func(m *Machine, c *Call) Value { return mustExist(c, m.remove(c.dict(), c.Arg(0)).or(c.Arg(1))) }},
		{"popitem", "", func(m *Machine, c *Call) Value {
			e := m.popFirst(c)
			return m.sequenceOf(KindTuple, e.key, e.value)
		}},
		{"setdefault", "key, default?", func(m *Machine, c *Call) Value {
			v := m.get(c.receiver.dict(), c.Arg(0))
			if v.IsAbsent() {
				v = c.Arg(1).or(None)
				m.put(c.dict(), c.Arg(0), v)
			}
			return v
		}},
		{"update", "*, **", func(m *Machine, c *Call) Value {
			m.updateFromCall(c.dict(), c)
			return None
		}},
	}
}

func mustExist(c *Call, found Value) Value {
	if found.IsAbsent() {
		c.reject(CodeKey, "%s is not in the %s", c.Arg(0), c.receiver.Kind())
	}
	return found
}

func (m *Machine) updateFromCall(d *dict, c *Call) {
	if len(c.args) > 1 {
		c.reject(CodeArgument, "got %d positional arguments, want at most 1", len(c.args))
	}
	m.update(d, c.Arg(0).or(emptyRange))
	m.putKeywords(d, c.kwNames, c.kwValues)
}

// update adds the entries of a dict, the fields of a struct, or pairs.
func (m *Machine) update(d *dict, from Value) {
	switch from.Kind() {
	case KindDict:
		for key, value := range from.Items {
			m.put(d, key, value)
		}
	case KindStruct:
		m.putKeywords(d, from.record().shape.names, from.seq().elems)
	default:
		for e := range m.each(from) {
			var pair [2]Value
			m.unpack(e, pair[:])
			m.put(d, pair[0], pair[1])
		}
	}
}

func (m *Machine) addAll(d *dict, iterable Value) {
	for e := range m.each(iterable) {
		m.put(d, e, None)
	}
}

func (m *Machine) setOf(iterable Value) Value {
	v := m.newDict(KindSet)
	m.addAll(v.dict(), iterable)
	return v
}

// setOp applies |, &, - or ^ to two sets.
func (m *Machine) setOp(op opcode, x, y Value) Value {
	v := m.newDict(KindSet)
	keep := func(from, other Value, ifShared bool) {
		for e := range m.each(from) {
			if m.contains(other, e) == ifShared {
				m.put(v.dict(), e, None)
			}
		}
	}
	switch op {
	case opOr:
		m.addAll(v.dict(), x)
		m.addAll(v.dict(), y)
	case opAnd:
		keep(y, x, true)
	case opSub:
		keep(x, y, false)
	default:
		keep(x, y, false)
		keep(y, x, false)
	}
	return v
}

func setMethods() []definition {
	operator := func(op opcode) func(*Machine, *Call) Value {
		return func(m *Machine, c *Call) Value { return m.setOp(op, c.receiver, m.setOf(c.Arg(0))) }
	}
	addEach := func(m *Machine, d *dict, iterables []Value) {
		for _, iterable := range iterables {
			m.addAll(d, iterable)
		}
	}
	return []definition{
		{"add", "x", func(m *Machine, c *Call) Value {
			m.put(c.dict(), c.Arg(0), None)
			return None
		}},
		{"clear", "", clearReceiver},
		{"difference", "iterable", operator(opSub)},
		{"discard", "x", func(m *Machine, c *Call) Value { return m.remove(c.dict(), c.Arg(0)).or(None) }},
		{"intersection", "iterable", operator(opAnd)},
		{"issubset", "iterable", func(m *Machine, c *Call) Value { return Bool(!operator(opSub)(m, c).Truth()) }},
		{"issuperset", "iterable", func(m *Machine, c *Call) Value {
			return Bool(!m.setOp(opSub, m.setOf(c.Arg(0)), c.receiver).Truth())
		}},
		{"pop", "", func(m *Machine, c *Call) Value { return m.popFirst(c).key }},
		{"remove", "x", func(m *Machine, c *Call) Value { return mustExist(c, m.remove(c.dict(), c.Arg(0))) }},
		{"symmetric_difference", "iterable", operator(opXor)},
		{"union", "*", func(m *Machine, c *Call) Value {
			v := m.cloneDict(c.receiver)
			addEach(m, v.dict(), c.Rest())
			return v
		}},
		{"update", "*", func(m *Machine, c *Call) Value {
			addEach(m, c.dict(), c.Rest())
			return None
		}},
	}
}
