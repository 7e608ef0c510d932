package vm

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxPrecision bounds both the width and the precision of a conversion.
const maxPrecision = 999

// conversion says how to write one value, for both % and format.
type conversion struct {
	fill      string // a space if empty
	align     byte   // '<', '>', '^', '=' for padding after the sign, or 0
	sign      string // for a number that is not negative
	width     int
	precision int // -1 if not given
	verb      byte
}

// Both patterns have the same groups: fill, alignment, sign, zero, width,
// precision and verb.
var (
	percentPattern = regexp.MustCompile(`^()(-?)([+ ]?)(0?)(\d{0,3})(?:\.(\d{1,3}))?([srdioxXeEfFgGc])`)
	formatPattern  = regexp.MustCompile(`^(?:(.?)([<>^]))?([+ ]?)(0?)(\d{0,3})(?:\.(\d{1,3}))?([sdboxXeEfFgGc]?)$`)
)

// parseConversion reads the conversion that s starts with, and its length.
func (m *Machine) parseConversion(pattern *regexp.Regexp, s string) (conversion, int) {
	m.charge(4 * fuelFloatText)
	const longest = 16
	s = s[:min(len(s), longest)]
	groups := pattern.FindStringSubmatch(s)
	if groups == nil {
		raise(CodeValue, "bad format %q; width and precision can have 3 digits", s)
	}
	firstByte := func(s string) byte { return (s + "\x00")[0] }
	c := conversion{fill: groups[1], align: firstByte(groups[2]), sign: groups[3], precision: -1, verb: firstByte(groups[7])}
	if c.align == '-' {
		c.align = '<'
	} else if groups[4] != "" && c.align == 0 {
		c.fill, c.align = "0", '='
	}
	c.width, _ = strconv.Atoi(groups[5]) // the pattern allows only digits, or nothing
	if groups[6] != "" {
		c.precision, _ = strconv.Atoi(groups[6])
	}
	return c, len(groups[0])
}

func (p *printer) convert(c conversion, v Value) {
	if c.verb == 0 && c.precision >= 0 && (v.isFloat() || v.is(KindComplex)) {
		c.verb = 'g'
	}
	if c.width == 0 && c.sign == "" && c.precision < 0 {
		p.convertBare(c, v)
		return
	}
	bare := printer{m: p.m}
	bare.convertBare(c, v)
	p.m.charge(fuelObject + int64(len(bare.buf)))
	sign, text := "", ownedText(bare.buf)
	if v.isScalar() {
		if sign = c.sign; text[0] == '-' || text[0] == '+' {
			sign, text = text[:1], text[1:]
		}
	} else if c.precision >= 0 {
		text = firstRunes(text, c.precision)
	}
	if c.align == 0 && c.verb != 'r' && !v.isScalar() {
		c.align = '<'
	}
	padding := max(0, c.width-len(sign)-utf8.RuneCountInString(text))
	before := padding
	switch c.align {
	case '<':
		before = 0
	case '^':
		before = padding / 2
	case '=':
		p.put(sign)
		sign = ""
	}
	if c.fill == "" {
		c.fill = " "
	}
	for _, piece := range []string{strings.Repeat(c.fill, before), sign, text, strings.Repeat(c.fill, padding-before)} {
		p.put(piece)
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
	case strings.IndexByte("dibxXo", verb) >= 0:
		i := v.int()
		if v.isFloat() {
			i = truncate(math.Trunc(v.float()))
		}
		p.m.charge(2 * fuelObject)
		digits := strconv.FormatInt(i, [...]int{10, 10, 2, 16, 16, 8}[strings.IndexByte("dibxXo", verb)])
		if verb == 'X' {
			digits = strings.ToUpper(digits)
		}
		p.put(digits)
	default:
		if c.precision < 0 && lowerByte(verb) != 'g' {
			c.precision = 6
		}
		if verb == 'F' {
			verb = 'f'
		}
		f, _ := v.AsFloat()
		p.put(string(p.m.formatFloat(nil, f, verb, c.precision)))
	}
}

// interpolate is format % operand.
func (m *Machine) interpolate(format string, operand Value) Value {
	p, args := printer{m: m}, []Value{operand}
	if operand.Kind() == KindTuple {
		args = operand.seq().elems
	}
	for {
		plain, rest, found := strings.Cut(format, "%")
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
		if rest != "" && strings.IndexByte("sdr", rest[0]) >= 0 {
			c.verb = rest[0]
		} else if c, length = m.parseConversion(percentPattern, rest); c.align == 0 {
			c.align = '>'
		}
		p.convert(c, arg)
		format = rest[length:]
	}
	if len(args) > 0 && operand.Kind() != KindDict {
		raise(CodeValue, "too many arguments for format string")
	}
	return p.result()
}

func stringFormat(m *Machine, c *Call) Value {
	p, format := printer{m: m}, c.text()
	fields := fieldPicker{call: c}
	m.charge(int64(len(format)))
	for {
		i := strings.IndexAny(format, "{}")
		if i < 0 {
			p.put(format)
			return p.result()
		}
		m.charge(2 * fuelObject)
		if i+1 < len(format) && format[i+1] == format[i] {
			p.put(format[:i+1])
			format = format[i+2:]
			continue
		}
		field, rest, closed := strings.Cut(format[i+1:], "}")
		if format[i] == '}' || !closed {
			c.reject(CodeValue, "unmatched %q; write it twice to show it", format[i])
		}
		p.put(format[:i])
		field, spec, _ := strings.Cut(field, ":")
		name, converter, converted := strings.Cut(field, "!")
		arg, conv := fields.pick(name), conversion{precision: -1}
		if spec != "" {
			conv, _ = m.parseConversion(formatPattern, spec)
		}
		if converted {
			if converter != "r" && converter != "s" {
				c.reject(CodeValue, "unknown conversion %s; use !r or !s", String(converter))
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
