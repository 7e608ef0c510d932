package vm

import "unsafe"

// quick is an instruction as the inner loop runs it. Linking makes one for each
// instruction, specialised by what its operands are. It is never saved.
//
// Registers and constants are given as offsets in bytes, which the inner loop
// follows unchecked. quickener.register and its kin are what makes that safe.
type quick struct {
	op         quickOp
	signs      signSet // for which a comparison is true
	fuel       uint8
	cut        shortCut // see shortcut.go
	next       int32    // the number of the instruction that follows
	a, b, c, d int32
	k          uint64 // an int constant, a field's key, or what the short cut needs
}

const quickSize = int32(unsafe.Sizeof(quick{}))

// plus returns the instruction that many bytes away. A jump's operand leads to the one before its target.
func (q *quick) plus(bytes int32) *quick { return (*quick)(unsafe.Add(unsafe.Pointer(q), bytes)) }

// quickOp is an opcode, or a common case of one. Those that end in K take an int from quick.k.
type quickOp uint8

const (
	quickNever quickOp = iota // the instruction always leaves the inner loop
	quickMove
	quickCheck
	quickGetGlobal
	quickGetCell
	quickSetCell
	quickGetFree
	quickAdd
	quickAddK
	quickSub
	quickMul
	quickDiv
	quickFloorDiv
	quickMod
	quickAnd
	quickOr
	quickXor
	quickShl
	quickShr
	quickNeg
	quickNot
	quickCompare
	quickJump
	quickJumpIf
	quickJumpIfNot
	quickJumpCompare
	quickJumpEqK
	quickJumpNeK
	quickNext
	quickIndex
	quickIndexK
	quickIndexText // of a small dict by a constant; see addShortCut
	quickSetIndex
	quickAttr
	quickPeek
	quickIterate
	quickUnpack
	quickAppend  // list.append(x)
	quickCollect // the same in a comprehension
	quickPutText // these two are for a small dict and a constant key
	quickHasText
	quickCall // of a function with c arguments, which start d registers into the frame
	quickReturn
	// The rest are calls of builtins.
	quickLen
	quickLenOfAny // strings and dicts too
	quickWordAdd
	quickWordMod
	quickWordOp // k is the operator
	quickSum
	quickAddAt
	quickCount
)

// plainQuick has the opcodes whose operands mean the same in both forms.
var plainQuick = [opCount]quickOp{
	opMove: quickMove, opCheck: quickCheck, opGetGlobal: quickGetGlobal, opGetCell: quickGetCell, opSetCell: quickSetCell,
	opGetFree: quickGetFree, opAdd: quickAdd, opAddInPlace: quickAdd, opSub: quickSub, opMul: quickMul, opDiv: quickDiv,
	opFloorDiv: quickFloorDiv, opMod: quickMod, opAnd: quickAnd, opOr: quickOr, opOrInPlace: quickOr, opXor: quickXor,
	opShl: quickShl, opShr: quickShr, opNeg: quickNeg, opNot: quickNot, opJump: quickJump, opJumpIf: quickJumpIf,
	opJumpIfNot: quickJumpIfNot, opNext: quickNext, opIndex: quickIndex, opSetIndex: quickSetIndex, opAttr: quickAttr, opPeek: quickPeek,
	opIterate: quickIterate, opReturn: quickReturn,
}

// operands is the registers of a frame and the constants of its program.
type operands struct{ registers, constants unsafe.Pointer }

func (w operands) register(offset int32) *Value { return (*Value)(unsafe.Add(w.registers, offset)) }

func operandsOf(regs, constants []Value) operands {
	return operands{unsafe.Pointer(unsafe.SliceData(regs)), unsafe.Pointer(unsafe.SliceData(constants))}
}

// serves reports whether a function has these constants, as all of one program do.
func (w operands) serves(p *proto) bool {
	return w.constants == unsafe.Pointer(unsafe.SliceData(p.constants))
}

func (t *Thread) registersAt(base int32) unsafe.Pointer {
	return unsafe.Pointer(unsafe.SliceData(t.stack[base:]))
}

// value reads a register, or with a negative offset, a constant.
func (w operands) value(offset int32) Value {
	if offset >= 0 {
		return *w.register(offset)
	}
	return *(*Value)(unsafe.Add(w.constants, ^offset))
}

const valueSize = int32(unsafe.Sizeof(Value{}))

// quickener translates an instruction of a function that has been compiled here or validated.
type quickener struct {
	*proto
	pc int32
}

// quicken returns a function's code after one blank, so that element pc is the one before instruction pc.
func quicken(p *proto) []quick {
	if len(p.code) == 0 || len(p.code) > maxInstructions || p.code[len(p.code)-1].op != opReturn {
		panic("vm: a function runs off its end")
	}
	code := make([]quick, 1+len(p.code))
	for pc, in := range p.code {
		f, q := quickener{p, int32(pc)}, &code[1+pc]
		if in.op.isCall() {
			*q = f.call(in)
		} else {
			*q = f.instruction(in)
		}
		if p.program.rules.HasShortCuts() {
			f.addShortCut(q, in)
		}
		q.fuel += fuelInstruction + extraFuel[q.op]
		q.next = f.pc + 1
	}
	return code
}

// extraFuel is the price of an instruction beyond fuelInstruction.
var extraFuel = [quickCount]uint8{
	quickDiv: fuelDivide, quickFloorDiv: fuelDivide, quickMod: fuelDivide, quickWordMod: fuelDivide,
	quickCompare: 1, quickJumpCompare: 1, quickNext: 1, quickIndex: 1, quickIndexText: fuelProbe, quickSetIndex: 1, quickAttr: 3, quickPeek: 3, quickSum: 2, quickAddAt: fuelProbe,
}

// within repeats a check of the validator, so that a bug there cannot corrupt memory.
func within(n int32, limit int) int32 {
	if n < 0 || int(n) >= limit {
		panic("vm: an operand is out of range")
	}
	return n
}

func (f quickener) register(n int32) int32 { return within(n, f.registers) * valueSize }

func (f quickener) value(operand int32) int32 {
	if operand >= 0 {
		return f.register(operand)
	}
	return ^(within(^operand, min(len(f.program.constants), maxLiterals)) * valueSize)
}

func (f quickener) operand(kind operand, n int32) int32 {
	switch kind {
	case aRegister, aLocal:
		return f.register(n)
	case aPair:
		return min(f.register(n), f.register(n+1))
	case aValue:
		return f.value(n)
	case aTarget:
		return (within(n, len(f.code)) - 1 - f.pc) * quickSize
	}
	return n
}

// intOperands reports whether an instruction has a register for b and an int constant for c.
func (f quickener) intOperands(in instruction) (k uint64, ok bool) {
	if opTable[in.op][2] != aValue || in.b < 0 || in.c >= 0 {
		return 0, false
	}
	v := f.program.constants[^in.c]
	return v.n, v.isInt()
}

func (f quickener) instruction(in instruction) quick {
	q, kinds := quick{op: plainQuick[in.op]}, opTable[in.op]
	switch {
	case in.op >= opCompare && in.op < opJumpWhen:
		q.op, q.signs = quickCompare, signsOf(in.op-opCompare)
	case in.op >= opJumpWhen && in.op < opJumpUnless:
		q.op, q.signs = quickJumpCompare, signsOf(in.op-opJumpWhen)
	case in.op >= opJumpUnless && in.op < opNeg:
		q.op, q.signs = quickJumpCompare, anySign&^signsOf(in.op-opJumpUnless)
	case in.op == opAttr || in.op == opPeek:
		name := f.program.names[in.c]
		q.k, q.fuel = fieldKey(name), uint8(len(name)/bytesPerFuel)
	case in.op == opUnpack && in.c > 0 && in.c <= maxInlineElements:
		return quick{op: quickUnpack, a: min(f.register(in.a), f.register(in.a+in.c-1)), b: f.value(in.b), c: in.c}
	case in.op == opDict:
		return quick{k: uint64(count(f.fillsSmallDict(in.a)))}
	case q.op == quickNever:
		return q
	}
	q.a, q.b, q.c = f.operand(kinds[0], in.a), f.operand(kinds[1], in.b), f.operand(kinds[2], in.c)
	if k, ok := f.intOperands(in); ok {
		switch q.k = k; {
		case q.op == quickAdd:
			q.op = quickAddK
		case q.op == quickIndex:
			q.op = quickIndexK
		case q.op == quickJumpCompare && q.signs == signEqual:
			q.op = quickJumpEqK
		case q.op == quickJumpCompare && q.signs == anySign&^signEqual:
			q.op = quickJumpNeK
		}
	}
	return q
}

// fillsSmallDict guesses whether the instructions that follow put one to four entries into the dict in a register.
func (f quickener) fillsSmallDict(register int32) bool {
	entries := 0
	for _, in := range f.code[f.pc+1 : min(int(f.pc)+48, len(f.code))] {
		if in.op == opDict && in.a == register {
			break
		}
		entries += count(in.op == opPutNew && in.a == register)
	}
	return entries > 0 && entries <= smallDict/2
}

// call recognises plain calls of functions, and the builtins that take a few cycles, far fewer than calling them.
func (f quickener) call(in instruction) quick {
	site := &f.program.sites[in.c]
	q := quick{a: f.register(in.a)} // a return needs that of every call
	if in.op == opCall && len(site.operands) == 0 && site.plain() {
		q.op, q.b, q.c, q.d = quickCall, f.register(in.b), int32(site.positional), in.b+1
	}
	if len(site.operands) == 0 || in.op == opCall {
		return q
	}
	operand := func(i int) int32 { return f.value(site.operands[i]) }
	// An array that is made for the call must be freed by it, and one that is peeked at, forgotten.
	made := func(i int) bool { return site.fresh>>i&1 != 0 }
	peeked := func(i int) bool { return site.peeked>>i&1 != 0 }
	if in.op == opCallMethod {
		switch name := f.program.names[site.target]; {
		case made(0):
		case name == "sum" && site.positional == 0 && site.operands[0] >= 0:
			q.op, q.b, q.k = quickSum, operand(0), uint64(count(peeked(0)))
		case name == "add_at" && site.positional == 2 && !peeked(0):
			q.op, q.b, q.c, q.d = quickAddAt, operand(0), operand(1), operand(2)
		}
		return q
	}
	switch b := site.builtin; {
	case b == nil || b.fn == nil: // not of the library
	case site.positional == 1 && b.name == "len" && !made(1) && !peeked(1):
		if q.op, q.b = quickLen, operand(1); f.program.rules.HasShortCuts() {
			q.op = quickLenOfAny
		}
	case site.positional == 2 && b.wordOp != 0:
		q.op, q.b, q.c, q.k = quickWordOp, operand(1), operand(2), uint64(b.wordOp)
		switch b.wordOp {
		case opAdd:
			q.op = quickWordAdd
		case opMod:
			q.op = quickWordMod
		}
	}
	return q
}
