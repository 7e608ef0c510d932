package provider

import (
	"bytes"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
)

// Qiskit's primitives send a circuit once for all its points, as python/src/reprise/qiskit/template.py writes it. Its inputs
// are none of the researcher's, and much equipment takes none. So a provider gets each row with numbers as its angles.

// templateMark is such a text's last line.
const templateMark = "// Each row has numbers for these inputs.\n"

const (
	numberText = `-?\d+(?:\.\d+)?(?:e[-+]\d+)?`
	termText   = `(?:` + numberText + `\*)?\b[ae]\d+\b`
)

var (
	declarationPattern = regexp.MustCompile(`(?m)^input .*\n`)
	anglePattern       = regexp.MustCompile(termText + `(?: \+ ` + termText + `)*(?: \+ ` + numberText + `)?`)
)

// template is a circuit's text, cut at its angles. Each of those is a sum.
type template struct {
	texts  []string
	angles [][]term
}

// term is a constant if it has no input.
type term struct {
	factor float64
	input  string
}

// templateOf returns nil for a program that is not a primitive's.
func templateOf(program json.RawMessage) *template {
	var text string
	if !bytes.Contains(program, []byte(strings.Trim(templateMark, "/\n"))) || json.Unmarshal(program, &text) != nil || !strings.HasSuffix(text, templateMark) {
		return nil
	}
	text = declarationPattern.ReplaceAllString(strings.TrimSuffix(text, templateMark), "")
	t, end := new(template), 0
	for _, at := range anglePattern.FindAllStringIndex(text, -1) {
		var sum []term
		for each := range strings.SplitSeq(text[at[0]:at[1]], " + ") {
			number, input, _ := strings.Cut(each, "*")
			factor, err := strconv.ParseFloat(number, 64)
			if err != nil {
				factor, input = 1, each
			}
			sum = append(sum, term{factor, input})
		}
		t.texts, t.angles, end = append(t.texts, text[end:at[0]]), append(t.angles, sum), at[1]
	}
	t.texts = append(t.texts, text[end:])
	return t
}

// fill moves a command's inputs into its program. A nil template leaves it as it is.
func (t *template) fill(c *Command) *Command {
	if t == nil {
		return c
	}
	text := []byte(t.texts[0])
	for i, sum := range t.angles {
		angle := 0.0
		for _, each := range sum {
			value, given := c.Inputs[each.input]
			if each.input == "" {
				value = 1
			} else if !given {
				return c // Reading its circuit says what is missing.
			}
			angle += each.factor * value
		}
		text = append(strconv.AppendFloat(text, angle, 'g', -1, 64), t.texts[i+1]...)
	}
	c.Program, _ = json.Marshal(string(text)) // Any string can be encoded.
	c.Inputs = map[string]float64{}
	return c
}
