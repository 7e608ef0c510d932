// Package search finds jobs by conditions such as `tags.molecule = LiH and args.distance > 1.5`.
//
// A job has values in fields. [Search.Matches] alone decides whether one is found. To spare it most jobs, the values of
// those that have ended are also kept by field, in columns, and [Search.Candidates] reads only the fields that a query names.
package search

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxQueryBytes = 8 << 10
	// maxConditions bounds a query once its brackets have been multiplied out.
	maxConditions = 256
	// maxDepth bounds a field, as a document is read once for each of its levels.
	maxDepth = 256
)

// Query finds the jobs that meet all conditions of any one of its alternatives.
type Query [][]*condition

const inQuotes = `"(?:[^"\\]|\\.)*"|'[^']*'`

var (
	tokenPattern = regexp.MustCompile(`^\s*(?:[()]|[=!<>]=|[=<>~]|(?:` + inQuotes + `|[^\s()=!<>~"'])+)`)
	quotePattern = regexp.MustCompile(inQuotes)
)

// Equals returns the condition that a field has some text.
func Equals(field, text string) string { return strconv.Quote(field) + " = " + strconv.Quote(text) }

// Parse reads conditions that must all hold. An age, such as -30d, counts back from now.
func Parse(where []string, now time.Time) (Query, error) {
	all := Query{nil}
	if size := len(strings.Join(where, " ")); size > maxQueryBytes {
		return nil, fmt.Errorf("the conditions have %d bytes, and the limit is %d", size, maxQueryBytes)
	}
	for _, text := range where {
		p := &parser{rest: text, now: now}
		if strings.TrimSpace(text) != "" {
			all = p.product(all, p.either())
		}
		if rest := strings.TrimSpace(p.rest); rest != "" {
			p.fail("`%s` cannot follow there; join conditions by `and` or `or`, and put a text with spaces in quotes", rest)
		}
		if p.err != nil {
			return nil, fmt.Errorf("in the condition `%s`: %w", text, p.err)
		}
	}
	return all, nil
}

type parser struct {
	rest string
	now  time.Time
	err  error
}

func (p *parser) fail(format string, args ...any) {
	if p.rest = ""; p.err == nil {
		p.err = fmt.Errorf(format, args...)
	}
}

// take returns the next token if it is wanted, and otherwise "".
func (p *parser) take(wanted func(token string) bool) string {
	found := tokenPattern.FindString(p.rest)
	if token := strings.TrimSpace(found); token != "" && wanted(token) {
		p.rest = p.rest[len(found):]
		return token
	}
	return ""
}

func (p *parser) skip(word string) bool {
	return p.take(func(token string) bool { return strings.EqualFold(token, word) }) != ""
}

// word returns the next one without its quotes.
func (p *parser) word(what string) (text string, quoted bool) {
	token := p.take(func(token string) bool { return token != "(" && token != ")" && operators[token] == 0 })
	if token == "" {
		p.fail("%s is missing; write a field, an operator and a value, as in args.shots >= 100", what)
	}
	text = quotePattern.ReplaceAllStringFunc(token, func(quote string) string {
		if text, err := strconv.Unquote(quote); err == nil && quote[0] == '"' {
			return text
		}
		return quote[1 : len(quote)-1]
	})
	return text, text != token
}

func (p *parser) either() Query {
	q := p.all()
	for p.skip("or") {
		q = append(q, p.all()...)
	}
	return q
}

func (p *parser) all() Query {
	q := p.one()
	for p.skip("and") {
		q = p.product(q, p.one())
	}
	for _, conditions := range q {
		leadWithName(conditions, deviceField)
		leadWithName(conditions, faultField)
	}
	return q
}

// leadWithName moves the first name in a field to the front, so that no name before these conditions' brackets takes any of them.
func leadWithName(conditions []*condition, field string) {
	for at := slices.IndexFunc(conditions, func(c *condition) bool { return c.names() && c.field == field }); at > 0; at-- {
		conditions[at-1], conditions[at] = conditions[at], conditions[at-1]
	}
}

func (p *parser) product(left, right Query) (both Query) {
	count := 0
	for _, l := range left {
		for _, r := range right {
			if count += len(l) + len(r); count > maxConditions {
				p.fail("it has over %d comparisons once its brackets are multiplied out", maxConditions)
				return nil
			}
			both = append(both, slices.Concat(l, r))
		}
	}
	return both
}

func (p *parser) one() Query {
	if p.skip("(") {
		q := p.either()
		if !p.skip(")") {
			p.fail("a bracket is not closed")
		}
		return q
	}
	c := new(condition)
	if c.field, _ = p.word("a field"); !isField(c.field) {
		p.fail("there is no field %q; use %s", c.field, FieldNames())
	} else if strings.Count(c.field, ".") > maxDepth {
		p.fail("a field has over %d levels", maxDepth)
	}
	if c.operator = operators[p.take(func(token string) bool { return operators[token] != 0 })]; c.operator != 0 {
		text, quoted := p.word("a value")
		if err := c.setValue(text, quoted, p.now); err != nil {
			p.fail("%w", err)
		}
	} else if c.field == holdField {
		c.operator, c.text = equal, []byte("true")
	}
	return Query{{c}}
}

// constants are those of Python and Starlark, as JSON spells them.
var constants = map[string]string{"True": "true", "False": "false", "None": "null"}

func (c *condition) setValue(text string, quoted bool, now time.Time) error {
	x, notNumber := strconv.ParseFloat(text, 64)
	switch c.text = []byte(text); {
	case c.operator == contains:
		c.text = []byte(strings.ToLower(text))
	case c.field == "submitted" || c.field == "ended":
		at, err := ParseTime(text, now, time.UTC)
		c.number = c.number.number(float64(at.UnixMicro()), "")
		return err
	case c.field == "state" && !slices.Contains(stateWords[1:], text):
		return fmt.Errorf("the states are %s", strings.Join(stateWords[1:], ", "))
	case (c.field == "reason" || c.field == "fault.reason") && !slices.Contains(reasonWords[1:], text):
		return fmt.Errorf("the reasons are %s", strings.Join(reasonWords[1:], ", "))
	case c.field == "setback" && !slices.Contains(setbackWords[1:], text):
		return fmt.Errorf("the setbacks are %s", strings.Join(setbackWords[1:], ", "))
	case c.field == holdField:
		if c.text = []byte(strings.ToLower(text)); string(c.text) != "true" && string(c.text) != "false" {
			return errors.New("hold is true or false")
		}
	case slices.Contains([]string{"id", faultField, parentField, "files_of"}, c.field):
		if c.number = c.number.number(x, text); notNumber != nil {
			return fmt.Errorf("%s is a number", c.field)
		}
	case notNumber == nil && !quoted:
		c.number = c.number.number(x, text)
	case constants[text] != "" && !quoted && inJSON(c.field):
		c.text = []byte(constants[text])
	}
	return nil
}

// ParseTime reads a date, a time, or an age such as -30d. One that names no zone is in the given one.
func ParseTime(text string, now time.Time, zone *time.Location) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), zone); err == nil {
			return at, nil
		}
	}
	age, err := ParseAge(strings.TrimPrefix(text, "-"))
	if err != nil {
		return now, errors.New("write a time as 2027-01-31 or 2027-01-31T09:00:00+01:00, or an age as -30d or -12h")
	}
	return now.Add(-age), nil
}

// ParseAge reads a duration, which may be in days, as in 30d.
func ParseAge(text string) (time.Duration, error) {
	const century = 36_500
	if days, err := strconv.ParseFloat(strings.TrimSuffix(text, "d"), 64); err == nil && strings.HasSuffix(text, "d") {
		text = fmt.Sprintf("%fh", 24*min(days, century))
	}
	return time.ParseDuration(text)
}
