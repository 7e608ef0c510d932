package vm

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"strings"
)

// Values are walked here, not by encoding/json, because each step must be paid
// for first, keys must keep their order, and ints must stay apart from floats.

// Dialect says what becomes of data for which JSON has no form.
type Dialect uint8

const (
	// Strict refuses NaN, infinities, and keys that are not scalars.
	Strict Dialect = iota
	// Whole writes such a key as the string of its repr, and such a float as one of floatNames.
	Whole
)

// To any reader of JSON these are strings. The needless escape, which no encoder writes, tells them from a program's text.
var floatNames = [...]struct {
	text  string
	value Value
}{{`"\u004eaN"`, Float(math.NaN())}, {`"+\u0049nf"`, Float(math.Inf(1))}, {`"-\u0049nf"`, Float(math.Inf(-1))}}

// PlainFloats spells the names of floats in JSON without their escapes, for people to read.
func PlainFloats(text string) string {
	for _, name := range floatNames {
		plain, _ := strconv.Unquote(name.text)
		text = strings.ReplaceAll(text, name.text, `"`+plain+`"`)
	}
	return text
}

func jsonFunctions() []definition {
	return []definition{
		{"encode", "x", func(m *Machine, c *Call) Value {
			p := m.newPrinter()
			p.json(c.Arg(0), 0)
			return p.result()
		}},
		{"decode", "text, default?", func(m *Machine, c *Call) Value {
			if !c.Arg(0).isText() {
				panic(c.BadArg(0, "a string or bytes"))
			}
			m.alloc(int64(c.Arg(0).Len()))
			return m.decodeJSON([]byte(c.Arg(0).text()), c.Arg(1), Strict, 0)
		}},
	}
}

// AppendJSON appends v as JSON to dst. Bytes become base64 strings; tuples,
// sets, ranges and arrays become lists; keys that are numbers, booleans or None
// become strings.
func (m *Machine) AppendJSON(dst []byte, v Value, dialect Dialect) (_ []byte, err error) {
	defer catch(&err)
	m.enter()
	p := printer{m: m, buf: dst, dialect: dialect}
	p.json(v, 0)
	return p.buf, nil
}

// FromJSON reads one JSON value. Objects become dicts, and a whole number that
// fits in 64 bits becomes an int.
func (m *Machine) FromJSON(data []byte, dialect Dialect) (Value, error) {
	return m.FromWrappedJSON(data, dialect, 0)
}

// FromWrappedJSON is FromJSON for a value whose outer levels do not count toward MaxValueDepth.
func (m *Machine) FromWrappedJSON(data []byte, dialect Dialect, levels int) (_ Value, err error) {
	defer catch(&err)
	m.enter()
	return m.decodeJSON(data, Value{}, dialect, -levels), nil
}

func jsonEscape(b byte) string {
	switch {
	case b >= 0x80:
		return `\ufffd`
	case strings.IndexByte("\"\\\b\f\n\r\t", b) >= 0:
		return starlarkEscape(b)
	}
	return string([]byte{'\\', 'u', '0', '0', hexDigits[b>>4], hexDigits[b&15]})
}

func (p *printer) json(v Value, depth int) {
	p.m.chargeVisit()
	separator := ""
	switch kind := v.Kind(); kind {
	case KindAbsent, KindNone:
		p.put("null")
	case KindBool:
		p.put(strconv.FormatBool(v == True))
	case KindInt:
		p.int(v.int())
	case KindFloat:
		switch name := floatName(v); {
		case name == "":
			p.float(v.float())
		case p.dialect == Whole:
			p.put(name)
		default:
			raise(CodeValue, "JSON has no way to write %s", v)
		}
	case KindString:
		p.quote(v.text(), jsonEscape)
	case KindBytes:
		p.m.alloc(3 * int64(v.Len()))
		p.quote(base64.StdEncoding.EncodeToString([]byte(v.text())), jsonEscape)
	case KindComplex:
		re, im := v.parts()
		p.json(p.m.sequenceOf(KindTuple, re, im), depth)
	case KindMatrix:
		p.json(p.m.rowsOf(v.matrix()), depth)
	case KindDict, KindStruct:
		p.put("{")
		for key, value := range v.Items {
			p.put(separator)
			p.jsonKey(key)
			p.json(value, deeper(depth))
			separator = ","
		}
		p.put("}")
	case KindList, KindTuple, KindSet, KindRange, KindInts, KindFloats, KindWords:
		p.put("[")
		for e := range p.m.each(v) {
			p.put(separator)
			p.json(e, deeper(depth))
			separator = ","
		}
		p.put("]")
	default:
		raise(CodeType, "cannot encode %s as JSON", kind)
	}
}

// floatName is empty unless v is NaN or an infinity.
func floatName(v Value) string {
	for _, name := range floatNames {
		if v == name.value {
			return name.text
		}
	}
	return ""
}

func (p *printer) jsonKey(key Value) {
	switch kind := key.Kind(); {
	case kind == KindString:
		p.json(key, 0)
	case p.dialect == Whole && floatName(key) != "":
		p.put(PlainFloats(floatName(key)))
	case kind == KindNone, kind == KindBool, kind == KindInt, kind == KindFloat:
		p.put(`"`)
		p.json(key, 0)
		p.put(`"`)
	case p.dialect == Whole:
		text := printer{m: p.m}
		text.repr(key)
		p.quote(ownedText(text.buf), jsonEscape)
	default:
		raise(CodeType, "a JSON key must be a string or a number, not %s", key.Kind())
	}
	p.put(":")
}

// decodeJSON returns fallback, if it is given, for text that is not JSON.
func (m *Machine) decodeJSON(data []byte, fallback Value, dialect Dialect, depth int) Value {
	m.charge(fuelFloatText + product(len(data), 8))
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if json.Valid(data) {
		return (&jsonReader{m, data, dialect}).value(depth)
	}
	if fallback.IsAbsent() {
		problem, _ := errors.AsType[*json.SyntaxError](json.Unmarshal(data, new(struct{})))
		// Go's own wording may change with its releases, and a replay must not.
		raise(CodeValue, "invalid JSON at byte %d", problem.Offset)
	}
	return fallback
}

// jsonReader walks text that is known to be valid JSON.
type jsonReader struct {
	m       *Machine
	rest    []byte
	dialect Dialect
}

// peek skips to the next token that is not a separator.
func (r *jsonReader) peek() byte {
	for isSpace(r.rest[0]) || r.rest[0] == ',' || r.rest[0] == ':' {
		r.rest = r.rest[1:]
	}
	return r.rest[0]
}

func (r *jsonReader) take(n int) []byte {
	token := r.rest[:n]
	r.rest = r.rest[n:]
	return token
}

func (r *jsonReader) value(depth int) Value {
	m := r.m
	m.charge(2 * fuelVisit)
	var v Value
	switch r.peek() {
	case '[':
		v = m.newSequence(KindList, 0)
		for r.take(1); r.peek() != ']'; {
			m.appendTo(v.seq(), r.value(deeper(depth)))
		}
	case '{':
		v = m.newSmallDict()
		for r.take(1); r.peek() != '}'; {
			m.put(v.dict(), r.value(depth), r.value(deeper(depth)))
		}
	case '"':
		return r.string()
	default:
		return r.scalar()
	}
	r.take(1)
	return v
}

func (r *jsonReader) string() Value {
	for _, name := range floatNames {
		if r.dialect == Whole && bytes.HasPrefix(r.rest, bytesIn(name.text)) {
			r.take(len(name.text))
			return name.value
		}
	}
	end, escaped := 1, false
	for ; r.rest[end] != '"'; end++ {
		if r.rest[end] == '\\' {
			end, escaped = end+1, true
		}
	}
	token := r.take(end + 1)
	if !escaped {
		return copyText(r.m, KindString, ownedText(token[1:end]))
	}
	r.m.charge(2*fuelFloatText + product(len(token), 8))
	var s string
	if err := json.Unmarshal(token, &s); err != nil {
		raise(CodeValue, "invalid JSON string: %v", err)
	}
	return copyText(r.m, KindString, s)
}

func (r *jsonReader) scalar() Value {
	end := 0
	for end < len(r.rest) && (isLetter(r.rest[end]) || isDigit(r.rest[end]) || strings.IndexByte("+-.", r.rest[end]) >= 0) {
		end++
	}
	token := ownedText(r.take(end))
	switch token {
	case "null":
		return None
	case "true", "false":
		return Bool(token == "true")
	}
	if !strings.ContainsAny(token, ".eE") {
		if i, err := strconv.ParseInt(token, 10, 64); err == nil {
			return Int(i)
		} else if r.m.rules.RefusesHugeJSONInts() {
			raise(CodeValue, "the JSON number %s does not fit an int; write it as a string, or with .0", String(token))
		}
	}
	f, err := r.m.parseFloat(token)
	if err != nil {
		raise(CodeValue, "the JSON number %s is too large or too long", String(token))
	}
	return Float(f)
}
