package vm

// interpret runs t until it stops or the machine's fuel account reaches end.
func (m *Machine) interpret(t *Thread, end int64) (result Value) {
	for t.status == Paused {
		in := m.runFrames(t, end)
		if in == nil {
			break
		}
		f := t.last()
		switch regs := t.stack[f.base:]; {
		case in.op == opReturn:
			if result = m.leave(t, read(regs, f.fn.proto.constants, in.b)); t.status == Done {
				return result
			}
		case in.op != opCall || !m.callFunction(t, f, in, regs):
			m.callInstruction(t, f, in, regs)
		}
		m.settle()
	}
	return result
}

// runFrames runs until a call or return that the inner loop cannot make. It returns that
// instruction, already fetched and paid for, or nil when the fuel is spent or the thread has blocked.
func (m *Machine) runFrames(t *Thread, end int64) *instruction {
	f := t.last()
	p, regs := f.fn.proto, t.stack[f.base:]
	for last := &p.quick[f.pc]; t.status == Paused; m.settle() {
		fetched, left, stopped := m.runQuick(operandsOf(regs, p.constants), last, end-m.fuel)
		if m.movedFrame {
			f, m.movedFrame = t.last(), false
			p, regs = f.fn.proto, t.stack[f.base:]
		}
		if last, f.pc, m.fuel = fetched, fetched.next, end-left; !stopped {
			if !m.owed.full() {
				break
			}
			m.CompleteSnapshot()
			continue
		}
		if m.opStart = m.fuel; fetched.cut == cutFormatTuple {
			m.formatTuple(f, regs)
			last = &p.quick[f.pc]
			continue
		} else if fetched.cut != noCut && m.takeShortCut(fetched, operandsOf(regs, p.constants), p.program.methods) {
			m.fuel += fuelShortCut
			continue
		}
		in := &p.code[f.pc-1]
		if in.op == opCallConst && m.rules.DiscountsMix() && m.discountedMix(in, p, regs) {
			continue
		}
		m.fuel += fuelSlowPath
		switch in.op {
		case opCall, opReturn:
			return in
		case opCallConst, opCallMethod:
			if !m.callPlain(in, p, regs) {
				return in
			}
		case opList:
			regs[in.a] = m.sequenceOf(KindList, regs[in.b:in.b+in.c]...)
		case opTuple:
			regs[in.a] = m.tupleOf(regs[in.b : in.b+in.c]...)
		default:
			m.execute(f, in, regs)
			last = &p.quick[f.pc]
		}
	}
	return nil
}

func read(regs, constants []Value, operand int32) Value {
	if operand >= 0 {
		return regs[operand]
	}
	return constants[^operand]
}

// execute handles every case that runQuick leaves, but those of runFrames.
func (m *Machine) execute(f *frame, in *instruction, regs []Value) {
	p := f.fn.proto
	value := func(operand int32) Value { return read(regs, p.constants, operand) }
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
		if cell := regs[in.a]; !cell.is(kindCell) || cell.immutable() {
			raise(CodeFrozen, "cannot assign %s: a frozen function shares it", p.locals[in.a])
		}
		m.setElement(regs[in.a], 0, value(in.b))
	case opIn:
		regs[in.a] = Bool(m.contains(value(in.c), value(in.b)))
	case opNeg, opPos, opInvert:
		regs[in.a] = m.unary(op, value(in.b))
	case opPow:
		regs[in.a] = m.power(value(in.b), value(in.c))
	case opMatMul:
		regs[in.a] = m.matMul(value(in.b), value(in.c))
	case opNot:
		regs[in.a] = Bool(!value(in.b).Truth())
	case opJumpIf, opJumpIfNot:
		if value(in.b).Truth() == (op == opJumpIf) {
			f.pc = in.a
		}
	case opIterate:
		over := value(in.b)
		regs[in.a], regs[in.a+1] = over, Int(int64(startCursor(over)))
	case opNext:
		at := cursor(regs[in.b+1].n)
		if v, ok := m.next(regs[in.b], &at); ok {
			regs[in.b+1], regs[in.c], f.pc = Int(int64(at)), v, in.a
		}
	case opDict:
		if p.quick[f.pc].k != 0 {
			regs[in.a] = m.newSmallDict()
		} else {
			regs[in.a] = m.newDict(KindDict)
		}
	case opAppend:
		m.appendTo(m.listToExtend(expect(regs[in.a], KindList)), value(in.b))
	case opToTuple:
		regs[in.a] = m.collect(KindTuple, value(in.b))
	case opPutNew:
		if key := value(in.b); !m.put(m.dictToChange(expect(regs[in.a], KindDict)), key, value(in.c)) {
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
