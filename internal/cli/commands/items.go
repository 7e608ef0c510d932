package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

var errManyItems = fmt.Errorf("an array may have %d items", study.MaxItems)

var looksLikeRange = regexp.MustCompile(`^-?\d[\d.e-]*\.\.-?\d[\d.e-]*$`)

// itemOptions give those of an array.
type itemOptions struct {
	file string
	each []string
}

// list returns every combination as JSON. The last --each changes fastest.
func (o *itemOptions) list(command *cobra.Command, forScript bool) (string, error) {
	items, err := o.read(command)
	if err != nil {
		return "", err
	}
	for _, each := range o.each {
		name, text, err := assignment(each)
		if err != nil {
			return "", fmt.Errorf("--each %w", err)
		}
		values, combined := valuesOf(text), []format.Object{}
		if len(values)*len(items) > study.MaxItems {
			return "", errManyItems
		} else if len(values) == 0 || slices.ContainsFunc(values, looksLikeRange.MatchString) {
			return "", fmt.Errorf("--each %s needs a list such as 0.1,0.2,0.3, or one range of whole numbers such as 1..100", name)
		}
		fields, err := typedAlike(name, values, forScript)
		if err != nil {
			return "", err
		}
		for _, item := range items {
			if slices.ContainsFunc(item, func(field format.Field) bool { return field.Key == name }) {
				return "", fmt.Errorf("--each names %s, which the items have already; give all its values in one place", name)
			}
			for _, field := range fields {
				combined = append(combined, append(slices.Clip(item), field))
			}
		}
		items = combined
	}
	for i := 0; i < len(items) && forScript; i++ {
		items[i] = scriptItem(items[i])
	}
	list, err := format.Marshal(items)
	return string(list), err
}

func (o *itemOptions) read(command *cobra.Command) ([]format.Object, error) {
	if o.file == "" && len(o.each) == 0 {
		return nil, errors.New("give the items with --each or --items")
	} else if o.file == "" {
		return []format.Object{nil}, nil
	}
	text, err := readText(command, o.file)
	if err != nil {
		return nil, err
	}
	items := []format.Object{}
	for values := json.NewDecoder(strings.NewReader(text)); ; {
		var value json.RawMessage
		var listed []json.RawMessage
		if err := values.Decode(&value); errors.Is(err, io.EOF) {
			return items, nil
		} else if err != nil {
			return nil, fmt.Errorf("--items %s is not JSON: %w", o.file, err)
		} else if json.Unmarshal(value, &listed) != nil || listed == nil {
			listed = []json.RawMessage{value}
		}
		for _, each := range listed {
			item, isObject := members(string(each))
			if !isObject {
				return nil, fmt.Errorf(`item %d of %s is not a JSON object, such as {"theta": 0.5}`, len(items), o.file)
			}
			items = append(items, append(format.Object{}, item...))
		}
	}
}

// valuesOf reads "1..100", or values with commas between them. A range stops just past the most items that there may be.
func valuesOf(text string) (values []string) {
	from, through, _ := strings.Cut(text, "..")
	first, err1 := strconv.ParseInt(from, 10, 63)
	last, err2 := strconv.ParseInt(through, 10, 63)
	var listed []json.RawMessage
	if err1 == nil && err2 == nil {
		for n := first; n <= last && len(values) <= study.MaxItems; n++ {
			values = append(values, fmt.Sprint(n))
		}
	} else if json.Unmarshal([]byte("["+text+"]"), &listed) != nil {
		for value := range strings.SplitSeq(text, ",") {
			values = append(values, strings.TrimSpace(value))
		}
	}
	for _, value := range listed {
		values = append(values, string(value))
	}
	return values
}

// isCutOpen reports whether a value that is not JSON opens a bracket or a quotation, and does not close it.
func isCutOpen(value string) bool {
	count := func(marks ...string) (n int) {
		for _, mark := range marks {
			n += strings.Count(value, mark)
		}
		return n
	}
	opensQuote := (value[0] == '"' || value[0] == '\'') && count(value[:1]) == 1
	return !json.Valid([]byte(value)) && (opensQuote || count("[", "(", "{") > count("]", ")", "}"))
}

// constants are Starlark's words for JSON's.
var constants = map[string]string{"True": "true", "False": "false", "None": "null"}

// typedAlike reads the values of one --each. If it was not JSON, a program gets them all as texts or all as other
// values, and never some of each by a guess. A script gets words, whatever their type.
func typedAlike(name string, values []string, forScript bool) (fields []format.Field, err error) {
	if slices.Contains(values, "") {
		return nil, fmt.Errorf(`--each %s has a comma too many; write an empty text as ""`, name)
	} else if at := slices.IndexFunc(values, isCutOpen); at >= 0 && len(values) > 1 {
		return nil, fmt.Errorf(`--each %s would be cut at the comma after %s; write all its values as JSON, as in '%s=[0.5,1],"a,b"'`, name, values[at], name)
	}
	isPadded := func(value string) bool { return len(value) > 1 && value[0] == '0' && isDigits(value) }
	areNames := slices.ContainsFunc(values, isPadded) && isDigits(strings.Join(values, ""))
	var text, other string
	for _, value := range values {
		field := argument(name, value)
		if number, is := usertext.Number(value); areNames {
			field.Value = value
		} else if is && !forScript {
			field.Value = json.RawMessage(number)
		} else if _, isText := field.Value.(string); is && isText {
			field.Value = looseNumber(value)
		} else if constant := constants[value]; constant != "" && !forScript {
			field.Value = json.RawMessage(constant)
		}
		if _, isText := field.Value.(string); isText {
			text = value
		} else if value[0] != '"' {
			other = value
		}
		fields = append(fields, field)
	}
	if text != "" && other != "" && !forScript {
		return nil, fmt.Errorf(`--each %s has the text %s beside the value %s; put each text in double quotes, as in '%s="%s",%s'`, name, text, other, name, text, other)
	}
	return fields, nil
}

func isDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }
