package vm

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/core/detmath"
	"github.com/reprise-grid/reprise/internal/core/linear"
)

func universalFunctions() []definition {
	return []definition{
		{"abs", "x", builtinAbs},
		{"all", "iterable", func(m *Machine, c *Call) Value { return Bool(!m.anyWithTruth(c.Arg(0), false)) }},
		{"any", "iterable", func(m *Machine, c *Call) Value { return Bool(m.anyWithTruth(c.Arg(0), true)) }},
		{"bool", "x?", func(_ *Machine, c *Call) Value { return Bool(c.Arg(0).Truth()) }},
		{"bytes", "x", builtinBytes},
		{"chr", "i", builtinChr},
		{"dict", "*, **", func(m *Machine, c *Call) Value {
			v := m.newDict(KindDict)
			m.updateFromCall(v.dict(), c)
			return v
		}},
		{"dir", "x", func(m *Machine, c *Call) Value { return m.stringList(m.attrNames(c.Arg(0))) }},
		{"enumerate", "iterable, start?", builtinEnumerate},
		{"fail", "*, **", builtinFail},
		{"float", "x?", builtinFloat},
		{"getattr", "x, name, default?", func(m *Machine, c *Call) Value {
			if c.Arg(2).IsAbsent() {
				return m.mustAttr(c.Arg(0), c.string(1))
			}
			return m.attr(c.Arg(0), c.string(1)).or(c.Arg(2))
		}},
		{"hasattr", "x, name", func(m *Machine, c *Call) Value { return Bool(!m.attr(c.Arg(0), c.string(1)).IsAbsent()) }},
		{"hash", "x", func(m *Machine, c *Call) Value { return Int(int64(m.hash(c.Arg(0), 0))) }},
		{"int", "x?, base?", builtinInt},
		{"len", "x", func(_ *Machine, c *Call) Value {
			n := c.Arg(0).Len()
			if n < 0 {
				panic(c.BadArg(0, "a string or a collection"))
			}
			return Int(int64(n))
		}},
		{"list", "iterable?", func(m *Machine, c *Call) Value { return m.collect(KindList, c.Arg(0).or(emptyRange)) }},
		{"max", "*, **", func(m *Machine, c *Call) Value { return m.extremeOfCall(c, 1) }},
		{"min", "*, **", func(m *Machine, c *Call) Value { return m.extremeOfCall(c, -1) }},
		{"ord", "s", builtinOrd},
		{"range", "start, stop?, step?", builtinRange},
		{"repr", "x", func(m *Machine, c *Call) Value {
			p := m.newPrinter()
			p.repr(c.Arg(0))
			return p.result()
		}},
		{"reversed", "iterable", func(m *Machine, c *Call) Value {
			v := m.collect(KindList, c.Arg(0))
			slices.Reverse(v.seq().elems)
			return v
		}},
		{"round", "x, digits?", builtinRound},
		{"set", "iterable?", func(m *Machine, c *Call) Value { return m.setOf(c.Arg(0).or(emptyRange)) }},
		{"sorted", "iterable, key?, reverse?", func(m *Machine, c *Call) Value {
			items := m.elements(c.Arg(0))
			return m.sortedBy(items, items, c.Arg(2).Truth())
		}},
		{"str", "x", func(m *Machine, c *Call) Value { return m.str(c.Arg(0)) }},
		{"struct", "**", builtinStruct},
		{"sum", "iterable, start?", builtinSum},
		{"tuple", "iterable?", func(m *Machine, c *Call) Value { return m.collect(KindTuple, c.Arg(0).or(emptyRange)) }},
		{"type", "x", func(_ *Machine, c *Call) Value { return String(c.Arg(0).Kind().String()) }},
		{"zip", "*", builtinZip},

		// For the prelude.
		{"_candidates", "*", func(m *Machine, c *Call) Value { return m.sequenceOf(KindList, m.candidates(c)...) }},
		{"_max_by", "items, keys", func(m *Machine, c *Call) Value {
			items, keys := itemsAndKeys(c)
			return m.extreme(items, keys, 1)
		}},
		{"_min_by", "items, keys", func(m *Machine, c *Call) Value {
			items, keys := itemsAndKeys(c)
			return m.extreme(items, keys, -1)
		}},
		{"_sorted_by", "items, keys, reverse", func(m *Machine, c *Call) Value {
			items, keys := itemsAndKeys(c)
			return m.sortedBy(items, keys, c.Arg(2).Truth())
		}},
	}
}

var emptyRange = rangeValue(span{0, 1, 0})

func (m *Machine) stringList(names []string) Value {
	v := m.newSequence(KindList, len(names))
	for i, name := range names {
		v.seq().elems[i] = copyText(m, KindString, name)
	}
	return v
}

func builtinAbs(m *Machine, c *Call) Value {
	x := c.Arg(0)
	switch x.Kind() {
	case KindInt:
		return Int(absInt(x.int()))
	case KindComplex:
		m.charge(fuelElementary)
		return Float(x.scalar().Abs())
	case KindMatrix:
		m.chargeEach(len(x.matrix().Data), fuelElementary)
		return m.mapMatrix(x.matrix(), false, func(z linear.Complex) linear.Complex { return linear.Real(z.Abs()) })
	case KindInts:
		return m.mapArray(x, 2, func(bits uint64) uint64 { return uint64(absInt(int64(bits))) })
	}
	return m.mapFloats(c, 2, math.Abs)
}

func absInt(i int64) int64 {
	if i < 0 {
		return intOp(opSub, 0, i)
	}
	return i
}

func (m *Machine) anyWithTruth(iterable Value, truth bool) bool {
	for e := range m.each(iterable) {
		if e.Truth() == truth {
			return true
		}
	}
	return false
}

func builtinBytes(m *Machine, c *Call) Value {
	x := c.Arg(0)
	if x.isText() {
		return copyText(m, KindBytes, x.text())
	}
	m.allocText(product(iterableLen(x), 1))
	b := make([]byte, 0, x.Len())
	for e := range m.each(x) {
		b = append(b, byteOf(e))
	}
	return textValue(KindBytes, string(b))
}

func builtinChr(m *Machine, c *Call) Value { return copyText(m, KindString, string(runeOf(c.int(0)))) }

func runeOf(i int64) rune {
	if i < 0 || i > utf8.MaxRune {
		raise(CodeValue, "%d is not a Unicode code point", i)
	}
	return rune(i)
}

func builtinOrd(_ *Machine, c *Call) Value {
	x := c.Arg(0)
	if x.Kind() == KindBytes && x.Len() == 1 {
		return Int(int64(x.text()[0]))
	}
	r, size := utf8.DecodeRuneInString(c.string(0))
	if size == 0 || size != x.Len() {
		c.reject(CodeValue, "%s is not one character", x)
	}
	return Int(int64(r))
}

func builtinEnumerate(m *Machine, c *Call) Value {
	start := c.intOr(1, 0)
	v := m.collect(KindList, c.Arg(0))
	for i, e := range v.seq().elems {
		v.seq().elems[i] = m.tupleOf(Int(intOp(opAdd, start, int64(i))), e)
	}
	return v
}

func builtinZip(m *Machine, c *Call) Value {
	columns := c.Rest()
	m.alloc(product(len(columns), 8))
	cursors := make([]cursor, len(columns))
	rows := startColumns(columns, cursors)
	v := m.newSequence(KindList, rows)
	for i := range rows {
		row := m.newSequence(KindTuple, len(columns))
		m.chargeEach(len(columns), fuelVisit)
		for j, column := range columns {
			row.seq().elems[j], _ = m.next(column, &cursors[j])
		}
		v.seq().elems[i] = sealed(row)
	}
	return v
}

// startColumns sets a cursor for each iterable, and returns the length of the shortest.
func startColumns(columns []Value, cursors []cursor) (rows int) {
	for i, column := range columns {
		if cursors[i] = startCursor(column); i == 0 || column.Len() < rows {
			rows = column.Len()
		}
	}
	return rows
}

// onlyKeyword returns the one keyword argument that a variadic function allows.
func (c *Call) onlyKeyword(name string) Value {
	for _, given := range c.kwNames {
		if given != name {
			c.reject(CodeArgument, "unexpected keyword argument %q", given)
		}
	}
	if len(c.kwValues) == 0 {
		return Value{}
	}
	return c.kwValues[0]
}

func builtinFail(m *Machine, c *Call) Value {
	p := m.newPrinter()
	for i, arg := range c.Rest() {
		if i > 0 {
			p.str(c.onlyKeyword("sep").or(String(" ")))
		}
		p.str(arg)
	}
	panic(Errorf(CodeFail, "%s", p.buf))
}

func builtinFloat(m *Machine, c *Call) Value {
	switch x := c.Arg(0).or(False); x.Kind() {
	case KindBool:
		return Float(float64(count(x == True)))
	case KindString:
		f, err := m.parseFloat(x.text())
		if err != nil {
			c.reject(CodeValue, "%s is not a number that a float can hold", x)
		}
		return Float(f)
	}
	return Float(c.float(0))
}

// maxNumberBytes bounds the text of a number, as parsing it is not linear.
const maxNumberBytes = 1000

func (m *Machine) parseFloat(s string) (float64, error) {
	if len(s) > maxNumberBytes {
		return 0, strconv.ErrRange
	}
	m.charge(fuelFloatText)
	if m.rules.ReadsSignedNaN() && (strings.EqualFold(s, "-nan") || strings.EqualFold(s, "+nan")) {
		s = s[1:]
	}
	f, err := strconv.ParseFloat(s, 64)
	// Long numbers, and those at the ends of the range, take a far slower path.
	if size := math.Abs(f); len(s) > 24 || size > 1e300 || size < 1e-300 && strings.ContainsAny(s, "123456789") {
		m.charge(300 * fuelFloatText)
	}
	return f, err
}

func builtinInt(m *Machine, c *Call) Value {
	x := c.Arg(0).or(Int(0))
	if x.Kind() == KindString {
		m.charge(m.price(fuelObject, fuelVisit) + 2*int64(x.Len()))
		if c.Arg(1).IsAbsent() {
			if i, err := strconv.Atoi(x.text()); err == nil {
				return Int(int64(i))
			}
		}
		return parseInt(c, x, c.intOr(1, 10))
	}
	switch {
	case !c.Arg(1).IsAbsent():
		panic(c.BadArg(0, "a string, when a base is given"))
	case x.isInt():
		return x
	case x.Kind() == KindBool:
		return Int(int64(count(x == True)))
	}
	return Int(truncate(c.float(0)))
}

// truncate refuses what Go would convert differently on different processors.
func truncate(f float64) int64 {
	if !fitsInt(f) {
		raise(CodeOverflow, "cannot convert float %s to a 64-bit int", Float(f))
	}
	return int64(f)
}

func parseInt(c *Call, x Value, base int64) Value {
	if base != 0 && (base < 2 || base > 36) {
		c.reject(CodeValue, "base must be 0, or from 2 to 36")
	}
	sign, digits := "+", x.text()
	if strings.HasPrefix(digits, "-") || strings.HasPrefix(digits, "+") {
		sign, digits = digits[:1], digits[1:]
	}
	if len(digits) > 2 && digits[0] == '0' {
		if i := strings.IndexByte("box", lowerByte(digits[1])); i >= 0 {
			if prefixed := [...]int64{2, 8, 16}[i]; base == 0 || base == prefixed {
				base, digits = prefixed, digits[2:]
			}
		}
	}
	if base == 0 {
		if base = 10; strings.HasPrefix(digits, "0") && strings.Trim(digits, "0") != "" {
			c.reject(CodeValue, "%s has a leading zero; write octal with 0o", x)
		}
	}
	i, err := strconv.ParseInt(sign+digits, int(base), 64)
	if errors.Is(err, strconv.ErrRange) {
		panic(errOverflow())
	} else if err != nil {
		c.reject(CodeValue, "invalid literal with base %d: %s", base, x)
	}
	return Int(i)
}

func builtinRound(m *Machine, c *Call) Value {
	x := c.Arg(0)
	if c.Arg(1).IsNone() {
		return toWhole(c, math.RoundToEven)
	}
	digits := c.int(1)
	if digits < 0 || digits > maxPrecision {
		c.reject(CodeValue, "digits must be from 0 to %d", maxPrecision)
	}
	if x.isInt() || math.Abs(c.float(0)) >= 1<<53 || x.n == detmath.NaNBits {
		return x
	}
	if m.rules.KeepsTinyDigits() {
		const telling = 400 // No further digit tells one float from another, and the text stays short enough to read.
		digits = min(digits, telling)
	}
	f, _ := m.parseFloat(string(m.formatFloat(nil, x.float(), 'f', int(digits)))) // always a valid number
	return Float(f)
}

// toWhole rounds the first argument to an int.
func toWhole(c *Call, round func(float64) float64) Value {
	if c.Arg(0).isInt() {
		return c.Arg(0)
	}
	return Int(truncate(round(c.float(0))))
}

func builtinRange(m *Machine, c *Call) Value {
	start, stop, step := int64(0), c.int(0), c.intOr(2, 1)
	if !c.Arg(1).IsAbsent() {
		start, stop = stop, c.int(1)
	}
	if step == 0 {
		c.reject(CodeValue, "step must not be zero")
	}
	return m.newRange(spanBetween(start, stop, step))
}

func builtinStruct(m *Machine, c *Call) Value {
	for _, name := range c.kwNames {
		m.charge(5*fuelObject + int64(len(name)))
	}
	shape := NewShape(c.kwNames...)
	v := m.newRecord(shape)
	for i, slot := range shape.slots {
		v.seq().elems[slot] = c.kwValues[i]
	}
	return sealed(v)
}

func builtinSum(m *Machine, c *Call) Value {
	if x := c.Arg(0); x.isArray() && c.Arg(1).IsAbsent() {
		return m.sumArray(x)
	}
	total := c.Arg(1).or(Int(0))
	for e := range m.each(c.Arg(0)) {
		if m.charge(fuelSlowPath); total.isFloat() && e.isFloat() {
			total = Float(total.float() + e.float())
		} else {
			total = m.binary(opAdd, total, e)
		}
	}
	return total
}

func itemsAndKeys(c *Call) (items, keys []Value) {
	items, keys = c.typed(0, KindList).seq().elems, c.typed(1, KindList).seq().elems
	if len(items) != len(keys) {
		c.reject(CodeValue, "needs one key for each item")
	}
	return items, keys
}

func (m *Machine) sortedBy(items, keys []Value, reverse bool) Value {
	v := m.newSequence(KindList, len(items))
	for i, position := range m.sortedOrder(keys, reverse) {
		v.seq().elems[i] = items[position]
	}
	return v
}

// candidates returns what min or max chooses from.
func (m *Machine) candidates(c *Call) []Value {
	if len(c.args) == 1 {
		return m.elements(c.args[0])
	}
	return c.args
}

func (m *Machine) extremeOfCall(c *Call, sign int) Value {
	c.onlyKeyword("key")
	items := m.candidates(c)
	return m.extreme(items, items, sign)
}

// extreme returns the first item whose key is greatest (sign 1) or least (-1).
func (m *Machine) extreme(items, keys []Value, sign int) Value {
	if len(items) == 0 {
		raise(CodeValue, "min and max need at least one item")
	}
	best := 0
	for i := 1; i < len(keys); i++ {
		if m.order(keys[i], keys[best], 0) == sign {
			best = i
		}
	}
	return items[best]
}
