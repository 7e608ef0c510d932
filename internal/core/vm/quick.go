package vm

import "math"

// maxQuickSum is the longest array that the inner loop adds up.
const maxQuickSum = 1 << 12

// runQuick is the inner loop, which executes the common cases of the running thread, starting
// after the given instruction. It returns the last one that it fetched and paid for, the fuel that is
// left, and whether that instruction has yet to be executed. It sets m.movedFrame if it calls or returns.
// It also returns once m.owed is full.
//
// It must call nothing that is not inlined. Go has no registers that survive a call,
// so a single one would make every instruction save the loop's variables.
func (m *Machine) runQuick(w operands, in *quick, left int64) (_ *quick, _ int64, stopped bool) {
	for left > 0 {
		in = in.plus(quickSize)
		left -= int64(in.fuel)
		switch in.op {
		case quickMove:
			w.register(in.a).set(w.value(in.b))
			continue
		case quickCheck:
			if !w.register(in.a).IsAbsent() {
				continue
			}
		case quickGetGlobal:
			if v := m.globals[in.b]; !v.IsAbsent() {
				w.register(in.a).set(v)
				continue
			}
		case quickGetCell:
			if v := *w.register(in.b); v.is(kindCell) && !v.seq().elems[0].IsAbsent() {
				w.register(in.a).set(v.seq().elems[0])
				continue
			}
		case quickSetCell:
			if v := *w.register(in.a); v.is(kindCell) && !v.seq().frozen() && !m.mustNote(v) {
				v.seq().elems[0] = w.value(in.b)
				continue
			}
		case quickGetFree:
			fn := m.running.last().fn
			if v := fn.elems[fn.proto.defaults+int(in.b)]; v.is(kindCell) && !v.seq().elems[0].IsAbsent() {
				w.register(in.a).set(v.seq().elems[0])
				continue
			}

		case quickAddK:
			if x := *w.register(in.b); x.isInt() {
				if sum, ok := addInts(x.int(), int64(in.k)); ok {
					w.register(in.a).set(Int(sum))
					continue
				}
			} else if x.isFloat() {
				w.register(in.a).set(Float(x.float() + float64(int64(in.k))))
				continue
			}
		case quickAdd:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				if sum, ok := addInts(x.int(), y.int()); ok {
					w.register(in.a).set(Int(sum))
					continue
				}
			} else if x.isNumber() && y.isNumber() {
				w.register(in.a).set(Float(x.number() + y.number()))
				continue
			}
		case quickSub:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				if difference, ok := subInts(x.int(), y.int()); ok {
					w.register(in.a).set(Int(difference))
					continue
				}
			} else if x.isNumber() && y.isNumber() {
				w.register(in.a).set(Float(x.number() - y.number()))
				continue
			}
		case quickMul:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				if result, ok := mulInts(x.int(), y.int()); ok {
					w.register(in.a).set(Int(result))
					continue
				}
			} else if x.isNumber() && y.isNumber() {
				w.register(in.a).set(Float(float64(x.number() * y.number())))
				continue
			}
		case quickDiv:
			if x, y := w.value(in.b), w.value(in.c); x.isNumber() && y.isNumber() && y.number() != 0 {
				w.register(in.a).set(Float(x.number() / y.number()))
				continue
			}
		case quickFloorDiv:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && x.int() >= 0 && y.int() > 0 {
				w.register(in.a).set(Int(int64(x.n / y.n)))
				continue
			}
		case quickMod:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && x.int() >= 0 && y.int() > 0 {
				w.register(in.a).set(Int(int64(x.n % y.n)))
				continue
			}
		case quickAnd:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				w.register(in.a).set(Int(x.int() & y.int()))
				continue
			}
		case quickOr:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				w.register(in.a).set(Int(x.int() | y.int()))
				continue
			}
		case quickXor:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				w.register(in.a).set(Int(x.int() ^ y.int()))
				continue
			}
		case quickShl:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && y.n < 64 && x.int()<<y.n>>y.n == x.int() {
				w.register(in.a).set(Int(x.int() << y.n))
				continue
			}
		case quickShr:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && y.n < 64 {
				w.register(in.a).set(Int(x.int() >> y.n))
				continue
			}
		case quickNeg:
			if x := w.value(in.b); x.isFloat() {
				w.register(in.a).set(Float(-x.float()))
				continue
			} else if x.isInt() && x.int() != math.MinInt64 {
				w.register(in.a).set(Int(-x.int()))
				continue
			}

		case quickNot:
			if truth, ok := w.value(in.b).plainTruth(); ok {
				w.register(in.a).set(Bool(!truth))
				continue
			}
		case quickJump:
			in = in.plus(in.a)
			continue
		case quickJumpIf:
			if truth, ok := w.value(in.b).plainTruth(); ok {
				if truth {
					in = in.plus(in.a)
				}
				continue
			} else if x := w.value(in.b); x.isSequence() {
				if left -= fuelSlowPath; len(x.seq().elems) > 0 {
					in = in.plus(in.a)
				}
				continue
			}
		case quickJumpIfNot:
			if truth, ok := w.value(in.b).plainTruth(); ok {
				if !truth {
					in = in.plus(in.a)
				}
				continue
			} else if x := w.value(in.b); x.isSequence() {
				if left -= fuelSlowPath; len(x.seq().elems) == 0 {
					in = in.plus(in.a)
				}
				continue
			}
		case quickJumpEqK:
			if x := *w.register(in.b); x.isInt() {
				if x.n == in.k {
					in = in.plus(in.a)
				}
				continue
			}
		case quickJumpNeK:
			if x := *w.register(in.b); x.isInt() {
				if x.n != in.k {
					in = in.plus(in.a)
				}
				continue
			}
		case quickCompare, quickJumpCompare:
			var sign signSet
			switch x, y := w.value(in.b), w.value(in.c); {
			case x.isInt() && y.isInt():
				sign = signOf(x.int(), y.int())
			case x.isFloat() && y.isFloat():
				sign = signOf(x.float(), y.float())
			case x.isShortString() && y.isShortString():
				left -= fuelProbe + int64(x.n&lengthMask)/bytesPerFuel
				sign = signOfShort(x, y)
			case in.signs.isEquality() && (x == None || y == None):
				sign = signLess << count(x == y)
			}
			if sign == 0 {
				break
			}
			if holds := in.signs&sign != 0; in.op == quickCompare {
				w.register(in.a).set(Bool(holds))
			} else if holds {
				in = in.plus(in.a)
			}
			continue

		case quickNext:
			over, at := *w.register(in.b), w.register(in.b+valueSize)
			switch i := uint64(uint32(at.n)); {
			case !at.isInt():
			case over.is(KindRange):
				if s := over.span(); at.int() < s.count {
					at.n++
					w.register(in.c).set(Int(s.at(at.int() - 1)))
					in = in.plus(in.a)
				}
				continue
			case over.is(KindTuple) || over.is(KindList) && at.n>>32 == uint64(len(over.seq().elems)):
				if elems := over.seq().elems; i < uint64(len(elems)) {
					at.n++
					w.register(in.c).set(elems[i])
					in = in.plus(in.a)
				}
				continue
			case over.isArray():
				if i < uint64(over.arrayLen()) {
					at.n++
					w.register(in.c).set(element(over.tag(), *over.word(i)))
					in = in.plus(in.a)
				}
				continue
			}
		case quickIndexK:
			if x := *w.register(in.b); x.isArray() && in.k < uint64(x.arrayLen()) {
				w.register(in.a).set(element(x.tag(), *x.word(in.k)))
				continue
			} else if x.isSequence() && in.k < uint64(len(x.seq().elems)) {
				w.register(in.a).set(x.seq().elems[in.k])
				continue
			}
			fallthrough
		case quickIndex:
			switch x, i := w.value(in.b), w.value(in.c); {
			case !i.isInt():
			case x.isSequence() && i.n < uint64(len(x.seq().elems)):
				w.register(in.a).set(x.seq().elems[i.n])
				continue
			case x.isArray() && i.n < uint64(x.arrayLen()):
				w.register(in.a).set(element(x.tag(), *x.word(i.n)))
				continue
			case x.isSequence() && i.int() < 0 && ^i.n < uint64(len(x.seq().elems)):
				left -= fuelSlowPath
				w.register(in.a).set(x.seq().elems[int64(len(x.seq().elems))+i.int()])
				continue
			case x.is(KindString) && i.int() < 0 && ^i.n < x.n&lengthMask:
				left -= fuelSlowPath
				w.register(in.a).set(oneByte(x.text()[x.n&lengthMask+i.n]))
				continue
			case x.is(KindString) && i.n < x.n&lengthMask && in.cut != noCut:
				left -= fuelShortCut
				w.register(in.a).set(oneByte(x.text()[i.n]))
				continue
			}
		case quickIndexText:
			if x, key := w.value(in.b), w.value(in.c); x.is(KindDict) && x.dict().index == nil {
				if e := x.dict().firstWithHash(uint32(in.k)); e != nil && e.key.n == key.n && !e.key.isNumber() && (e.key.p == key.p || signOfShort(e.key, key) == signEqual) {
					w.register(in.a).set(e.value)
					continue
				}
			}
		case quickSetIndex:
			switch x, i, v := w.value(in.a), w.value(in.b), w.value(in.c); {
			case !i.isInt():
			case x.isArray() && i.n < uint64(x.arrayLen()) && v.p == element(x.tag(), 0).p && !(*header)(x.p).frozen() && !m.mustNote(x):
				full := (*header)(x.p).owed() && !m.owed.remember(x.word(i.n))
				if *x.word(i.n) = v.n; full {
					return in, left, false
				}
				continue
			case x.is(KindList) && i.n < uint64(len(x.seq().elems)) && !x.seq().frozen() && !m.mustNote(x):
				x.seq().elems[i.n] = v
				continue
			}
		case quickAttr, quickPeek:
			if x := w.value(in.b); x.is(KindStruct) {
				shape := x.record().shape
				if i := shape.findKey(in.k); i >= 0 && (byte(in.k) <= keyedBytes || sameName(shape.names[i], m.running.last().fn.proto.program.names[in.c])) {
					v := x.record().elems[i]
					if w.register(in.a).set(v); in.op == quickAttr {
						share(v)
					}
					continue
				}
			}

		// These pay what the general cases charge.
		case quickIterate:
			over, length := w.value(in.b), 0
			if over.is(KindList) {
				length = len(over.seq().elems)
			} else if !over.is(KindRange) && !over.is(KindTuple) {
				break
			}
			left -= fuelSlowPath
			w.register(in.a).set(over)
			w.register(in.a + valueSize).set(Int(int64(length) << 32))
			continue
		case quickUnpack:
			if x := w.value(in.b); x.isSequence() && len(x.seq().elems) == int(in.c) {
				left -= fuelSlowPath + int64(in.c)
				for i, e := range x.seq().elems {
					w.register(in.a + int32(i)*valueSize).set(e)
				}
				continue
			}
		case quickAppend:
			list, x := w.value(in.b), w.value(in.c)
			if !list.is(KindList) || list.seq().frozen() || x.isArray() || !m.hasRoom(valueBytes) || m.mustNote(list) {
				break
			}
			if s := list.seq(); len(s.elems) < cap(s.elems) {
				left -= fuelShortCut + fuelAppend
				m.used += valueBytes
				s.elems = s.elems[:len(s.elems)+1]
				s.elems[len(s.elems)-1] = x
				w.register(in.a).set(None)
				continue
			}
		case quickCollect:
			list := *w.register(in.a)
			if !list.is(KindList) || list.seq().frozen() || !m.hasRoom(valueBytes) || m.mustNote(list) {
				break
			}
			if s := list.seq(); len(s.elems) < cap(s.elems) {
				left -= fuelShortCut + fuelAppend
				m.used += valueBytes
				s.elems = s.elems[:len(s.elems)+1]
				s.elems[len(s.elems)-1] = w.value(in.b)
				continue
			}
		case quickPutText:
			x, key := w.value(in.a), w.value(in.b)
			if !x.is(KindDict) || x.dict().frozen() || len(x.dict().entries) >= smallDict || m.mustNote(x) {
				break
			}
			d := x.dict()
			if e := d.firstWithHash(uint32(in.k)); e != nil && e.key == key && in.cut.work() == cutSetIndex {
				left -= fuelShortCut + fuelConstantKey
				e.value.set(w.value(in.c))
				continue
			} else if e == nil && len(d.entries) < cap(d.entries) && m.hasRoom(entryBytes) {
				left -= fuelShortCut + fuelConstantKey + fuelInsert
				m.used, d.live, d.version, d.entries = m.used+entryBytes, d.live+1, d.version+1, d.entries[:len(d.entries)+1]
				e = &d.entries[len(d.entries)-1]
				e.key, e.value, e.hash = key, w.value(in.c), uint32(in.k)
				continue
			}
		case quickHasText:
			if x := w.value(in.c); x.is(KindDict) && x.dict().index == nil {
				if e := x.dict().firstWithHash(uint32(in.k)); e == nil || e.key == w.value(in.b) {
					left -= fuelShortCut + fuelConstantKey
					w.register(in.a).set(Bool(e != nil))
					continue
				}
			}
		case quickCall:
			callee, t := *w.register(in.b), m.running
			if !callee.is(KindFunction) || len(t.frames) >= min(cap(t.frames), MaxCallDepth) {
				break
			}
			p, caller := callee.function().proto, t.last()
			base := int(caller.base + in.d)
			top := base + p.registers
			if p.arity != int(in.c) || top > min(int(t.peak), cap(t.stack)) || !w.serves(p) {
				break
			}
			left -= fuelSlowPath + fuelCall + t.clearingFuel(p, base)
			forget(t.stack[base+p.arity:])
			caller.pc, t.stack, t.frames = in.next, t.stack[:top], t.frames[:len(t.frames)+1]
			*t.last() = frame{fn: callee.function(), base: int32(base)}
			w.registers, in, m.movedFrame = t.registersAt(int32(base)), &p.quick[0], true
			continue
		case quickReturn:
			t := m.running
			if len(t.frames) < 2 {
				break
			}
			result, caller := w.value(in.b), &t.frames[len(t.frames)-2]
			p := caller.fn.proto
			if top := int(caller.base) + p.registers; top <= cap(t.stack) && w.serves(p) {
				left -= fuelSlowPath
				forget(t.stack[t.last().base:])
				t.last().fn = nil
				t.stack, t.frames = t.stack[:top], t.frames[:len(t.frames)-1]
				w.registers, in, m.movedFrame = t.registersAt(caller.base), &p.quick[caller.pc], true
				w.register(in.a).set(result)
				continue
			}

		case quickLenOfAny:
			if x := w.value(in.b); x.is(KindString) {
				w.register(in.a).set(Int(int64(x.n & lengthMask)))
				continue
			} else if x.is(KindDict) {
				w.register(in.a).set(Int(int64(x.dict().live)))
				continue
			}
			fallthrough
		case quickLen:
			if x := w.value(in.b); x.isSequence() {
				w.register(in.a).set(Int(int64(len(x.seq().elems))))
				continue
			} else if x.isArray() {
				w.register(in.a).set(Int(int64(x.arrayLen())))
				continue
			}
		case quickWordAdd:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() {
				w.register(in.a).set(Int(x.int() + y.int()))
				continue
			}
		case quickWordMod:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && y.n != 0 {
				w.register(in.a).set(Int(int64(x.n % y.n)))
				continue
			}
		case quickWordOp:
			if x, y := w.value(in.b), w.value(in.c); x.isInt() && y.isInt() && opcode(in.k) != opFloorDiv {
				w.register(in.a).set(Int(int64(wrappingOp(opcode(in.k), x.n, y.n))))
				continue
			}
		case quickSum:
			if x := w.register(in.b); x.is(KindWords) && x.arrayLen() <= maxQuickSum {
				left -= int64(x.arrayLen()) / wordsPerFuel
				total := sumWords(x.array())
				if in.k != 0 {
					*x = Value{}
				}
				w.register(in.a).set(Int(int64(total)))
				continue
			}
		case quickAddAt:
			x, i, v := w.value(in.b), w.value(in.c), w.value(in.d)
			if x.is(KindWords) && i.isInt() && v.isInt() && i.n < uint64(x.arrayLen()) && !(*header)(x.p).frozen() && !m.mustNote(x) {
				full := (*header)(x.p).owed() && !m.owed.remember(x.word(i.n))
				*x.word(i.n) += v.n
				if w.register(in.a).set(None); full {
					return in, left, false
				}
				continue
			}
		}
		return in, left, true
	}
	return in, left, false
}

// signSet is a set of outcomes of a comparison.
type signSet uint8

const (
	signLess signSet = 1 << iota
	signEqual
	signGreater
	anySign = signLess | signEqual | signGreater
)

func signsOf(r relation) signSet {
	return [relationCount]signSet{
		relEq: signEqual, relNe: signLess | signGreater, relLt: signLess,
		relGe: signGreater | signEqual, relGt: signGreater, relLe: signLess | signEqual,
	}[r]
}

// isEquality reports whether the set is that of == or !=, which accept any operands.
func (s signSet) isEquality() bool { return s == signEqual || s == signLess|signGreater }

// signOf is empty if either number is a NaN.
func signOf[T int64 | float64](x, y T) signSet {
	return signSet(count(x < y))*signLess | signSet(count(x == y))*signEqual | signSet(count(x > y))*signGreater
}
