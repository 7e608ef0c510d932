package vm

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

// printer builds text, paying for each piece before it is added.
type printer struct {
	m    *Machine
	buf  []byte
	path []Value // the containers being printed, to spot cycles
	// dialect is that of its JSON.
	dialect Dialect
	// cut, if set, is the length after which the text is abandoned.
	cut int
}

// newPrinter returns one that builds its text in the Scratch, to which result gives that back.
func (m *Machine) newPrinter() printer {
	p := printer{m: m, buf: m.text[:0]}
	m.text = nil
	return p
}

func (p *printer) put(s string) { p.putBytes(bytesIn(s)) }

// pay is for n bytes of text.
func (p *printer) pay(n int) {
	p.m.reserve(int64(n))
	p.m.charge(p.m.price(fuelProbe, fuelProbe/2) + 2*int64(n)/bytesPerFuel)
}

// putBytes keeps no reference to b.
func (p *printer) putBytes(b []byte) {
	if len(b) == 0 && p.m.rules.HasShortCuts() {
		return
	}
	if p.cut > 0 && len(p.buf)+len(b) > p.cut {
		p.buf = append(p.buf, b[:p.cut-len(p.buf)]...)
		panic(errTooCostly())
	}
	if p.pay(len(b)); len(b) == 1 && len(p.buf) < cap(p.buf) {
		p.buf = append(p.buf, b[0])
	} else if len(p.buf)+len(b) < largeBytes {
		p.buf = append(p.buf, b...)
	} else {
		p.buf = appendBulk(p.m, p.buf, b...)
	}
}

// result returns the text as a string. Its bytes were counted by put.
func (p *printer) result() Value {
	if len(p.buf) <= shortString && p.m.rules.HasShortCuts() {
		p.m.charge(fuelSmallObject)
	} else {
		p.m.alloc(objectBytes)
	}
	p.m.announce(int64(len(p.buf)) / bytesPerFuel)
	if cap(p.buf) <= maxScratchBytes {
		p.m.text = p.buf
	}
	return p.m.textOf(KindString, p.buf)
}

// briefBytes is the length of the longest Value.String.
const briefBytes = 256

// String returns repr(v), cut short if it is long. It charges no machine.
func (v Value) String() string { return v.reprUpTo(briefBytes) }

// wholeBytes is more than the repr of any value that can enter or leave a part.
const wholeBytes = 32 << 20

// Whole is String for a reader who wants all of a value.
func (v Value) Whole() string { return v.reprUpTo(wholeBytes) }

func (v Value) reprUpTo(size int) (text string) {
	p := printer{m: scratchMachine(), cut: size}
	defer func() {
		if r := recover(); r != nil {
			text = string(bytes.ToValidUTF8(p.buf, nil)) + "..."
		}
	}()
	p.repr(v)
	return string(p.buf)
}

// Str returns str(v).
func (m *Machine) Str(v Value) (_ string, err error) {
	defer catch(&err)
	m.enter()
	return m.str(v.or(None)).text(), nil
}

func (m *Machine) str(v Value) Value {
	if v.Kind() == KindString {
		return v
	}
	p := m.newPrinter()
	if v.Kind() == KindBytes {
		p.validText(v.text())
	} else {
		p.repr(v)
	}
	return p.result()
}

func (p *printer) str(v Value) {
	if v.Kind() == KindString {
		p.put(v.text())
	} else {
		p.repr(v)
	}
}

func (p *printer) int(i int64) {
	var digits [20]byte
	p.m.charge(p.m.price(fuelObject, fuelVisit))
	p.putBytes(strconv.AppendInt(digits[:0], i, 10))
}

func (p *printer) float(f float64) {
	var digits [32]byte
	p.putBytes(p.m.formatFloat(digits[:0], f, 'g', -1))
}

// formatFloat is strconv.AppendFloat with Starlark's spellings.
func (m *Machine) formatFloat(dst []byte, f float64, verb byte, precision int) []byte {
	switch {
	case math.IsNaN(f):
		return append(dst, "nan"...)
	case math.IsInf(f, 1):
		return append(dst, "+inf"...)
	case math.IsInf(f, -1):
		return append(dst, "-inf"...)
	}
	m.charge(m.price(fuelFloatText, fuelFloatText/2))
	if size := math.Abs(f); m.rules.HasShortCuts() && precision <= 9 && size < 1e6 && (size == 0 || size > 1e-6) {
		m.charge(int64(max(precision, 0)))
	} else if precision >= 0 { // may need long arithmetic on every digit
		_, exponent := math.Frexp(f)
		size := max(exponent, -exponent)
		m.charge(int64(2*fuelFloatText + size*size/64 + 4*size + precision))
	}
	dst = strconv.AppendFloat(dst, f, verb, precision, 64)
	if precision < 0 && !bytes.ContainsAny(dst, ".eE") {
		dst = append(dst, ".0"...)
	}
	return dst
}

func (p *printer) repr(v Value) {
	p.m.charge(fuelVisit)
	switch kind := v.Kind(); kind {
	case KindNone:
		p.put("None")
	case KindBool:
		p.put([...]string{"False", "True"}[count(v == True)])
	case KindInt:
		p.int(v.int())
	case KindFloat:
		p.float(v.float())
	case KindString:
		p.quote(v.text(), starlarkEscape)
	case KindBytes:
		p.put("b")
		p.quote(v.text(), starlarkEscape)
	case KindRange:
		p.span(v.span())
	case KindList:
		p.container(v, "[", "]")
	case KindTuple:
		p.container(v, "(", [...]string{")", ",)"}[count(v.Len() == 1)])
	case KindDict:
		p.container(v, "{", "}")
	case KindStruct:
		p.container(v, "struct(", ")")
	case KindSet, KindInts, KindFloats, KindWords:
		p.container(v, kind.String()+"([", "])")
	case KindComplex:
		p.complex(v.scalar(), 0, -1)
	case KindMatrix:
		p.put("matrix(")
		p.repr(p.m.rowsOf(p.visible(v.matrix())))
		p.put(")")
	case KindFunction:
		p.put("<function " + v.FunctionName() + ">")
	case KindBuiltin:
		p.put("<built-in function " + v.builtin().name + ">")
	case KindMethod:
		p.put("<built-in method " + v.method().builtin.name + " of " + v.method().elems[0].Kind().String() + " value>")
	case KindModule:
		p.put(`<module "` + v.module().name + `">`)
	default:
		p.put("<" + kind.String() + ">")
	}
}

// visible leaves out the elements that would come after the cut.
func (p *printer) visible(a *matrix) *matrix {
	if p.cut == 0 {
		return a
	}
	first := *a
	first.Cols = min(a.Cols, p.cut)
	first.Rows = min(a.Rows, 1+p.cut/a.Cols)
	return &first
}

func (p *printer) span(s span) {
	p.put("range(")
	if s.start != 0 || s.step != 1 {
		p.int(s.start)
		p.put(", ")
	}
	p.int(s.at(s.count))
	if s.step != 1 {
		p.put(", ")
		p.int(s.step)
	}
	p.put(")")
}

func (p *printer) container(v Value, opening, closing string) {
	p.put(opening)
	kind := v.Kind()
	p.m.chargeVisit()
	p.m.charge(fuelObject + int64(len(p.path)))
	if (kind == KindList || kind == KindDict) && slices.Contains(p.path, v) {
		p.put("..." + closing)
		return
	}
	deeper(len(p.path))
	p.path = append(p.path, v)
	separator := ""
	separate := func() {
		p.put(separator)
		separator = ", "
	}
	if kind == KindDict || kind == KindStruct {
		for key, value := range v.Items {
			if separate(); kind == KindDict {
				p.repr(key)
				p.put(": ")
			} else {
				p.put(key.text())
				p.put(" = ")
			}
			p.repr(value)
		}
	} else {
		for e := range p.m.each(v) {
			if separate(); kind == KindWords {
				p.put(hexWord(e.n))
			} else {
				p.repr(e)
			}
		}
	}
	p.path = p.path[:len(p.path)-1]
	p.put(closing)
}

func hexWord(w uint64) string { return "0x" + strconv.FormatUint(w, 16) }

// quote writes s between double quotes. It escapes control characters, quotes,
// backslashes and bytes that are not valid UTF-8, and nothing else.
func (p *printer) quote(s string, escape func(b byte) string) {
	if p.cut > 0 {
		s = s[:min(len(s), p.cut)]
	}
	p.m.chargeEach(len(s), 2)
	p.put(`"`)
	plain := 0
	for i := 0; i < len(s); {
		if b := s[i]; b >= ' ' && b < 0x7f && b != '"' && b != '\\' {
			i++
			continue
		}
		r, size := utf8.DecodeRuneInString(s[i:])
		if size == 1 && (r < ' ' || r == '"' || r == '\\' || r >= 0x7f) {
			p.m.charge(fuelObject)
			p.put(s[plain:i])
			p.put(escape(s[i]))
			plain = i + 1
		}
		i += size
	}
	p.put(s[plain:])
	p.put(`"`)
}

const hexDigits = "0123456789abcdef"

func starlarkEscape(b byte) string {
	switch {
	case b == '"' || b == '\\':
		return `\"\\`[2*count(b == '\\'):][:2]
	case '\a' <= b && b <= '\r':
		return `\a\b\t\n\v\f\r`[2*(b-'\a'):][:2]
	}
	return string([]byte{'\\', 'x', hexDigits[b>>4], hexDigits[b&15]})
}
