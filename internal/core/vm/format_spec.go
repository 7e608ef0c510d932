package vm

import (
	"strings"
	"unicode/utf8"
)

// maxPrecision bounds both the width and the precision of a conversion.
const maxPrecision = 999

// conversion says how to write one value, for both % and format.
type conversion struct {
	fill      string // a space if empty
	align     byte   // '<', '>', '^', '=' for padding after the sign, or 0
	sign      byte   // for a number that is not negative, or 0
	grouped   bool   // commas part the thousands
	zero      bool   // the width starts with a 0
	percent   bool   // it follows a %
	verb      byte
	width     int
	precision int // -1 if not given
}

// specReader reads a conversion, of which it sees only so much.
type specReader struct {
	text string
	at   int
}

func (m *Machine) newSpecReader(s string) specReader {
	const longest = 16
	m.charge(m.price(4*fuelFloatText, fuelVisit))
	return specReader{text: s[:min(len(s), longest)]}
}

// oneOf takes the next byte if it is one of those, and otherwise returns 0.
func (r *specReader) oneOf(choices string) byte {
	for i := 0; i < len(choices) && r.at < len(r.text); i++ {
		if choices[i] == r.text[r.at] {
			r.at++
			return choices[i]
		}
	}
	return 0
}

// number takes up to three digits, and returns -1 if there is none.
func (r *specReader) number() int {
	n := -1
	for end := min(r.at+3, len(r.text)); r.at < end && isDigit(r.text[r.at]); r.at++ {
		n = 10*max(n, 0) + int(r.text[r.at]-'0')
	}
	return n
}

// body reads [+ or space][0][width][,][.precision].
func (r *specReader) body(c *conversion, mayGroup bool) {
	c.sign = r.oneOf("+ ")
	if c.zero = r.oneOf("0") != 0; c.zero && c.align == 0 {
		c.fill, c.align = "0", '='
	}
	c.width, c.precision = max(0, r.number()), -1
	if c.grouped = mayGroup && r.oneOf(",") != 0; r.oneOf(".") != 0 {
		if c.precision = r.number(); c.precision < 0 {
			r.fail()
		}
	}
}

func (r *specReader) fail() {
	raise(CodeValue, "bad format %q; width and precision can have 3 digits", r.text)
}

// percentSpec reads the conversion that follows a %, and returns its length too.
func (m *Machine) percentSpec(s string) (c conversion, length int) {
	r := m.newSpecReader(s)
	if r.oneOf("-") != 0 {
		c.align = '<'
	}
	r.body(&c, false)
	c.percent = true
	if c.verb = r.oneOf("fdsrioxXeEFgGc"); c.verb == 0 {
		r.fail()
	}
	return c, r.at
}

// formatSpec reads what follows the colon in a field.
func (m *Machine) formatSpec(s string) (c conversion) {
	const alignments = "<>^"
	r := m.newSpecReader(s)
	if _, size := utf8.DecodeRuneInString(r.text); size < len(r.text) && r.text[0] != '\n' && strings.IndexByte(alignments, r.text[size]) >= 0 {
		c.fill, r.at = r.text[:size], size
	}
	c.align = r.oneOf(alignments)
	r.body(&c, m.rules.GroupsDigits())
	if c.verb = r.oneOf("fdsboxXeEFgGc"); c.verb == 0 && m.rules.GroupsDigits() {
		c.verb = r.oneOf("%")
	}
	if r.at < len(r.text) {
		r.fail()
	}
	return c
}

// asPython settles what a conversion's parts mean together, for a number or for text.
func (c *conversion) asPython(number bool) {
	switch {
	case c.percent && !number && c.align == '=':
		c.fill, c.align = "", '>'
	case c.percent:
	case !number && c.align == '=':
		c.align = '<'
	case c.zero && c.fill == "":
		c.fill = "0"
	}
	if !c.percent && c.precision >= 0 && radixOf(c.verb) != 0 {
		raise(CodeValue, "format %c takes no precision; for leading zeros, write a width that starts with 0", c.verb)
	}
	if c.verb == 'c' {
		c.precision = -1
	}
}
