package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// value is a kind, and then a text, or a number's 8 bytes. An integer that those may have rounded also has its digits.
type value []byte

// A list or an object is only a wholeKind.
const textKind, numberKind, wholeKind, numberBytes = 't', 'n', 'w', 1 + 8

// A wordKind is a script's argument that reads as a number, and so is a text as well. A column has only its number.
const wordKind = 'a'

func (v value) word(text string) value { return append(append(v[:0], wordKind), text...) }

func (v value) text(text string) value { return append(append(v[:0], textKind), text...) }

func (v value) number(x float64, written string) value {
	v = binary.LittleEndian.AppendUint64(append(v[:0], numberKind), math.Float64bits(x))
	if math.Abs(x) >= 1<<53 && len(written) <= maxTextBytes && strings.Trim(written, "-0123456789") == "" {
		v = append(v, written...)
	}
	return v
}

func (v value) float() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(v[1:])) }

func (v value) integer() *big.Int {
	n := new(big.Int)
	n.SetString(string(v[numberBytes:]), 10)
	return n
}

// operator has a bit for each order in which a job's value may stand to a condition's. Without any, all values will do.
type operator uint8

const (
	less operator = 1 << iota
	equal
	greater
	contains
	unequal = less | greater
)

var operators = map[string]operator{"=": equal, "==": equal, "!=": unequal, "<": less, "<=": less | equal, ">": greater, ">=": greater | equal, "~": contains}

func (o operator) allows(order int) bool { return o&(1<<(order+1)) != 0 }
func (o operator) ranks() bool           { return o != equal && o != unequal }

// condition holds for a job if it does for any of the job's values of its field.
type condition struct {
	field    string
	operator operator
	text     []byte
	// number is set if the text is one, and was not in quotes.
	number value
}

func (c *condition) holds(v value) bool {
	switch {
	case c.operator == 0:
		return true
	case v[0] == textKind, v[0] == wordKind && c.number == nil:
		return c.holdsForText(v[1:])
	case v[0] == wordKind:
		written, _ := usertext.Number(string(v[1:]))
		x, _ := written.Float64() // It was read as one before.
		return c.holds(value(nil).number(x, string(written)))
	case c.number == nil || v[0] == wholeKind:
		return c.operator == unequal
	}
	switch x, wanted := v.float(), c.number.float(); {
	case x < wanted:
		return c.operator&less != 0
	case x > wanted:
		return c.operator&greater != 0
	case x != wanted: // One is NaN.
		return !c.operator.ranks() && c.operator.allows(cmp.Compare(x, wanted))
	case len(v) > numberBytes && len(c.number) > numberBytes:
		return c.operator.allows(v.integer().Cmp(c.number.integer()))
	}
	return c.operator&equal != 0
}

// mayHoldForWord reports whether a word that a column has as a number may meet the condition by its text.
func (c *condition) mayHoldForWord(v value) bool {
	if v[0] != numberKind || c.number != nil || c.operator != equal {
		return v[0] == numberKind && c.number == nil
	}
	x, err := strconv.ParseFloat(string(c.text), 64)
	return err == nil && x == v.float()
}

func (c *condition) holdsForText(text []byte) bool {
	switch {
	case c.operator == contains:
		if slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf || 'A' <= b && b <= 'Z' }) {
			text = bytes.ToLower(text)
		}
		return bytes.Contains(text, c.text)
	case c.number == nil || !c.operator.ranks():
		return c.operator.allows(bytes.Compare(text, c.text))
	}
	// Tags are texts, and "9" is less than 10.
	x, err := strconv.ParseFloat(string(text), 64)
	return err == nil && c.holds(value(nil).number(x, string(text)))
}
