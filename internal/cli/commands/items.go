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

	"github.com/reprise-grid/reprise/internal/cli/format"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/script/record"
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
		for _, item := range items {
			if slices.ContainsFunc(item, func(field format.Field) bool { return field.Key == name }) {
				return "", fmt.Errorf("--each names %s, which the items have already; give all its values in one place", name)
			}
			for _, value := range values {
				combined = append(combined, append(slices.Clip(item), argument(name, value)))
			}
		}
		items = combined
	}
	for i := 0; i < len(items) && forScript; i++ {
		items[i] = object(record.ItemKey, commandWords(items[i]))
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
		return strings.Split(text, ",")
	}
	for _, value := range listed {
		values = append(values, string(value))
	}
	return values
}

// commandWords writes an item as argparse reads it: true is a bare option, false and null are left out, and a list follows its option.
func commandWords(item format.Object) []string {
	words := []string{}
	for _, field := range item {
		value, _ := format.Marshal(field.Value) // It is text, or has been read as JSON.
		option := "--" + strings.ReplaceAll(field.Key, "_", "-")
		var listed []json.RawMessage
		switch text := string(value); {
		case text == "false", text == "null":
		case text == "true", json.Unmarshal(value, &listed) == nil:
			words = append(words, option)
		default:
			words = append(words, option+"="+wordOf(value))
		}
		for _, each := range listed {
			words = append(words, wordOf(each))
		}
	}
	return words
}

func wordOf(value []byte) string {
	word := string(value)
	_ = json.Unmarshal(value, &word) // All but a text stays as it was written.
	return word
}
