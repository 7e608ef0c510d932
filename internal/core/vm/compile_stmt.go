package vm

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// functionCompiler generates the code of one function. Temporary registers
// follow the locals, and are allocated like a stack.
type functionCompiler struct {
	*compiler
	proto *proto
	pos   syntax.Position // given to the instructions emitted next
	free  int32           // the first unused register
	loop  *loop

	// Reading a local that is certainly assigned needs no check.
	assigned []bool
	trail    []int // the order in which assigned was set, for undoing
}

// jumps lists instructions whose target is not yet known.
type jumps []int

type loop struct{ breaks, continues jumps }

func (f *functionCompiler) emit(op opcode, a, b, c int32) {
	f.proto.code = append(f.proto.code, instruction{op, a, b, c})
	f.proto.places = append(f.proto.places, place{f.pos.Line, f.pos.Col})
}

func (f *functionCompiler) emitAt(pos syntax.Position, op opcode, a, b, c int32) {
	f.pos = pos
	f.emit(op, a, b, c)
}

func (f *functionCompiler) here() int32 { return int32(len(f.proto.code)) }

func (f *functionCompiler) jump(op opcode, b, c int32) jumps {
	f.emit(op, 0, b, c)
	return jumps{len(f.proto.code) - 1}
}

func (f *functionCompiler) aim(list jumps, target int32) {
	for _, pc := range list {
		f.proto.code[pc].a = target
	}
}

func (f *functionCompiler) land(list jumps) { f.aim(list, f.here()) }

// temps reserves n registers and returns the first.
func (f *functionCompiler) temps(n int) int32 {
	first := f.free
	f.free += int32(n)
	f.proto.registers = max(f.proto.registers, int(f.free))
	if f.free > maxRegisters {
		f.errorf(f.pos, "function %s needs more than %d variables; split it", f.proto.name, maxRegisters)
	}
	return first
}

func (f *functionCompiler) release(first int32) { f.free = first }

func (f *functionCompiler) none() int32 { return f.constant(literal{kind: KindNone}) }

func (f *functionCompiler) markAssigned(local int) {
	if !f.assigned[local] {
		f.assigned[local] = true
		f.trail = append(f.trail, local)
	}
}

// maybe compiles code that might not run, and returns the locals it assigned.
func (f *functionCompiler) maybe(compile func()) []int {
	mark := len(f.trail)
	compile()
	locals := slices.Clone(f.trail[mark:])
	for _, local := range locals {
		f.assigned[local] = false
	}
	f.trail = f.trail[:mark]
	return locals
}

func (f *functionCompiler) statements(list []syntax.Stmt) {
	for _, s := range list {
		mark := f.free
		f.statement(s)
		f.release(mark)
	}
}

func (f *functionCompiler) statement(s syntax.Stmt) {
	switch s := s.(type) {
	case *syntax.ExprStmt:
		if _, docstring := s.X.(*syntax.Literal); !docstring {
			f.operand(s.X)
		}
	case *syntax.BranchStmt:
		f.pos = s.TokenPos
		switch s.Token {
		case syntax.BREAK:
			f.loop.breaks = append(f.loop.breaks, f.jump(opJump, 0, 0)...)
		case syntax.CONTINUE:
			f.loop.continues = append(f.loop.continues, f.jump(opJump, 0, 0)...)
		}
	case *syntax.IfStmt:
		f.ifStatement(s)
	case *syntax.AssignStmt:
		if s.Op == syntax.EQ {
			f.assignment(s)
		} else {
			f.augmentedAssignment(s)
		}
	case *syntax.DefStmt:
		f.store(s.Name, s.Def, func(dst int32) { f.closure(s.Function.(*resolve.Function), dst) })
	case *syntax.ForStmt:
		f.forLoop(s.For, s.Vars, s.X, func() { f.statements(s.Body) })
	case *syntax.WhileStmt:
		f.pos = s.While
		f.repeat(func() { f.statements(s.Body) }, func() jumps { return f.branch(s.Cond, true) })
	case *syntax.ReturnStmt:
		result := f.none()
		if s.Result != nil {
			result = f.operand(s.Result)
		}
		f.emitAt(s.Return, opReturn, 0, result, 0)
	}
}

func (f *functionCompiler) ifStatement(s *syntax.IfStmt) {
	f.pos = s.If
	otherwise := f.branch(s.Cond, false)
	inTrue := f.maybe(func() { f.statements(s.True) })
	if len(s.False) == 0 {
		f.land(otherwise)
		return
	}
	done := f.jump(opJump, 0, 0)
	f.land(otherwise)
	var inBoth []int
	f.maybe(func() {
		f.statements(s.False)
		inBoth = slices.DeleteFunc(inTrue, func(local int) bool { return !f.assigned[local] })
	})
	f.land(done)
	for _, local := range inBoth {
		f.markAssigned(local)
	}
}

// repeat lays out a loop with its test at the bottom, which saves a jump in
// every round. The test returns the jumps that go round again.
func (f *functionCompiler) repeat(body func(), test func() jumps) {
	outer := f.loop
	f.loop = &loop{continues: f.jump(opJump, 0, 0)}
	start := f.here()
	f.maybe(body)
	f.land(f.loop.continues)
	f.aim(test(), start)
	f.land(f.loop.breaks)
	f.loop = outer
}

func (f *functionCompiler) forLoop(pos syntax.Position, vars, iterable syntax.Expr, body func()) {
	iterator := f.temps(2)
	defer f.release(iterator)
	if targets, _ := elementsOf(vars); f.flatRows(iterable, len(targets), pos, iterator) {
		f.flatLoop(pos, targets, iterator, body)
		return
	}
	f.expression(iterable, iterator)
	f.emitAt(pos, opIterate, iterator, iterator, 0)
	element, direct := localOf(vars)
	if !direct {
		element = f.temps(1)
	}
	f.repeat(func() {
		f.assign(vars, pos, element)
		body()
	}, func() jumps {
		f.pos = pos
		return f.jump(opNext, iterator, element)
	})
}

func unparen(e syntax.Expr) syntax.Expr {
	for {
		paren, ok := e.(*syntax.ParenExpr)
		if !ok {
			return e
		}
		e = paren.X
	}
}

// localOf returns the register of a variable that lives directly in one.
func localOf(e syntax.Expr) (int32, bool) {
	if id, ok := unparen(e).(*syntax.Ident); ok {
		if binding := id.Binding.(*resolve.Binding); binding.Scope == resolve.Local {
			return int32(binding.Index), true
		}
	}
	return 0, false
}

func elementsOf(e syntax.Expr) ([]syntax.Expr, bool) {
	switch e := unparen(e).(type) {
	case *syntax.TupleExpr:
		return e.List, true
	case *syntax.ListExpr:
		return e.List, true
	}
	return nil, false
}

// store assigns what compute leaves in a register.
func (f *functionCompiler) store(target syntax.Expr, pos syntax.Position, compute func(dst int32)) {
	dst, direct := localOf(target)
	if !direct {
		dst = f.temps(1)
	}
	compute(dst)
	f.assign(target, pos, dst)
}

func (f *functionCompiler) assignment(s *syntax.AssignStmt) {
	targets, several := elementsOf(s.LHS)
	if values, ok := elementsOf(s.RHS); several && ok && len(values) == len(targets) {
		f.assignEach(targets, s.OpPos, f.inRegisters(values)) // a, b = b, a needs no tuple
		for i, target := range targets {
			f.noteConstant(s, target, values[i])
		}
		return
	}
	f.store(s.LHS, s.OpPos, func(dst int32) { f.expression(s.RHS, dst) })
	f.noteConstant(s, s.LHS, s.RHS)
}

func (f *functionCompiler) assignEach(targets []syntax.Expr, pos syntax.Position, first int32) {
	for i, target := range targets {
		f.assign(target, pos, first+int32(i))
	}
}

func (f *functionCompiler) assign(target syntax.Expr, pos syntax.Position, value int32) {
	defer f.release(f.free)
	switch target := unparen(target).(type) {
	case *syntax.Ident:
		f.pos = target.NamePos
		switch binding := target.Binding.(*resolve.Binding); binding.Scope {
		case resolve.Local:
			f.move(int32(binding.Index), value)
			f.markAssigned(binding.Index)
		case resolve.Cell:
			f.emit(opSetCell, int32(binding.Index), value, 0)
		default:
			f.emit(opSetGlobal, int32(binding.Index), value, 0)
		}
	case *syntax.IndexExpr:
		f.emitAt(target.Lbrack, opSetIndex, f.operand(target.X), f.operand(target.Y), value)
	case *syntax.DotExpr:
		f.errorf(target.Dot, "cannot assign to .%s: structs are immutable, so use a dict", target.Name.Name)
	default:
		targets, _ := elementsOf(target)
		first := f.temps(len(targets))
		f.emitAt(pos, opUnpack, first, value, int32(len(targets)))
		f.assignEach(targets, pos, first)
	}
}

var augmentedOps = map[syntax.Token]opcode{
	syntax.PLUS_EQ: opAddInPlace, syntax.MINUS_EQ: opSub, syntax.STAR_EQ: opMul, syntax.SLASH_EQ: opDiv,
	syntax.SLASHSLASH_EQ: opFloorDiv, syntax.PERCENT_EQ: opMod, syntax.AMP_EQ: opAnd, syntax.PIPE_EQ: opOrInPlace,
	syntax.CIRCUMFLEX_EQ: opXor, syntax.LTLT_EQ: opShl, syntax.GTGT_EQ: opShr,
}

func (f *functionCompiler) augmentedAssignment(s *syntax.AssignStmt) {
	op := f.operatorAt(s.OpPos, augmentedOps[s.Op])
	target, indexed := unparen(s.LHS).(*syntax.IndexExpr)
	if !indexed {
		f.store(s.LHS, s.OpPos, func(dst int32) { f.emitAt(s.OpPos, op, dst, f.operand(s.LHS), f.operand(s.RHS)) })
		return
	}
	container, key, value := f.operand(target.X), f.operand(target.Y), f.temps(1)
	f.emitAt(target.Lbrack, opIndex, value, container, key)
	f.emitAt(s.OpPos, op, value, value, f.operand(s.RHS))
	f.emitAt(target.Lbrack, opSetIndex, container, key, value)
}
