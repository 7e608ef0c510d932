package vm

// A word is an int read as unsigned, with arithmetic that wraps around.

const (
	golden  = 0x9e3779b97f4a7c15
	fuelMix = 3
	// mixSlice is the most rounds that one operation runs on an int.
	mixSlice = 1 << 15
)

// mix is one step of SplitMix64: its increment, then its finalizer.
func mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// isLongMix reports whether a call of mix must be cut into several operations.
func isLongMix(c *Call) bool {
	return c.Arg(1).isInt() && c.Arg(1).int() > mixSlice && c.Arg(0).isInt()
}

// discountedMix makes a plain call of mix on an int, and charges no more than its rounds. Semantics 1 had
// instructions for that. If no rounds are given, it charges for one even when it leaves the call to the general path.
func (m *Machine) discountedMix(in *instruction, p *proto, regs []Value) (called bool) {
	site := &p.program.sites[in.c]
	if site.builtin == nil || site.builtin.name != "mix" || site.positional < 1 || site.positional > 2 {
		return false
	}
	x, rounds := read(regs, p.constants, site.operands[1]), Int(1)
	if site.positional == 2 {
		rounds = read(regs, p.constants, site.operands[2])
	}
	called = x.isInt() && rounds.isInt() && rounds.n <= mixSlice
	if called || site.positional == 1 {
		m.fuel += rounds.int() * fuelMix
	}
	if called {
		regs[in.a] = Int(int64(mixRounds(x.n, int(rounds.n))))
	}
	return called
}

func mixRounds(w uint64, rounds int) uint64 {
	for range rounds {
		w = mix(w)
	}
	return w
}

// wordOps are the functions of the word module that apply an operator.
var wordOps = []struct {
	name, params string
	op           opcode
}{
	{"add", "x, y, *", opAdd}, {"sub", "x, y", opSub}, {"mul", "x, y, *", opMul}, {"div", "x, y", opFloorDiv},
	{"mod", "x, y", opMod}, {"shl", "x, bits", opShl}, {"shr", "x, bits", opShr},
}

// pacedRounds of mix run between two calls of Pace.
const pacedRounds = 1 << 12

func builtinMix(m *Machine, c *Call) Value {
	x, rounds := c.Arg(0), int(c.intOr(1, 1))
	if rounds < 0 {
		c.reject(CodeValue, "rounds must not be negative")
	}
	if x.isInt() {
		m.chargeEach(rounds, fuelMix)
		w := x.n
		for ; rounds > 0; rounds -= pacedRounds {
			w = mixRounds(w, min(rounds, pacedRounds))
			m.Pace(int64(min(rounds, pacedRounds)) * fuelMix)
		}
		return Int(int64(w))
	}
	if x.Kind() != KindWords {
		panic(c.BadArg(0, "an int or an array of words"))
	}
	m.chargeEach(rounds, fuelMix+int64(x.Len())) // independent words overlap in the processor
	v := m.newArray(KindWords, x.Len())
	from, to := x.array(), v.array()
	if rounds == 0 {
		copy(to, from)
	}
	for range rounds {
		for i, w := range from {
			to[i] = mix(w)
		}
		from = to
		m.Pace(fuelMix + int64(len(to)))
	}
	return v
}

// wordOp applies any binary operator but opDiv.
func wordOp(op opcode, x, y uint64) uint64 {
	switch op {
	case opAnd, opOr, opXor:
		return bitwise(op, x, y)
	case opFloorDiv, opMod:
		if y == 0 {
			panic(errZeroDivision())
		}
		if op == opMod {
			return x % y
		}
		return x / y
	}
	return wrappingOp(op, x, y)
}

// wrappingOp applies an operator that cannot fail on words, though it can on ints.
func wrappingOp(op opcode, x, y uint64) uint64 {
	switch op {
	case opAdd:
		return x + y
	case opSub:
		return x - y
	case opMul:
		return x * y
	case opShl:
		return x << y
	}
	return x >> y
}

func sumWords(words []uint64) (total uint64) {
	for _, w := range words {
		total += w
	}
	return total
}

func wordFunctions() []definition {
	// fold applies op from left to right over all the arguments.
	fold := func(op opcode) func(*Machine, *Call) Value {
		return func(m *Machine, c *Call) Value {
			m.charge(int64(len(c.args)))
			w := c.word(0)
			for i := 1; i < len(c.args); i++ {
				w = wordOp(op, w, c.word(i))
			}
			return Int(int64(w))
		}
	}
	var definitions []definition
	for _, w := range wordOps {
		definitions = append(definitions, definition{w.name, w.params, fold(w.op)})
	}
	return append(definitions, []definition{
		{"less", "x, y", func(_ *Machine, c *Call) Value { return Bool(c.word(0) < c.word(1)) }},
		{"hex", "x", func(m *Machine, c *Call) Value { return copyText(m, KindString, hexWord(c.word(0))) }},
		{"to_float", "x", func(_ *Machine, c *Call) Value { return Float(unsignedToFloat(c.word(0))) }},
		{"counter", "n, start?, step?", func(m *Machine, c *Call) Value {
			v, next, step := counterArgs(m, c)
			elems := v.array()
			for i := range elems {
				elems[i] = next
				next += step
			}
			return v
		}},
		{"stream", "n, start?, step?", func(m *Machine, c *Call) Value { // a counter-based generator
			v, next, step := counterArgs(m, c)
			elems := v.array()
			m.charge(int64(len(elems)))
			for i := range elems {
				elems[i] = mix(next)
				next += step
			}
			return v
		}},
	}...)
}

func counterArgs(m *Machine, c *Call) (blank Value, start, step uint64) {
	numbers := [...]int64{0, 0, 1}
	for i, v := range c.args {
		if v.isInt() {
			numbers[i] = v.int()
		} else if !v.IsAbsent() {
			panic(c.BadArg(i, "an int"))
		}
	}
	return m.sizedArray(KindWords, numbers[0]), uint64(numbers[1]), uint64(numbers[2])
}
