package vm

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

func (p *printer) convert(c conversion, v Value) {
	asPython, number := p.m.rules.FormatsAsPython(), v.isScalar()
	if asPython {
		number = number && c.verb != 's' && c.verb != 'r' && (c.verb != 'c' || !c.percent)
		c.asPython(number)
	}
	if c.verb == 0 && c.precision >= 0 && (v.isFloat() || v.is(KindComplex)) {
		if c.verb = 'g'; asPython && v.isFloat() {
			c.verb = verbPlainFloat
		}
	}
	padsDigits := asPython && c.precision > 0 && radixOf(c.verb) != 0
	if c.width == 0 && c.sign == 0 && !c.grouped && (c.precision < 0 || number && !padsDigits && v.isNumber() && p.m.rules.HasShortCuts()) {
		p.convertBare(c, v)
		return
	}
	// The bare text is written in place, and moved aside to make room for the padding.
	start := len(p.buf)
	p.convertBare(c, v)
	p.m.charge(p.m.price(fuelObject, fuelVisit) + int64(len(p.buf)-start))
	var room [64]byte
	sign, text := []byte{c.sign}[:0], appendBulk(p.m, room[:0], p.buf[start:]...)
	p.buf = p.buf[:start]
	if number {
		if text[0] == '-' || text[0] == '+' {
			sign, text = text[:1], text[1:]
		} else if c.sign != 0 {
			sign = sign[:1]
		}
	} else if c.precision >= 0 {
		text = text[:len(firstRunes(ownedText(text), c.precision))]
	}
	if padsDigits {
		text = withZeros(text, c.precision-len(text))
	}
	if c.grouped {
		if asPython && c.align == '=' && number && isDigit(text[0]) {
			// Of each four places before the point, one is for a comma.
			digits := leadingDigits(text)
			places := c.width - len(sign) - len(text) + digits
			text = withZeros(text, places-(places-1)/4-digits)
		}
		text = withCommas(c, v, text)
	}
	if c.align == 0 && (c.verb != 'r' || asPython) && !number {
		c.align = '<'
	}
	padding := max(0, c.width-len(sign)-utf8.RuneCount(text))
	before := padding
	switch c.align {
	case '<':
		before = 0
	case '^':
		before = padding / 2
	case '=':
		p.putBytes(sign)
		sign = nil
	}
	p.pad(c.fill, before)
	p.putBytes(sign)
	p.putBytes(text)
	p.pad(c.fill, padding-before)
}

// pad writes n of a character, or n spaces.
func (p *printer) pad(fill string, n int) {
	if fill == "" {
		fill = " "
	}
	p.pay(n * len(fill))
	p.buf = Grow(p.m, p.buf, n*len(fill))
	for range n {
		p.buf = append(p.buf, fill...)
	}
}

// withCommas parts the thousands of the digits that a number's text starts with.
func withCommas(c conversion, v Value, text []byte) []byte {
	if !v.isNumber() || strings.IndexByte("boxXcsr", c.verb) >= 0 {
		raise(CodeValue, "a comma in a format needs a number, shown in decimal")
	}
	for at := leadingDigits(text) - 3; at > 0; at -= 3 {
		text = slices.Insert(text, at, ',')
	}
	return text
}

func leadingDigits(text []byte) (digits int) {
	for digits < len(text) && isDigit(text[digits]) {
		digits++
	}
	return digits
}

func withZeros(text []byte, n int) []byte {
	return append(bytes.Repeat([]byte("0"), max(n, 0)), text...)
}

// verbPlainFloat stands for a precision without a verb. That is as g, but a number without an exponent keeps a digit after its point.
const verbPlainFloat = '.'

func (p *printer) plainFloat(f float64, precision int) {
	precision = max(precision, 1)
	mantissa, exponent, finite := bytes.Cut(p.m.formatFloat(nil, f, 'e', precision-1), []byte("e"))
	if power, _ := strconv.Atoi(string(exponent)); finite && power >= precision-1 {
		if precision > 1 {
			mantissa = bytes.TrimSuffix(bytes.TrimRight(mantissa, "0"), []byte("."))
		}
		p.putBytes(slices.Concat(mantissa, []byte("e"), exponent))
		return
	}
	text := p.m.formatFloat(nil, f, 'g', precision)
	if p.putBytes(text); finite && !bytes.ContainsAny(text, ".e") {
		p.put(".0")
	}
}

func firstRunes(s string, n int) string {
	for i := range s {
		if n--; n < 0 {
			return s[:i]
		}
	}
	return s
}

// convertBare applies the verb and precision, but no sign or padding.
func (p *printer) convertBare(c conversion, v Value) {
	var room [40]byte
	switch verb := c.verb; {
	case verb == 0 || verb == 's':
		p.str(v)
	case verb == 'r':
		p.repr(v)
	case verb == 'c' && v.Kind() == KindString && v.Len() <= utf8.UTFMax && utf8.RuneCountInString(v.text()) == 1:
		p.put(v.text())
	case verb == 'c' && v.isInt():
		p.put(string(runeOf(v.int())))
	case v.is(KindComplex) && strings.IndexByte("eEfgG", verb) >= 0:
		if c.precision < 0 {
			c.precision = 6
		}
		p.complex(v.scalar(), verb, c.precision)
	case verb == 'c' || !v.isNumber():
		raise(CodeType, "format %c cannot show %s", verb, v)
	case verb == verbPlainFloat:
		p.plainFloat(v.float(), c.precision)
	case verb == '%':
		c.verb = 'f'
		p.convertBare(c, Float(float64(100*v.number())))
		p.put("%")
	case radixOf(verb) != 0:
		i := v.int()
		if v.isFloat() {
			i = truncate(math.Trunc(v.float()))
		}
		p.m.charge(p.m.price(2*fuelObject, 2*fuelVisit))
		digits := strconv.AppendInt(room[:0], i, radixOf(verb))
		for i := 0; verb == 'X' && i < len(digits); i++ {
			digits[i] = withCase(digits[i], true)
		}
		p.putBytes(digits)
	default:
		if c.precision < 0 && lowerByte(verb) != 'g' {
			c.precision = 6
		}
		if verb == 'F' {
			verb = 'f'
		}
		f, _ := v.AsFloat()
		p.putBytes(p.m.formatFloat(room[:0], f, verb, c.precision))
	}
}

// radixOf returns the base in which a verb writes an int, or 0.
func radixOf(verb byte) int {
	switch verb {
	case 'd', 'i':
		return 10
	case 'b':
		return 2
	case 'o':
		return 8
	case 'x', 'X':
		return 16
	}
	return 0
}

// cutAt is strings.Cut for a short text, where a loop is quicker than a search.
func cutAt(s string, b byte) (before, after string, found bool) {
	for i := range len(s) {
		if s[i] == b {
			return s[:i], s[i+1:], true
		}
	}
	return s, "", false
}

// percent is format % operand.
func (m *Machine) percent(format string, operand Value) Value {
	if operand.is(KindTuple) {
		return m.interpolate(format, operand, operand.seq().elems)
	}
	return m.interpolate(format, operand, []Value{operand})
}

// interpolate fills a format with the arguments, or with the entries of an operand that is a dict.
func (m *Machine) interpolate(format string, operand Value, args []Value) Value {
	if short := m.interpolateShort(format, args); !short.IsAbsent() {
		return short
	}
	p := m.newPrinter()
	for {
		plain, rest, found := cutAt(format, '%')
		if p.put(plain); !found {
			break
		}
		if format, found = strings.CutPrefix(rest, "%"); found {
			p.put("%")
			continue
		}
		var arg Value
		if keyed, ok := strings.CutPrefix(rest, "("); ok {
			key, after, closed := strings.Cut(keyed, ")")
			if !closed || operand.Kind() != KindDict {
				raise(CodeValue, "a format with %%(key) needs the closing bracket, and a dict")
			}
			arg, rest = m.index(operand, String(key)), after
		} else if len(args) == 0 {
			raise(CodeValue, "not enough arguments for format string")
		} else {
			arg, args = args[0], args[1:]
		}
		c, length := conversion{precision: -1}, 1
		if rest != "" && (rest[0] == 's' || rest[0] == 'd' || rest[0] == 'r') {
			c.verb = rest[0]
		} else if c, length = m.percentSpec(rest); c.align == 0 {
			c.align = '>'
		}
		if length == 1 && c.verb == 'd' && arg.isInt() && m.rules.HasShortCuts() {
			p.int(arg.int())
		} else {
			p.convert(c, arg)
		}
		format = rest[length:]
	}
	if len(args) > 0 && operand.Kind() != KindDict {
		raise(CodeValue, "too many arguments for format string")
	}
	return p.result()
}

// interpolateShort fills a short format that has only %d and %s, of ints and short strings. For any other it returns the absent Value.
func (m *Machine) interpolateShort(format string, args []Value) Value {
	if len(format) > shortString || !m.rules.HasShortCuts() {
		return Value{}
	}
	var room [shortString]byte
	text, fuel := room[:0], fuelVisit*int64(len(args))
	for i := 0; i < len(format); i++ {
		if format[i] != '%' {
			text = append(text, format[i])
			continue
		}
		switch i++; {
		case i == len(format) || len(args) == 0:
			return Value{}
		case (format[i] == 'd' || format[i] == 's') && args[0].isInt():
			text = strconv.AppendInt(text, args[0].int(), 10)
		case format[i] == 's' && args[0].isShortString():
			text = append(text, args[0].shortText()...)
		default:
			return Value{}
		}
		args = args[1:]
	}
	if len(args) > 0 {
		return Value{}
	}
	m.charge(fuel + int64(len(text)))
	return copyText(m, KindString, ownedText(text))
}

func stringFormat(m *Machine, c *Call) Value {
	p, format := m.newPrinter(), c.text()
	fields := fieldPicker{call: c}
	m.charge(int64(len(format)))
	for {
		i := 0
		for i < len(format) && format[i] != '{' && format[i] != '}' {
			i++
		}
		if i == len(format) {
			p.put(format)
			return p.result()
		}
		m.charge(m.price(2*fuelObject, fuelVisit))
		if i+1 < len(format) && format[i+1] == format[i] {
			p.put(format[:i+1])
			format = format[i+2:]
			continue
		}
		field, rest, closed := cutAt(format[i+1:], '}')
		if format[i] == '}' || !closed {
			c.reject(CodeValue, "unmatched %q; write it twice to show it", format[i])
		}
		p.put(format[:i])
		field, spec, _ := cutAt(field, ':')
		name, converter, converted := cutAt(field, '!')
		arg, conv := fields.pick(name), conversion{precision: -1}
		if spec != "" {
			conv = m.formatSpec(spec)
		}
		if converted {
			if converter != "r" && converter != "s" {
				c.reject(CodeValue, "unknown conversion %s; use !r or !s", String(converter))
			}
			if conv.verb != 0 && conv.verb != 's' && m.rules.FormatsAsPython() {
				c.reject(CodeValue, "!%s makes text, which format %c cannot show", converter, conv.verb)
			}
			conv.verb = converter[0]
		}
		p.convert(conv, arg)
		format = rest
	}
}

// fieldPicker finds the argument that each field of a format string means.
type fieldPicker struct {
	call     *Call
	next     int // for {}
	numbered bool
}

func (f *fieldPicker) pick(name string) Value {
	c, index := f.call, f.next
	switch {
	case name == "":
		f.next++
	case strings.Trim(name, "0123456789") == "":
		index, _ = strconv.Atoi(name) // saturates
		f.numbered = true
	default:
		i := c.Machine.findName(c.kwNames, name)
		if i < 0 {
			c.reject(CodeKey, "no keyword argument %s", String(name))
		}
		return c.kwValues[i]
	}
	if f.numbered && f.next > 0 {
		c.reject(CodeValue, "cannot mix {} with numbered fields")
	}
	if index >= len(c.args) {
		c.reject(CodeIndex, "the format needs argument %d, but there are %d", index, len(c.args))
	}
	return c.args[index]
}
