package vm

import (
	"cmp"
	"slices"
	"strings"
)

// interpret runs t until it stops or the machine's fuel account reaches end.
func (m *Machine) interpret(t *Thread, end int64) (result Value) {
	for t.status == Paused && m.fuel < end {
		f := &t.frames[len(t.frames)-1]
		regs := t.stack[f.base:]
		in := m.runSimple(f, regs, end)
		if in == nil {
			break
		}
		m.opStart = m.fuel
		m.fuel += fuelSlowPath
		switch {
		case in.op.isCall():
			m.callInstruction(t, f, in, regs)
		case in.op == opReturn:
			result = m.leave(t, read(regs, f.fn.proto.program.constants, in.b))
		default:
			m.execute(f, in, regs)
		}
		if t.status != Done {
			m.settle()
		}
	}
	return result
}

func read(regs, constants []Value, operand int32) Value {
	if operand >= 0 {
		return regs[operand]
	}
	return constants[^operand]
}

// runSimple is the inner loop, which stays in one frame and executes the common
// cases. It returns the first instruction that needs more, already fetched and
// paid for, or nil when the fuel is spent or the thread has blocked.
func (m *Machine) runSimple(f *frame, regs []Value, end int64) (in *instruction) {
	program := f.fn.proto.program
	code, constants := f.fn.proto.code, program.constants
	pc, left := f.pc, end-m.fuel
	for {
		if left <= 0 {
			in = nil
			break
		}
		left -= fuelInstruction
		in = &code[pc]
		pc++
		switch in.op {
		case opMove:
			regs[in.a] = read(regs, constants, in.b)
			continue
		case opCheck:
			if !regs[in.a].IsAbsent() {
				continue
			}
		case opGetGlobal:
			if v := m.globals[in.b]; !v.IsAbsent() {
				regs[in.a] = v
				continue
			}
		case opGetCell:
			if v := regs[in.b]; v.Kind() == kindCell && !v.seq().elems[0].IsAbsent() {
				regs[in.a] = v.seq().elems[0]
				continue
			}
		case opSetCell:
			if v := regs[in.a]; v.Kind() == kindCell && !v.seq().frozen() {
				v.seq().elems[0] = read(regs, constants, in.b)
				continue
			}
		case opGetFree:
			if v := f.fn.elems[f.fn.proto.defaults+int(in.b)]; v.Kind() == kindCell && !v.seq().elems[0].IsAbsent() {
				regs[in.a] = v.seq().elems[0]
				continue
			}
		case opAdd, opAddInPlace:
			x, y := read(regs, constants, in.b), read(regs, constants, in.c)
			if x.isInt() && y.isInt() {
				if sum, ok := addInts(x.int(), y.int()); ok {
					regs[in.a] = Int(sum)
					continue
				}
			} else if x.isFloat() && y.isFloat() {
				regs[in.a] = Float(x.float() + y.float())
				continue
			}
		case opSub:
			x, y := read(regs, constants, in.b), read(regs, constants, in.c)
			if x.isInt() && y.isInt() {
				if difference, ok := subInts(x.int(), y.int()); ok {
					regs[in.a] = Int(difference)
					continue
				}
			} else if x.isFloat() && y.isFloat() {
				regs[in.a] = Float(x.float() - y.float())
				continue
			}
		case opMul:
			x, y := read(regs, constants, in.b), read(regs, constants, in.c)
			if x.isInt() && y.isInt() {
				if result, ok := mulInts(x.int(), y.int()); ok {
					regs[in.a] = Int(result)
					continue
				}
			} else if x.isFloat() && y.isFloat() {
				regs[in.a] = Float(float64(x.float() * y.float()))
				continue
			}
		case opDiv:
			if x, y := read(regs, constants, in.b), read(regs, constants, in.c); x.isFloat() && y.isFloat() && y.float() != 0 {
				left -= fuelInstruction
				regs[in.a] = Float(x.float() / y.float())
				continue
			}
		case opMod, opFloorDiv:
			x, y := read(regs, constants, in.b), read(regs, constants, in.c)
			if x.isInt() && y.isInt() && x.int() >= 0 && y.int() > 0 {
				left -= fuelInstruction
				if in.op == opMod {
					regs[in.a] = Int(int64(x.n % y.n))
				} else {
					regs[in.a] = Int(int64(x.n / y.n))
				}
				continue
			}
		case opAnd, opOr, opXor, opOrInPlace:
			if x, y := read(regs, constants, in.b), read(regs, constants, in.c); x.isInt() && y.isInt() {
				regs[in.a] = Int(int64(bitwise(in.op, x.n, y.n)))
				continue
			}
		case opJump:
			pc = in.a
			continue
		case opJumpIf, opJumpIfNot:
			v := read(regs, constants, in.b)
			var truth bool
			switch {
			case v.isInt():
				truth = v.n != 0
			case v.p == nil: // None, a bool, an empty string or a simple range
				truth = v.n&lengthMask != 0
			default:
				truth = v.Truth()
			}
			if truth == (in.op == opJumpIf) {
				pc = in.a
			}
			continue
		case opJumpWhen + relEq, opJumpWhen + relNe, opJumpWhen + relLt, opJumpWhen + relGe, opJumpWhen + relGt, opJumpWhen + relLe,
			opJumpUnless + relEq, opJumpUnless + relNe, opJumpUnless + relLt, opJumpUnless + relGe, opJumpUnless + relGt, opJumpUnless + relLe:
			x, y := read(regs, constants, in.b), read(regs, constants, in.c)
			if x.isInt() && y.isInt() {
				if jumpsOn(in.op, cmp.Compare(x.int(), y.int())) {
					pc = in.a
				}
				continue
			} else if x.isShortString() && y.isShortString() {
				left -= fuelProbe
				if jumpsOn(in.op, strings.Compare(x.text(), y.text())) {
					pc = in.a
				}
				continue
			}
		case opNext:
			if over, cursor := regs[in.b], &regs[in.b+1]; over.Kind() == KindRange && cursor.isInt() {
				if s := over.span(); cursor.int() < s.count {
					cursor.n++
					regs[in.c], pc = Int(s.at(cursor.int()-1)), in.a
				}
				continue
			}
		case opSetIndex:
			x, i := read(regs, constants, in.a), read(regs, constants, in.b)
			if x.Kind() == KindList && i.isInt() && i.n < uint64(len(x.seq().elems)) && !x.seq().frozen() {
				left -= fuelInstruction
				x.seq().elems[i.n] = read(regs, constants, in.c)
				continue
			} else if v := read(regs, constants, in.c); x.isArray() && i.isInt() && i.n < uint64(x.arrayLen()) && !x.header().frozen() &&
				(v.isInt() && x.Kind() != KindFloats || v.isFloat() && x.Kind() == KindFloats) {
				x.array()[i.n] = v.n
				continue
			}
		case opAttr, opPeek:
			if x := read(regs, constants, in.b); x.Kind() == KindStruct {
				r, key := x.record(), program.fieldKeys[in.c]
				if i := slices.Index(r.shape.keys, key); i >= 0 && (byte(key) < 8 || r.shape.names[i] == program.names[in.c]) {
					left -= fuelInstruction
					if regs[in.a] = r.elems[i]; in.op == opAttr {
						share(r.elems[i])
					}
					continue
				}
			}
		case opCallConst, opCallMethod:
			site := &program.sites[in.c]
			b := site.builtin
			switch {
			case in.op == opCallMethod:
				if b = nil; site.methods != nil {
					m.call.receiver = read(regs, constants, site.operands[0])
					b = site.methods[m.call.receiver.Kind()]
				}
			case site.wordOp != 0:
				if x, y := read(regs, constants, site.operands[1]), read(regs, constants, site.operands[2]); x.isInt() && y.isInt() && y.n != 0 {
					left -= fuelInstruction
					regs[in.a] = Int(int64(wordOp(site.wordOp, x.n, y.n)))
					continue
				}
			case b != nil && b.fn == nil:
				b = m.hostFuncs[b.hostIndex]
			}
			f.pc, m.opStart, m.fuel = pc, end-left, end-left
			if b == nil || !b.takes(site.positional) || !m.callPlain(b, site, &regs[in.a], regs, constants) {
				break
			}
			if m.running.status == Blocked {
				return nil
			}
			left = end - m.fuel
			continue
		case opIndex:
			x, i := read(regs, constants, in.b), read(regs, constants, in.c)
			if kind := x.Kind(); i.isInt() && (kind == KindList || kind == KindTuple) && i.n < uint64(len(x.seq().elems)) {
				regs[in.a] = x.seq().elems[i.n]
				continue
			} else if i.isInt() && x.isArray() && i.n < uint64(len(x.array())) {
				regs[in.a] = element(kind, x.array()[i.n])
				continue
			}
		}
		break
	}
	f.pc, m.fuel = pc, end-left
	return in
}

// execute handles every case that runSimple leaves, but calls and returns.
func (m *Machine) execute(f *frame, in *instruction, regs []Value) {
	p := f.fn.proto
	value := func(operand int32) Value { return read(regs, p.program.constants, operand) }
	switch op := in.op; op {
	case opCheck:
		unassigned("local", p.locals[in.a])
	case opGetGlobal:
		unassigned("global", m.program.globals[in.b])
	case opGetFree:
		unassigned("local", p.captures[in.b].name)
	case opSetGlobal:
		if m.frozen {
			raise(CodeFrozen, "cannot assign global %s: globals are frozen once other processes can see them; move this code into a function",
				m.program.globals[in.a])
		}
		m.globals[in.a] = value(in.b)
	case opMakeCell:
		regs[in.a] = m.sequenceOf(kindCell, regs[in.a])
	case opGetCell:
		unassigned("local", p.locals[in.b])
	case opSetCell:
		raise(CodeFrozen, "cannot assign %s: a frozen function shares it", p.locals[in.a])
	case opIn:
		regs[in.a] = Bool(m.contains(value(in.c), value(in.b)))
	case opNeg, opPos, opInvert:
		regs[in.a] = m.unary(op, value(in.b))
	case opNot:
		regs[in.a] = Bool(!value(in.b).Truth())
	case opIterate:
		over := value(in.b)
		regs[in.a], regs[in.a+1] = over, Int(int64(startCursor(over)))
	case opNext:
		at := cursor(regs[in.b+1].n)
		if v, ok := m.next(regs[in.b], &at); ok {
			regs[in.b+1], regs[in.c], f.pc = Int(int64(at)), v, in.a
		}
	case opList:
		regs[in.a] = m.sequenceOf(KindList, regs[in.b:in.b+in.c]...)
	case opTuple:
		regs[in.a] = m.sequenceOf(KindTuple, regs[in.b:in.b+in.c]...)
	case opDict:
		regs[in.a] = m.newDict(KindDict)
	case opAppend:
		m.appendTo(mutable(expect(regs[in.a], KindList)).seq(), value(in.b))
	case opToTuple:
		regs[in.a] = m.collect(KindTuple, value(in.b))
	case opPutNew:
		if key := value(in.b); !m.put(mutable(expect(regs[in.a], KindDict)).dict(), key, value(in.c)) {
			raise(CodeKey, "duplicate key: %s", key)
		}
	case opIndex:
		regs[in.a] = m.index(value(in.b), value(in.c))
	case opSetIndex:
		m.setIndex(value(in.a), value(in.b), value(in.c))
	case opSlice:
		regs[in.a] = m.slice(regs[in.b], regs[in.b+1], regs[in.b+2], regs[in.b+3])
	case opAttr, opPeek:
		regs[in.a] = m.mustAttr(value(in.b), p.program.names[in.c])
		share(regs[in.a])
	case opUnpack:
		m.unpack(value(in.b), regs[in.a:in.a+in.c])
	case opClosure:
		regs[in.a] = m.closure(p.program.protos[in.c], f.fn, regs, in.b)
	default:
		switch x, y := value(in.b), value(in.c); {
		case op < opCompare:
			regs[in.a] = m.binary(op, x, y)
		case op < opJumpWhen:
			regs[in.a] = Bool(m.related(op-opCompare, x, y))
		case m.related((op-opJumpWhen)%relationCount, x, y) == (op < opJumpUnless):
			f.pc = in.a
		}
	}
}

func unassigned(scope, name string) {
	raise(CodeName, "%s variable %s referenced before assignment", scope, name)
}

// expect checks what the compiler guarantees but decoded bytecode does not.
func expect(v Value, kind Kind) Value {
	if v.Kind() != kind {
		raise(CodeType, "bad bytecode: got %s, want %s", v.Kind(), kind)
	}
	return v
}

func (m *Machine) closure(p *proto, parent *function, regs []Value, firstDefault int32) Value {
	m.alloc(objectBytes + int64(p.defaults+len(p.captures))*valueBytes)
	v := functionValue(p)
	elems := v.function().elems
	copy(elems[:p.defaults], regs[firstDefault:])
	for i, c := range p.captures {
		elems[p.defaults+i] = read(regs, parent.elems[parent.proto.defaults:], c.from)
	}
	return sealed(v)
}
