package vm

import "strconv"

// Between the inner loop, which calls nothing, and the general cases lie the short cuts: the
// commonest work on dicts, strings and lists, done straight from the quick form of an instruction.

// shortCut is the kind of work that an instruction may turn out to be. Linking chooses it.
type shortCut uint8

const (
	noCut shortCut = iota
	cutIndex
	cutSetIndex
	cutPutNew
	cutIn
	cutAdd
	cutFormat
	cutFormatTuple // two instructions; see formatTuple
	cutAppend
	cutGet
	cutStr
	cutMethod // any other, of a string, a list or a dict

	// One of these may be added.
	cutHashed shortCut = 1 << 6 // quick.k is the hash of the key
	cutLent   shortCut = 1 << 7 // some operand is lent to the call, so an array must go the general way; see endLoans
)

func (c shortCut) work() shortCut { return c & (cutHashed - 1) }

const (
	// fuelShortCut takes the place of fuelSlowPath, and of fuelCall too.
	fuelShortCut = 4
	// fuelConstantKey takes the place of hashing.
	fuelConstantKey = fuelInstruction
	fuelInsert      = 2 * fuelVisit
)

var plainCuts = [opCount]shortCut{
	opIndex: cutIndex, opSetIndex: cutSetIndex, opPutNew: cutPutNew, opIn: cutIn, opAdd: cutAdd, opAddInPlace: cutAdd, opAppend: cutAppend,
	opMod: cutFormat,
}

// addShortCut notes an instruction's short cut in its quick form, with the operands and the hash of a constant key.
func (f quickener) addShortCut(q *quick, in instruction) {
	if in.op.isCall() {
		f.addCallShortCut(q, in)
		return
	}
	if next := f.code[min(int(f.pc)+1, len(f.code)-1)]; in.op == opTuple && next.op == opMod && next.c == in.a && int(in.a) >= len(f.locals) &&
		next.b < 0 && f.program.constants[^next.b].is(KindString) {
		q.cut = cutFormatTuple
		return
	}
	if q.cut = plainCuts[in.op]; q.cut == noCut {
		return
	}
	kinds := opTable[in.op]
	q.a, q.b, q.c = f.operand(kinds[0], in.a), f.operand(kinds[1], in.b), f.operand(kinds[2], in.c)
	if in.op == opAppend {
		q.op = quickCollect
		q.d, q.c = f.collectsAllOf()
	}
	key := in.b
	if q.cut == cutIndex {
		key = in.c
	}
	if q.cut < cutAdd && key < 0 && f.program.constants[^key].isShortString() {
		q.k, _ = simpleHash(f.program.constants[^key])
		q.cut |= cutHashed
		switch in.op {
		case opIndex:
			q.op = quickIndexText
		case opIn:
			q.op = quickHasText
		default:
			q.op, q.fuel = quickPutText, extraFuel[q.op]
		}
	}
}

func (f quickener) addCallShortCut(q *quick, in instruction) {
	site := &f.program.sites[in.c]
	if len(site.operands) == 0 || in.op == opCall || q.op != quickNever {
		return
	}
	name, operands := "", site.operands
	if in.op == opCallMethod {
		name = "." + f.program.names[site.target]
	} else if site.builtin != nil && site.builtin.fn != nil {
		name, operands = site.builtin.name, operands[1:]
	}
	switch n := len(operands); {
	case name == ".append" && n == 2:
		q.op, q.cut = quickAppend, cutAppend
	case name == ".get" && (n == 2 || n == 3):
		q.cut = cutGet
	case name == "str" && n == 1:
		q.cut = cutStr
	case in.op == opCallMethod && n <= 3 && site.methods != nil && site.fresh|site.peeked == 0:
		q.cut = cutMethod
	default:
		return
	}
	if q.a, q.k = f.register(in.a), uint64(len(operands)); site.fresh|site.peeked != 0 {
		q.cut |= cutLent
	}
	if q.cut == cutMethod {
		q.k |= uint64(site.target) << 2
	}
	for i, to := range []*int32{&q.b, &q.c, &q.d}[:len(operands)] {
		*to = f.value(operands[i])
	}
}

// collectsAllOf finds the iterator of the loop that ends with this instruction, and how many elements it takes in a round.
// That is 0 unless the instruction runs in every round.
func (f quickener) collectsAllOf() (iterator, each int32) {
	const longestBody = 64
	end := f.code[f.pc+1] // there is one, as code ends with a return
	if end.op != opNext || end.a > f.pc || end.a < f.pc-longestBody {
		return 0, 0
	}
	for _, in := range f.code[max(end.a, 0) : f.pc+2] {
		if opTable[in.op][0] == aTarget && in.a == f.pc+1 {
			return 0, 0
		}
		each += int32(count(in.op == opNext && in.b == end.b))
	}
	return f.operand(aPair, end.b), each
}

// makeRoomForLoop spares a comprehension the growing of its list. Spare capacity changes no result.
func makeRoomForLoop(q *quick, w operands) {
	const mostAhead = 1024
	if list := *w.register(q.a); q.c > 0 && list.is(KindList) && list.seq().elems == nil {
		if rounds := w.register(q.d).Len() / int(q.c); rounds > 0 {
			list.seq().elems = make([]Value, 0, min(rounds, mostAhead))
		}
	}
}

// locateIn is locate, which spares the hashing of a constant.
func (m *Machine) locateIn(q *quick, d *dict, key Value) (position int, hash uint32) {
	if q.cut&cutHashed != 0 {
		return m.findSimple(d, key, uint32(q.k), fuelConstantKey), uint32(q.k)
	}
	return m.locate(d, key)
}

// takeShortCut executes an instruction if it is the work that its short cut is for, and cannot fail but for a limit or a bad key.
func (m *Machine) takeShortCut(q *quick, w operands, methods []*methodTable) (done bool) {
	var result Value
	switch q.cut.work() {
	case cutIndex:
		x, key := w.value(q.b), w.value(q.c)
		if x.is(KindDict) {
			i, _ := m.locateIn(q, x.dict(), key)
			if i < 0 {
				return false
			}
			result = x.dict().entries[i].value
		} else if x.is(KindString) && key.isInt() && key.n < x.n&lengthMask {
			result = oneByte(x.text()[key.n])
		} else {
			return false
		}
	case cutSetIndex, cutPutNew:
		x, key := w.value(q.a), w.value(q.b)
		if !x.is(KindDict) || x.dict().frozen() || m.mustNote(x) {
			return false
		}
		i, hash := m.locateIn(q, x.dict(), key)
		if i < 0 {
			m.insert(x.dict(), entry{key, w.value(q.c), hash})
		} else if q.cut.work() == cutSetIndex {
			x.dict().entries[i].value.set(w.value(q.c))
		}
		return i < 0 || q.cut.work() == cutSetIndex
	case cutIn:
		x := w.value(q.c)
		if !x.is(KindDict) && !x.is(KindSet) {
			return false
		}
		i, _ := m.locateIn(q, x.dict(), w.value(q.b))
		result = Bool(i >= 0)
	case cutAdd:
		x, y := w.value(q.b), w.value(q.c)
		if !x.isShortString() || !y.isShortString() {
			return false
		}
		m.allocText(int64(x.n&lengthMask + y.n&lengthMask))
		result = textValue(KindString, m.concatText(bytesIn(x.shortText()), bytesIn(y.shortText())))
	case cutFormat:
		format := w.value(q.b)
		if !format.is(KindString) {
			return false
		}
		result = m.percent(format.text(), w.value(q.c))
	case cutAppend:
		if q.k == 0 { // in a comprehension, and no call
			makeRoomForLoop(q, w)
			return m.appendOne(*w.register(q.a), w.value(q.b))
		}
		if x := w.value(q.c); q.cut&cutLent != 0 && x.isArray() || !m.appendOne(w.value(q.b), x) {
			return false
		}
		result = None
	case cutGet:
		x := w.value(q.b)
		if result = None; q.k == 3 {
			result = w.value(q.d)
		}
		if !x.is(KindDict) || q.cut&cutLent != 0 && result.isArray() {
			return false
		}
		if i, _ := m.locate(x.dict(), w.value(q.c)); i >= 0 {
			result = x.dict().entries[i].value
		}
	case cutMethod:
		x, n := w.value(q.b), int(q.k&3)-1
		if !x.is(KindString) && !x.is(KindList) && !x.is(KindDict) {
			return false
		}
		b, c := methods[q.k>>2][x.tag()], &m.call
		if b == nil || !b.takes(n) {
			return false
		}
		c.callee, c.receiver, c.args, c.fresh = b, x, m.operands[:n], 0
		for i, operand := range []int32{q.c, q.d}[:n] {
			c.args[i] = w.value(operand)
		}
		m.fuel += fuelProbe
		result = b.fn(m, c)
	case cutStr:
		x := w.value(q.b)
		if !x.isInt() {
			return false
		}
		var digits [20]byte
		m.charge(fuelVisit)
		result = copyText(m, KindString, ownedText(strconv.AppendInt(digits[:0], x.int(), 10)))
	}
	w.register(q.a).set(result)
	return true
}

// formatTuple executes "text" % (a, b), from the instruction that would make the tuple, and makes none.
func (m *Machine) formatTuple(f *frame, regs []Value) {
	p := f.fn.proto
	tuple, format := &p.code[f.pc-1], &p.code[f.pc]
	f.pc++
	m.fuel += fuelSlowPath
	regs[format.a] = m.interpolate(p.constants[^format.b].text(), None, regs[tuple.b:tuple.b+tuple.c])
}

func (m *Machine) appendOne(list, x Value) (done bool) {
	if done = list.is(KindList) && !list.seq().frozen(); done {
		m.appendTo(m.listToExtend(list), x)
	}
	return done
}
