package vm

import "math/bits"

// instruction is one step of the register machine. What a, b and c mean is in
// opTable. No instruction writes its result before it has read its operands.
type instruction struct {
	op      opcode
	a, b, c int32
}

type opcode uint8

// The numbers appear in encoded programs.
const (
	opMove      opcode = iota // a = b
	opCheck                   // fail if local a is unset
	opGetGlobal               // a = globals[b]
	opSetGlobal               // globals[a] = b
	opMakeCell                // a = a cell holding a
	opGetCell                 // a = contents of cell b
	opSetCell                 // contents of cell a = b
	opGetFree                 // a = contents of the function's cell number b
	opAdd                     // a = b + c, and so on to opOrInPlace
	opSub
	opMul
	opDiv
	opFloorDiv
	opMod
	opAnd
	opOr
	opXor
	opShl
	opShr
	opAddInPlace
	opOrInPlace
	opIn         // a = b in c
	opCompare    // a = whether a relation holds between b and c
	opJumpWhen   = opCompare + relationCount
	opJumpUnless = opJumpWhen + relationCount
)

const (
	opNeg        opcode = opJumpUnless + relationCount + iota // a = -b
	opPos                                                     // a = +b
	opInvert                                                  // a = ~b
	opNot                                                     // a = not b
	opJump                                                    // go to a
	opJumpIf                                                  // go to a if b
	opJumpIfNot                                               // go to a if not b
	opIterate                                                 // a, a+1 = b, a cursor at its start
	opNext                                                    // if b, b+1 has an element: c = it; go to a
	opList                                                    // a = [c registers from b]
	opTuple                                                   // a = (c registers from b)
	opDict                                                    // a = {}
	opAppend                                                  // a.append(b)
	opToTuple                                                 // a = tuple(b)
	opPutNew                                                  // a[b] = c, refusing a repeated key
	opIndex                                                   // a = b[c]
	opSetIndex                                                // a[b] = c
	opSlice                                                   // a = b[b+1 : b+2 : b+3]
	opAttr                                                    // a = b.names[c]
	opPeek                                                    // the same, for an operand of the call that follows
	opUnpack                                                  // c registers from a = elements of b
	opClosure                                                 // a = protos[c], with defaults from b
	opCall                                                    // a = b(arguments from b+1, as in sites[c])
	opCallConst                                               // the same, calling the site's constant
	opCallMethod                                              // the same, calling the site's method of b
	opReturn                                                  // return b
	opPow                                                     // a = b ** c
	opMatMul                                                  // a = b @ c
	opCount
)

// relation is a comparison operator. It is added to opCompare, or to opJumpWhen
// or opJumpUnless, which go to a when or unless it holds between b and c.
type relation = opcode

const (
	relEq relation = iota
	relNe
	relLt
	relGe
	relGt
	relLe
	relationCount
)

// holds interprets the sign of a three-way comparison.
func holds(r relation, sign int) bool { return signsOf(r)&(signLess<<(sign+1)) != 0 }

// operand says how the validator checks one field of an instruction.
type operand uint8

const (
	unused operand = iota
	aRegister
	aLocal // a register that has a name
	aValue // a register, or if negative the constant ^n
	aPair  // two registers
	aQuad  // four registers
	aRun   // c registers
	aCount
	aTarget // an instruction
	aGlobal
	aFree
	aName
	aProto       // whose defaults start at register b
	aSite        // whose arguments follow register b
	firstOfGroup // checked with the aProto beside it
)

var opTable = func() (table [opCount][3]operand) {
	table = [opCount][3]operand{
		opMove: {aRegister, aValue}, opCheck: {aLocal},
		opGetGlobal: {aRegister, aGlobal}, opSetGlobal: {aGlobal, aValue},
		opMakeCell: {aLocal}, opGetCell: {aRegister, aLocal}, opSetCell: {aLocal, aValue},
		opGetFree: {aRegister, aFree},
		opNeg:     {aRegister, aValue}, opPos: {aRegister, aValue},
		opInvert: {aRegister, aValue}, opNot: {aRegister, aValue},
		opJump: {aTarget}, opJumpIf: {aTarget, aValue}, opJumpIfNot: {aTarget, aValue},
		opIterate: {aPair, aValue}, opNext: {aTarget, aPair, aRegister},
		opList: {aRegister, aRun, aCount}, opTuple: {aRegister, aRun, aCount}, opDict: {aRegister},
		opAppend: {aRegister, aValue}, opToTuple: {aRegister, aValue},
		opPutNew: {aRegister, aValue, aValue}, opSetIndex: {aValue, aValue, aValue},
		opIndex: {aRegister, aValue, aValue}, opSlice: {aRegister, aQuad},
		opAttr: {aRegister, aValue, aName}, opPeek: {aRegister, aValue, aName},
		opUnpack:  {aRun, aValue, aCount},
		opClosure: {aRegister, firstOfGroup, aProto},
		opCall:    {aRegister, aRegister, aSite}, opCallConst: {aRegister, aRegister, aSite},
		opCallMethod: {aRegister, aRegister, aSite},
		opReturn:     {unused, aValue},
		opPow:        {aRegister, aValue, aValue}, opMatMul: {aRegister, aValue, aValue},
	}
	for op := opAdd; op < opJumpWhen; op++ {
		table[op] = [3]operand{aRegister, aValue, aValue}
	}
	for op := opJumpWhen; op < opNeg; op++ {
		table[op] = [3]operand{aTarget, aValue, aValue}
	}
	return table
}()

func (op opcode) isCall() bool { return op >= opCall && op <= opCallMethod }

// callSite describes the arguments of a call. In the registers they come in
// this order: positional, named, *args, **kwargs.
type callSite struct {
	// Set by link, if there are operands. What every plain call reads comes first, to share a cache line.
	builtin *builtin     // what the target means as a constant
	methods *methodTable // what it means as a name

	// A plain call of a constant or a method may leave values where they are. Then
	// operands says where: first the callee or receiver, then each argument.
	operands []int32
	// fresh operands are never an array that anything else refers to, and peeked
	// ones come from opPeek. The call clears the registers of both.
	fresh, peeked operandSet
	private       bool // set by link; see findPrivate

	star, starStar bool
	positional     int
	names          []string
	target         int // a constant for opCallConst, a name for opCallMethod
}

const maxOperands = 8

// operandSet has a bit for each of a call's operands.
type operandSet uint8

func (s operandSet) first() int { return bits.TrailingZeros8(uint8(s)) }

func (s *callSite) plain() bool { return len(s.names) == 0 && !s.star && !s.starStar }

func (s *callSite) registers() int {
	return s.positional + len(s.names) + count(s.star) + count(s.starStar)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// proto is a compiled function. Its first registers are its locals, and the
// first of those are the named parameters, then *args, then **kwargs.
type proto struct {
	name            string
	locals          []string
	params          int // named ones, of which the last keywordOnly have no position
	keywordOnly     int
	varargs, kwargs bool
	defaults        int // 0, or params
	captures        []capture
	registers       int
	code            []instruction
	places          []place // one for each instruction

	// Set by link.
	program   *Program
	constants []Value // the program's
	quick     []quick // see quicken
	index     int
	arity     int // the number of arguments that need no binding, or -1
}

// capture is a free variable: a register of the enclosing function or, if
// negative, that function's own free variable ^from.
type capture struct {
	name string
	from int32
}

type place struct{ line, col int32 }

func (p *proto) inPrelude() bool { return p.program == prelude }
