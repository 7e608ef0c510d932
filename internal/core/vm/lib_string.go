package vm

import (
	"encoding/hex"
	"slices"
	"strings"
	"unicode/utf8"
)

// Letter case and white space are those of ASCII: Go's Unicode tables change
// with its releases, and a replay must not.
const whitespace = " \t\n\v\f\r"

func isLower(b byte) bool  { return 'a' <= b && b <= 'z' }
func isUpper(b byte) bool  { return 'A' <= b && b <= 'Z' }
func isDigit(b byte) bool  { return '0' <= b && b <= '9' }
func isLetter(b byte) bool { return isLower(b) || isUpper(b) }
func isSpace(b byte) bool  { return b == ' ' || '\t' <= b && b <= '\r' }

func lowerByte(b byte) byte { return withCase(b, false) }

func withCase(b byte, upper bool) byte {
	switch {
	case !isLetter(b):
		return b
	case upper:
		return b &^ ' '
	}
	return b | ' '
}

// A caseRule says whether the letter at s[i] should be a capital.
type caseRule func(s string, i int) bool

func upperCase(string, int) bool        { return true }
func lowerCase(string, int) bool        { return false }
func firstCapital(_ string, i int) bool { return i == 0 }
func titleCase(s string, i int) bool    { return i == 0 || !isLetter(s[i-1]) }

func (c *Call) text() string { return c.receiver.text() }

func stringMethods() []definition {
	return []definition{
		{"capitalize", "", changeCase(firstCapital)},
		{"lower", "", changeAll('A')},
		{"title", "", changeCase(titleCase)},
		{"upper", "", changeAll('a')},
		{"islower", "", hasCase(lowerCase)},
		{"istitle", "", hasCase(titleCase)},
		{"isupper", "", hasCase(upperCase)},
		{"isalnum", "", allBytes(func(b byte) bool { return isLetter(b) || isDigit(b) })},
		{"isalpha", "", allBytes(isLetter)},
		{"isdigit", "", allBytes(isDigit)},
		{"isspace", "", allBytes(isSpace)},
		{"elems", "", func(m *Machine, c *Call) Value {
			return m.listBytes(c, func(i int) Value { return m.elementAt(c.receiver, i) })
		}},
		{"elem_ords", "", listOrdinals},
		{"codepoints", "", listRunes(func(m *Machine, r rune) Value { return copyText(m, KindString, string(r)) })},
		{"codepoint_ords", "", listRunes(func(_ *Machine, r rune) Value { return Int(int64(r)) })},
		{"count", "sub, start?, end?", func(m *Machine, c *Call) Value {
			s, _ := c.section()
			return Int(int64(m.occurrences(s, c.string(0))))
		}},
		{"startswith", "prefix, start?, end?", hasAffix(strings.HasPrefix)},
		{"endswith", "suffix, start?, end?", hasAffix(strings.HasSuffix)},
		{"removeprefix", "prefix", removeAffix(strings.TrimPrefix)},
		{"removesuffix", "suffix", removeAffix(strings.TrimSuffix)},
		{"find", "sub, start?, end?", finder((*Machine).search, false)},
		{"rfind", "sub, start?, end?", finder((*Machine).searchLast, false)},
		{"index", "sub, start?, end?", finder((*Machine).search, true)},
		{"rindex", "sub, start?, end?", finder((*Machine).searchLast, true)},
		{"format", "*, **", stringFormat},
		{"join", "iterable", stringJoin},
		{"strip", "chars?", stripper(true, true)},
		{"lstrip", "chars?", stripper(true, false)},
		{"rstrip", "chars?", stripper(false, true)},
		{"partition", "sep", partitioner(false)},
		{"rpartition", "sep", partitioner(true)},
		{"replace", "old, new, count?", stringReplace},
		{"split", "sep?, maxsplit?", splitter(false)},
		{"rsplit", "sep?, maxsplit?", splitter(true)},
		{"splitlines", "keepends?", stringSplitLines},
	}
}

func bytesMethods() []definition {
	return []definition{
		{"elems", "", listOrdinals},
		{"hex", "", func(m *Machine, c *Call) Value {
			m.allocText(2 * int64(c.receiver.Len()))
			m.charge(int64(c.receiver.Len()))
			return String(ownedText(hex.AppendEncode(nil, bytesIn(c.text()))))
		}},
	}
}

func changeCase(rule caseRule) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s := c.text()
		m.allocText(int64(len(s)))
		m.chargeEach(len(s), 3)
		changed := make([]byte, len(s))
		for i := range changed {
			changed[i] = withCase(s[i], rule(s, i))
		}
		return String(ownedText(changed))
	}
}

// changeAll gives the other case to each of the 26 letters from first.
func changeAll(first byte) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s := c.text()
		m.allocText(int64(len(s)))
		m.chargeEach(len(s), m.price(3, 1))
		changed := m.blankText(len(s))
		for i := range changed {
			changed[i] = s[i] ^ byte(count(s[i]-first < 26))*' '
		}
		return String(ownedText(changed))
	}
}

func hasCase(rule caseRule) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s, letters := c.text(), false
		m.chargeEach(len(s), 3)
		for i := range len(s) {
			if s[i] != withCase(s[i], rule(s, i)) {
				return False
			}
			letters = letters || isLetter(s[i])
		}
		return Bool(letters)
	}
}

func allBytes(test func(byte) bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s := c.text()
		m.chargeEach(len(s), 2)
		for i := range len(s) {
			if !test(s[i]) {
				return False
			}
		}
		return Bool(s != "")
	}
}

func (m *Machine) listBytes(c *Call, at func(i int) Value) Value {
	v := m.newSequence(KindList, c.receiver.Len())
	m.chargeEach(v.Len(), fuelProbe)
	for i := range v.seq().elems {
		v.seq().elems[i] = at(i)
	}
	return v
}

func listOrdinals(m *Machine, c *Call) Value {
	return m.listBytes(c, func(i int) Value { return Int(int64(c.text()[i])) })
}

func listRunes(convert func(*Machine, rune) Value) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		v := m.newSequence(KindList, 0)
		for _, r := range c.text() {
			m.charge(fuelVisit)
			m.appendTo(v.seq(), convert(m, r))
		}
		return v
	}
}

// section returns the part of the receiver between arguments 1 and 2.
func (c *Call) section() (s string, offset int) {
	lo, hi := bounds(c.Arg(1), c.Arg(2), c.receiver.Len())
	return c.text()[lo:hi], lo
}

// searchCost allows for the worst case, in which sub nearly matches everywhere.
func searchCost(scanned int, sub string) int64 {
	if len(sub) <= 1 {
		return fuelVisit + int64(scanned)/bytesPerFuel
	}
	return fuelVisit + product(scanned+len(sub), 1+int64(len(sub))/64)
}

// search is strings.Index. It charges only for what it reads, so that finding
// every match in turn stays linear.
func (m *Machine) search(s, sub string) int {
	m.afford(searchCost(len(s), sub))
	i := strings.Index(s, sub)
	if i >= 0 {
		s = s[:i]
	}
	m.charge(searchCost(len(s), sub))
	return i
}

func (m *Machine) searchLast(s, sub string) int {
	m.afford(searchCost(len(s), sub))
	i := strings.LastIndex(s, sub)
	m.charge(searchCost(len(s)-max(i, 0), sub))
	return i
}

func (m *Machine) searchFrom(right bool, s, sub string) int {
	if right {
		return m.searchLast(s, sub)
	}
	return m.search(s, sub)
}

func (m *Machine) occurrences(s, sub string) int {
	m.charge(searchCost(len(s), sub) + 2*int64(len(s)))
	return strings.Count(s, sub)
}

func finder(search func(m *Machine, s, sub string) int, required bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s, offset := c.section()
		if i := search(m, s, c.string(0)); i >= 0 {
			return Int(int64(offset + i))
		}
		if required {
			c.reject(CodeValue, "%s not found", c.Arg(0))
		}
		return Int(-1)
	}
}

func hasAffix(test func(s, affix string) bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s, _ := c.section()
		choices := c.args[:1]
		if c.Arg(0).Kind() == KindTuple {
			choices = c.Arg(0).seq().elems
		}
		for _, choice := range choices {
			if choice.Kind() != KindString {
				panic(c.BadArg(0, "a string or a tuple of strings"))
			}
			if m.charge(fuelVisit + int64(choice.Len())/bytesPerFuel); test(s, choice.text()) {
				return True
			}
		}
		return False
	}
}

func removeAffix(trim func(s, affix string) string) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		m.chargeBytes(len(c.string(0)))
		return copyText(m, KindString, trim(c.text(), c.string(0)))
	}
}

func stripper(left, right bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		chars := whitespace
		if !c.Arg(0).IsNone() {
			chars = c.string(0)
		}
		s := c.text()
		if m.chargeEach(len(s)+1, 2+int64(len(chars))/2); right {
			s = trimRight(s, chars)
		}
		if left {
			s = trimLeft(s, chars)
		}
		return m.pieceOf(c.receiver, s)
	}
}

func trimLeft(s, chars string) string {
	if chars != whitespace {
		return strings.TrimLeft(s, chars)
	}
	for s != "" && isSpace(s[0]) {
		s = s[1:]
	}
	return s
}

func trimRight(s, chars string) string {
	if chars != whitespace {
		return strings.TrimRight(s, chars)
	}
	for s != "" && isSpace(s[len(s)-1]) {
		s = s[:len(s)-1]
	}
	return s
}

// pieceOf is copyText for a piece of a string. The whole of a short one needs no copy, as it has no identity.
func (m *Machine) pieceOf(whole Value, piece string) Value {
	if whole.isShortString() && len(piece) == len(whole.shortText()) {
		m.allocText(int64(len(piece)))
		return whole
	}
	return copyText(m, KindString, piece)
}

func stringJoin(m *Machine, c *Call) Value {
	if elems, ok := c.Arg(0).AsSlice(); ok && m.rules.HasShortCuts() {
		if joined := m.joinShort(elems, c.text()); !joined.IsAbsent() {
			return joined
		}
	}
	p, separator := m.newPrinter(), ""
	for e := range m.each(c.Arg(0)) {
		if e.Kind() != KindString {
			c.reject(CodeType, "can join only strings, not %s", e.Kind())
		}
		p.put(separator)
		p.put(e.text())
		separator = c.text()
	}
	return p.result()
}

// joinShort joins strings in one allocation if all are short, and otherwise returns the absent Value.
func (m *Machine) joinShort(elems []Value, separator string) Value {
	m.chargeEach(len(elems), fuelVisit)
	size := product(max(0, len(elems)-1), int64(len(separator)))
	for _, e := range elems {
		if !e.isShortString() || len(separator) > shortString {
			return Value{}
		}
		size += int64(len(e.shortText()))
	}
	m.allocText(size)
	text := make([]byte, 0, size)
	for i, e := range elems {
		if i > 0 {
			text = append(text, separator...)
		}
		text = append(text, e.shortText()...)
	}
	return String(ownedText(text))
}

// splitAtByte is split for a separator of one byte and no limit. It counts first, so the list never grows.
func (m *Machine) splitAtByte(s string, separator byte) Value {
	m.chargeBytes(2 * len(s))
	v := m.newSequence(KindList, 1+strings.Count(s, everyByte[separator:][:1]))
	for i := range v.seq().elems {
		var piece string
		piece, s, _ = cutAt(s, separator)
		v.seq().elems[i] = copyText(m, KindString, piece)
	}
	return v
}

func (c *Call) separator() string {
	if c.string(0) == "" {
		c.reject(CodeValue, "empty separator")
	}
	return c.string(0)
}

func partitioner(right bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		s, sep := c.text(), c.separator()
		i := m.searchFrom(right, s, sep)
		if i < 0 {
			i, sep = len(s)*count(!right), ""
		}
		return m.sequenceOf(KindTuple,
			copyText(m, KindString, s[:i]), copyText(m, KindString, sep), copyText(m, KindString, s[i+len(sep):]))
	}
}

func stringReplace(m *Machine, c *Call) Value {
	s, old, replacement := c.text(), c.string(0), c.string(1)
	n := m.occurrences(s, old)
	if limit := c.intOr(2, -1); limit >= 0 {
		n = min(n, int(limit))
	}
	m.charge(searchCost(len(s), old) + product(n, 2*fuelVisit))
	size := int64(len(s)-n*len(old)) + product(n, int64(len(replacement)))
	if m.allocText(size); size < largeBytes || old == "" {
		return String(strings.Replace(s, old, replacement, n))
	}
	text := make([]byte, 0, size)
	for range n {
		before, after, _ := strings.Cut(s, old)
		text, s = appendBulk(m, appendBulk(m, text, bytesIn(before)...), bytesIn(replacement)...), after
	}
	return String(ownedText(appendBulk(m, text, bytesIn(s)...)))
}

func splitter(right bool) func(*Machine, *Call) Value {
	return func(m *Machine, c *Call) Value {
		if sep := c.Arg(0); sep.isShortString() && len(sep.shortText()) == 1 && c.Arg(1).IsAbsent() && m.rules.HasShortCuts() {
			return m.splitAtByte(c.text(), sep.shortText()[0])
		}
		s, v := c.text(), m.newSequence(KindList, 0)
		onSpace := c.Arg(0).IsNone()
		trim, findSpace := trimLeft, strings.IndexAny
		if right {
			trim, findSpace = trimRight, strings.LastIndexAny
		}
		if onSpace {
			m.chargeEach(len(s), 2)
		}
		for splits := c.intOr(1, -1); ; splits-- {
			var i, width int
			if onSpace {
				if s = trim(s, whitespace); s == "" {
					break
				}
				m.charge(fuelObject)
				i, width = findSpace(s, whitespace), 1
			} else {
				i, width = m.searchFrom(right, s, c.separator()), len(c.separator())
			}
			if i < 0 || splits == 0 {
				m.appendTo(v.seq(), copyText(m, KindString, s))
				break
			}
			piece, rest := s[:i], s[i+width:]
			if right {
				piece, rest = rest, piece
			}
			m.appendTo(v.seq(), copyText(m, KindString, piece))
			s = rest
		}
		if right {
			slices.Reverse(v.seq().elems)
		}
		return v
	}
}

func stringSplitLines(m *Machine, c *Call) Value {
	v := m.newSequence(KindList, 0)
	m.chargeBytes(c.receiver.Len())
	for line := range strings.Lines(c.text()) {
		if body, ended := strings.CutSuffix(line, "\n"); ended && !c.Arg(0).Truth() {
			line = strings.TrimSuffix(body, "\r")
		}
		m.appendTo(v.seq(), copyText(m, KindString, line))
	}
	return v
}

// validText replaces each byte that is not part of valid UTF-8 with U+FFFD.
func (p *printer) validText(s string) {
	p.m.charge(int64(len(s)))
	if utf8.ValidString(s) {
		p.put(s)
		return
	}
	for _, r := range s {
		p.put(string(r))
	}
}
