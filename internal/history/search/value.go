package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// value is a kind, and then a text, or a number's 8 bytes. An integer that those may have rounded also has its digits.
type value []byte

const textKind, numberKind, numberBytes = 't', 'n', 1 + 8

func (v value) text(text string) value { return append(append(v[:0], textKind), text...) }

func (v value) number(x float64, written string) value {
	v = binary.LittleEndian.AppendUint64(append(v[:0], numberKind), math.Float64bits(x))
	if math.Abs(x) >= 1<<53 && len(written) <= maxTextBytes && strings.Trim(written, "-0123456789") == "" {
		v = append(v, written...)
	}
	return v
}

func (v value) float() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(v[1:])) }

// condition holds for a job if it does for any of the job's values of its field.
type condition struct {
	// Without an operator, any value will do.
	field, operator string
	text            []byte
	// number is set if the text is one, and was not in quotes.
	number value
}

func (c *condition) holds(v value) bool {
	switch isText := v[0] == textKind; {
	case c.operator == "":
		return true
	case c.operator == "~":
		return isText && bytes.Contains(bytes.ToLower(v[1:]), c.text)
	case isText && (c.number == nil || c.operator == "=" || c.operator == "!="):
		return c.allows(bytes.Compare(v[1:], c.text))
	case isText: // Tags are texts, and "9" is less than 10.
		x, err := strconv.ParseFloat(string(v[1:]), 64)
		return err == nil && c.holds(value(nil).number(x, string(v[1:])))
	case c.number == nil:
		return c.operator == "!="
	case c.operator != "=" && c.operator != "!=" && (math.IsNaN(v.float()) || math.IsNaN(c.number.float())):
		return false
	}
	order := cmp.Compare(v.float(), c.number.float())
	if order == 0 && len(v) > numberBytes && len(c.number) > numberBytes {
		var ours, theirs big.Int
		ours.SetString(string(v[numberBytes:]), 10)
		theirs.SetString(string(c.number[numberBytes:]), 10)
		order = ours.Cmp(&theirs)
	}
	return c.allows(order)
}

func (c *condition) allows(order int) bool {
	switch {
	case c.operator == "!=":
		return order != 0
	case order == 0:
		return c.operator[len(c.operator)-1] == '='
	case order < 0:
		return c.operator[0] == '<'
	}
	return c.operator[0] == '>'
}
