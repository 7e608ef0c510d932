package vm

import (
	"slices"

	"go.starlark.net/syntax"
)

// A loop such as "for key, value in d.items()" would make a tuple for each round, only to take it apart.
// It is compiled to go through one flat list of the same values, several at a time. Like the list
// of tuples, that is made before the first round, so the loop may change what it came from.

// flatPrefix begins the names of the builtins that make such lists.
const flatPrefix = "_flat_"

func defineFlatLoops() {
	// An error names the function that the program called.
	defineAs(flatPrefix+"zip", definition{"zip", "*", flatZip})
	defineAs(flatPrefix+"enumerate", definition{"enumerate", "iterable, start?", flatEnumerate})
	defineFunctions([]definition{{flatPrefix + "items", "x", flatItems}, {flatPrefix + "pairs", "iterable", flatPairs}})
}

func flatZip(m *Machine, c *Call) Value {
	columns := c.Rest()
	var cursors [maxOperands]cursor
	if len(columns) > len(cursors) {
		c.reject(CodeArgument, "bad bytecode: too many arguments")
	}
	v := m.newFlatList(startColumns(columns, cursors[:]), len(columns))
	for i, column := range columns {
		m.fillColumn(v, i, len(columns), column)
	}
	return v
}

func flatEnumerate(m *Machine, c *Call) Value {
	start, rows := c.intOr(1, 0), iterableLen(c.Arg(0))
	v := m.newFlatList(rows, 2)
	if rows > 0 {
		intOp(opAdd, start, int64(rows-1)) // which fails if any of them would overflow
	}
	for i := range rows {
		v.seq().elems[2*i] = Int(start + int64(i))
	}
	m.fillColumn(v, 1, 2, c.Arg(0))
	return v
}

// flatItems returns None for anything but a dict.
func flatItems(m *Machine, c *Call) Value {
	d := c.Arg(0)
	if !d.is(KindDict) {
		return None
	}
	v, i := m.newFlatList(d.Len(), 2), 0
	elems := v.seq().elems
	for key, value := range d.Items {
		elems[i], elems[i+1] = key, value
		i += 2
	}
	return v
}

func flatPairs(m *Machine, c *Call) Value {
	v, i := m.newFlatList(iterableLen(c.Arg(0)), 2), 0
	for e := range m.each(c.Arg(0)) {
		m.unpack(e, v.seq().elems[i:i+2])
		i += 2
	}
	return v
}

func (m *Machine) newFlatList(rows, columns int) Value {
	return m.newSequence(KindList, int(product(rows, int64(columns))))
}

// fillColumn sets one in every so many elements of a flat list, from an iterable that has enough.
func (m *Machine) fillColumn(flat Value, first, columns int, from Value) {
	to := flat.seq().elems
	if elems, ok := from.AsSlice(); ok {
		for i, e := range elems[:len(to)/columns] {
			to[first+i*columns] = e
		}
		return
	}
	for i, at := first, startCursor(from); i < len(to); i += columns {
		m.charge(fuelVisit)
		to[i], _ = m.next(from, &at)
	}
}

// flatRows compiles an iterable as a flat list into the first of the last two registers, if its rows are known to have that many columns.
func (f *functionCompiler) flatRows(iterable syntax.Expr, columns int, pos syntax.Position, dst int32) (compiled bool) {
	call, ok := unparen(iterable).(*syntax.CallExpr)
	if !ok || !f.program.rules.FlattensLoops() || columns < 2 || columns >= maxOperands || slices.ContainsFunc(call.Args, isNamedOrStarred) {
		return false
	}
	defer f.release(f.free)
	callee, known := f.literal(call.Fn)
	dot, isMethod := call.Fn.(*syntax.DotExpr)
	switch n := len(call.Args); {
	case callee == literal{kind: KindModule, text: "zip"} && n == columns,
		callee == literal{kind: KindModule, text: "enumerate"} && columns == 2 && (n == 1 || n == 2):
		var operands []int32
		for _, arg := range call.Args {
			register := f.temps(1)
			operand, inPlace := f.inPlace(arg)
			if !inPlace {
				f.expression(arg, register)
				operand = register
			}
			operands = append(operands, operand)
		}
		f.callFlat(call.Lparen, callee.text, dst, dst+1, operands...)
	case !known && isMethod && dot.Name.Name == "items" && columns == 2 && n == 0:
		f.expression(dot.X, dst+1)
		f.callFlat(call.Lparen, "items", dst, dst, dst+1)
		done := f.jump(opJumpIf, dst, 0)
		// The dict is empty, or this is something else, such as a struct with a function in that field.
		f.emitCall(call.Lparen, opCallMethod, dst+1, dst+1, callSite{target: f.name("items"), operands: []int32{dst + 1}})
		f.callFlat(pos, "pairs", dst, dst, dst+1)
		f.land(done)
	default:
		return false
	}
	return true
}

func (f *functionCompiler) callFlat(pos syntax.Position, name string, dst, base int32, args ...int32) {
	callee := f.constant(literal{kind: KindModule, text: flatPrefix + name})
	f.emitCall(pos, opCallConst, dst, base, callSite{target: int(^callee), positional: len(args), operands: append([]int32{callee}, args...)})
}

// flatLoop goes through what flatRows has left in the iterator.
func (f *functionCompiler) flatLoop(pos syntax.Position, targets []syntax.Expr, iterator int32, body func()) {
	f.emitAt(pos, opIterate, iterator, iterator, 0)
	var spare int32 = -1
	registerOf := func(target syntax.Expr) int32 {
		if local, direct := localOf(target); direct {
			return local
		}
		if spare < 0 {
			spare = f.temps(1)
		}
		return spare
	}
	first := registerOf(targets[0])
	f.repeat(func() {
		f.assign(targets[0], pos, first)
		for _, target := range targets[1:] {
			element := registerOf(target)
			f.pos = pos
			f.land(f.jump(opNext, iterator, element))
			f.assign(target, pos, element)
		}
		body()
	}, func() jumps {
		f.pos = pos
		return f.jump(opNext, iterator, first)
	})
}
