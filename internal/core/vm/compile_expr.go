package vm

import (
	"math"
	"math/big"
	"slices"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

var binaryOps = map[syntax.Token]opcode{
	syntax.PLUS: opAdd, syntax.MINUS: opSub, syntax.STAR: opMul, syntax.SLASH: opDiv,
	syntax.SLASHSLASH: opFloorDiv, syntax.PERCENT: opMod, syntax.AMP: opAnd, syntax.PIPE: opOr,
	syntax.CIRCUMFLEX: opXor, syntax.LTLT: opShl, syntax.GTGT: opShr, syntax.IN: opIn, syntax.NOT_IN: opIn,
}

var relations = map[syntax.Token]relation{
	syntax.EQL: relEq, syntax.NEQ: relNe, syntax.LT: relLt, syntax.GE: relGe, syntax.GT: relGt, syntax.LE: relLe,
}

var unaryOps = map[syntax.Token]opcode{syntax.MINUS: opNeg, syntax.PLUS: opPos, syntax.TILDE: opInvert, syntax.NOT: opNot}

// maxInlineElements is the longest list or tuple that is built from registers.
const maxInlineElements = 16

func (f *functionCompiler) move(dst, value int32) {
	if dst != value {
		f.emit(opMove, dst, value, 0)
	}
}

// operand returns a constant, a local, or a new register that holds e. Nothing
// that an expression does can assign a local of the function that evaluates it.
func (f *functionCompiler) operand(e syntax.Expr) int32 {
	if value, ok := f.inPlace(e); ok {
		return value
	}
	dst := f.temps(1)
	f.expression(e, dst)
	return dst
}

func (f *functionCompiler) inPlace(e syntax.Expr) (int32, bool) {
	if l, ok := f.literal(e); ok {
		return f.constant(l), true
	}
	local, ok := localOf(e)
	if ok && !f.assigned[local] {
		f.emitAt(syntax.Start(e), opCheck, local, 0, 0)
	}
	return local, ok
}

// inRegisters evaluates list into new consecutive registers, of which it
// returns the first. A nil expression gives None.
func (f *functionCompiler) inRegisters(list []syntax.Expr) int32 {
	first := f.free
	for _, e := range list {
		if dst := f.temps(1); e == nil {
			f.move(dst, f.none())
		} else {
			f.expression(e, dst)
		}
	}
	return first
}

// literal recognises the expressions whose value is known before running.
func (f *functionCompiler) literal(e syntax.Expr) (literal, bool) {
	switch e := unparen(e).(type) {
	case *syntax.Literal:
		switch value := e.Value.(type) {
		case string:
			if e.Token == syntax.BYTES {
				return literal{kind: KindBytes, text: value}, true
			}
			return literal{kind: KindString, text: value}, true
		case float64:
			return literal{kind: KindFloat, bits: math.Float64bits(value)}, true
		case imaginary:
			return literal{kind: KindComplex, bits: math.Float64bits(float64(value))}, true
		case int64:
			return literal{kind: KindInt, bits: uint64(value)}, true
		case *big.Int:
			if !value.IsUint64() || !strings.HasPrefix(strings.ToLower(e.Raw), "0x") {
				f.errorf(e.TokenPos, "the integer does not fit in 64 bits; write a float, or a word in hexadecimal")
			}
			return literal{kind: KindInt, bits: value.Uint64()}, true
		}
	case *syntax.UnaryExpr:
		if number, ok := e.X.(*syntax.Literal); ok && e.Op == syntax.MINUS {
			if number.Raw == "9223372036854775808" {
				return literal{kind: KindInt, bits: 1 << 63}, true
			}
			if value, ok := number.Value.(int64); ok {
				return literal{kind: KindInt, bits: uint64(-value)}, true
			}
		}
	case *syntax.Ident:
		switch binding := e.Binding.(*resolve.Binding); binding.Scope {
		case resolve.Global:
			l, ok := f.known[binding.Index]
			return l, ok
		case resolve.Predeclared:
			return literal{kind: KindBuiltin, text: e.Name}, true
		case resolve.Universal:
			return literal{kind: KindModule, text: e.Name}, true
		}
	case *syntax.DotExpr:
		if id, ok := e.X.(*syntax.Ident); ok && id.Binding.(*resolve.Binding).Scope == resolve.Universal &&
			library[id.Name].Kind() == KindModule {
			name := id.Name + "." + e.Name.Name
			if library[name].IsAbsent() {
				f.errorf(e.Dot, "module %s has no .%s", id.Name, e.Name.Name)
			}
			return literal{kind: KindModule, text: name}, true
		}
	}
	return literal{}, false
}

// expression leaves the value of e in dst, which may be a local that e reads.
func (f *functionCompiler) expression(e syntax.Expr, dst int32) {
	defer f.release(f.free)
	if value, ok := f.inPlace(e); ok {
		f.pos = syntax.Start(e)
		f.move(dst, value)
		return
	}
	switch e := f.regrouped(unparen(e)).(type) {
	case *syntax.Ident:
		binding, op := e.Binding.(*resolve.Binding), opGetGlobal
		switch binding.Scope {
		case resolve.Cell:
			op = opGetCell
		case resolve.Free:
			op = opGetFree
		}
		f.emitAt(e.NamePos, op, dst, int32(binding.Index), 0)
	case *syntax.ListExpr:
		f.sequence(e.Lbrack, opList, e.List, dst)
	case *syntax.TupleExpr:
		f.sequence(syntax.Start(e), opTuple, e.List, dst)
	case *syntax.DictExpr:
		result := f.scratch(dst)
		f.emitAt(e.Lbrace, opDict, result, 0, 0)
		for _, entry := range e.List {
			f.insert(result, entry, opPutNew)
		}
		f.move(dst, result)
	case *syntax.Comprehension:
		result, op := f.scratch(dst), opList
		if e.Curly {
			op = opDict
		}
		f.emitAt(e.Lbrack, op, result, 0, 0)
		f.clauses(e, e.Clauses, result)
		f.move(dst, result)
	case *syntax.CondExpr:
		otherwise := f.branch(e.Cond, false)
		f.expression(e.True, dst)
		done := f.jump(opJump, 0, 0)
		f.land(otherwise)
		f.expression(e.False, dst)
		f.land(done)
	case *syntax.IndexExpr:
		f.emitAt(e.Lbrack, opIndex, dst, f.operand(e.X), f.operand(e.Y))
	case *syntax.SliceExpr:
		f.emitAt(e.Lbrack, opSlice, dst, f.inRegisters([]syntax.Expr{e.X, e.Lo, e.Hi, e.Step}), 0)
	case *syntax.DotExpr:
		f.emitAt(e.Dot, opAttr, dst, f.operand(e.X), int32(f.name(e.Name.Name)))
	case *syntax.UnaryExpr:
		f.emitAt(e.OpPos, unaryOps[e.Op], dst, f.operand(e.X), 0)
	case *syntax.BinaryExpr:
		f.binary(e, dst)
	case *syntax.CallExpr:
		f.call(e, dst)
	case *syntax.LambdaExpr:
		f.closure(e.Function.(*resolve.Function), dst)
	}
}

// scratch returns a register that can be written before the expression that is
// bound for dst has read all its variables.
func (f *functionCompiler) scratch(dst int32) int32 {
	if int(dst) < len(f.assigned) {
		return f.temps(1)
	}
	return dst
}

func (f *functionCompiler) sequence(pos syntax.Position, op opcode, list []syntax.Expr, dst int32) {
	if len(list) <= maxInlineElements {
		f.emitAt(pos, op, dst, f.inRegisters(list), int32(len(list)))
		return
	}
	result := f.scratch(dst)
	f.emitAt(pos, opList, result, 0, 0)
	for _, e := range list {
		f.insert(result, e, opPutNew)
	}
	if op == opTuple {
		f.emit(opToTuple, result, result, 0)
	}
	f.move(dst, result)
}

// insert appends e to a list or, if e is an entry, adds it to a dict with put.
func (f *functionCompiler) insert(container int32, e syntax.Expr, put opcode) {
	defer f.release(f.free)
	if entry, ok := e.(*syntax.DictEntry); ok {
		f.emitAt(entry.Colon, put, container, f.operand(entry.Key), f.operand(entry.Value))
	} else {
		f.emit(opAppend, container, f.operand(e), 0)
	}
}

func (f *functionCompiler) clauses(e *syntax.Comprehension, rest []syntax.Node, result int32) {
	if len(rest) == 0 {
		f.insert(result, e.Body, opSetIndex)
		return
	}
	switch clause := rest[0].(type) {
	case *syntax.IfClause:
		skip := f.branch(clause.Cond, false)
		f.clauses(e, rest[1:], result)
		f.land(skip)
	case *syntax.ForClause:
		f.forLoop(clause.For, clause.Vars, clause.X, func() { f.clauses(e, rest[1:], result) })
	}
}

func (f *functionCompiler) binary(e *syntax.BinaryExpr, dst int32) {
	if e.Op == syntax.AND || e.Op == syntax.OR {
		result := f.scratch(dst)
		f.expression(e.X, result)
		done := f.jump(jumpOn(e.Op == syntax.OR), result, 0)
		f.expression(e.Y, result)
		f.land(done)
		f.move(dst, result)
		return
	}
	op, ok := binaryOps[e.Op]
	if !ok {
		op = opCompare + relations[e.Op]
	}
	f.emitAt(e.OpPos, f.operatorAt(e.OpPos, op), dst, f.operand(e.X), f.operand(e.Y))
	if e.Op == syntax.NOT_IN {
		f.emit(opNot, dst, dst, 0)
	}
}

func jumpOn(truth bool) opcode {
	if truth {
		return opJumpIf
	}
	return opJumpIfNot
}

// branch returns the jumps that are taken when the truth of e equals when.
func (f *functionCompiler) branch(e syntax.Expr, when bool) jumps {
	defer f.release(f.free)
	switch e := unparen(e).(type) {
	case *syntax.UnaryExpr:
		if e.Op == syntax.NOT {
			return f.branch(e.X, !when)
		}
	case *syntax.BinaryExpr:
		if rel, ok := relations[e.Op]; ok {
			x, y := f.operand(e.X), f.operand(e.Y)
			f.pos = e.OpPos
			if !when {
				return f.jump(opJumpUnless+rel, x, y)
			}
			return f.jump(opJumpWhen+rel, x, y)
		}
		if e.Op == syntax.AND || e.Op == syntax.OR {
			decisive := e.Op == syntax.OR // the truth of X that settles the matter
			early, late := f.branch(e.X, decisive), f.branch(e.Y, when)
			if decisive == when {
				return append(early, late...)
			}
			f.land(early)
			return late
		}
	}
	return f.jump(jumpOn(when), f.operand(e), 0)
}

func (f *functionCompiler) call(e *syntax.CallExpr, dst int32) {
	var site callSite
	op, base, callee := opCall, dst, e.Fn
	if dst != f.free-1 || int(dst) < len(f.assigned) {
		base = f.temps(1)
	}
	if l, ok := f.literal(e.Fn); ok {
		op, site.target = opCallConst, int(^f.constant(l))
	} else if dot, ok := e.Fn.(*syntax.DotExpr); ok {
		op, site.target, callee = opCallMethod, f.name(dot.Name.Name), dot.X
	}
	evaluate := f.expression
	if op != opCall && len(e.Args) < maxOperands && !slices.ContainsFunc(e.Args, isNamedOrStarred) {
		evaluate = func(e syntax.Expr, dst int32) { f.addOperand(&site, e, dst) }
	}
	evaluate(callee, base)
	for _, arg := range e.Args { // the resolver has checked their order
		if named, ok := arg.(*syntax.BinaryExpr); ok && named.Op == syntax.EQ {
			site.names, arg = append(site.names, named.X.(*syntax.Ident).Name), named.Y
		} else if starred, ok := arg.(*syntax.UnaryExpr); ok && starred.Op == syntax.STAR {
			site.star, arg = true, starred.X
		} else if ok && starred.Op == syntax.STARSTAR {
			site.starStar, arg = true, starred.X
		} else {
			site.positional++
		}
		evaluate(arg, f.temps(1))
	}
	f.emitCall(e.Lparen, op, dst, base, site)
}

func (f *functionCompiler) emitCall(pos syntax.Position, op opcode, dst, base int32, site callSite) {
	f.program.sites = append(f.program.sites, site)
	f.emitAt(pos, op, dst, base, int32(len(f.program.sites)-1))
}

func isNamedOrStarred(arg syntax.Expr) bool {
	switch arg := arg.(type) {
	case *syntax.BinaryExpr:
		return arg.Op == syntax.EQ
	case *syntax.UnaryExpr:
		return arg.Op == syntax.STAR || arg.Op == syntax.STARSTAR
	}
	return false
}

// addOperand lets a call read e where it is, or else evaluates it into dst.
func (f *functionCompiler) addOperand(site *callSite, e syntax.Expr, dst int32) {
	defer f.release(f.free)
	bit := operandSet(1) << len(site.operands)
	if value, ok := f.inPlace(e); ok {
		dst = value
	} else if dot, ok := unparen(e).(*syntax.DotExpr); ok {
		f.emitAt(dot.Dot, opPeek, dst, f.operand(dot.X), int32(f.name(dot.Name.Name)))
		site.peeked |= bit
	} else if f.expression(e, dst); f.makesArray(e) {
		site.fresh |= bit
	}
	site.operands = append(site.operands, dst)
}

// makesArray reports whether e can give an array, and if so only a new one.
func (f *functionCompiler) makesArray(e syntax.Expr) bool {
	switch e := unparen(e).(type) {
	case *syntax.BinaryExpr:
		return e.Op == syntax.STAR || e.Op == syntax.SLASH || e.Op == syntax.PLUS || e.Op == syntax.MINUS
	case *syntax.CallExpr:
		l, ok := f.literal(e.Fn)
		return ok && l.kind == KindModule && slices.Contains(arrayMakers, l.text)
	}
	return false
}

func (f *functionCompiler) closure(fn *resolve.Function, dst int32) {
	defer f.release(f.free)
	index, first := f.function(fn), f.free
	if f.program.protos[index].defaults > 0 {
		for _, param := range fn.Params {
			switch param := param.(type) {
			case *syntax.BinaryExpr:
				f.expression(param.Y, f.temps(1))
			case *syntax.Ident:
				f.move(f.temps(1), f.constant(literal{kind: KindAbsent}))
			}
		}
	}
	f.emitAt(fn.Pos, opClosure, dst, first, index)
}
