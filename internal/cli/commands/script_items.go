package commands

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// looseNumber is one that JSON would spell otherwise, such as .5. A script gets it as it was typed.
type looseNumber string

// looksOtherwise reports whether a value's word would be read back as something else: a dict as a text, or a text as a number.
func looksOtherwise(value []byte) bool {
	_, isNumber := usertext.Number(wordOf(value))
	return bytes.HasPrefix(value, []byte("{")) || isNumber && bytes.HasPrefix(value, []byte(`"`))
}

// scriptItem writes an item as argparse reads it: true is --NAME, false is --no-NAME, null leaves the option at its
// default, and a list follows its option.
func scriptItem(item format.Object) format.Object {
	words, isPlain := []string{}, true
	given := slices.Clone(item)
	for i, field := range item {
		value, _ := format.Marshal(field.Value) // It is text, or has been read as JSON.
		if loose, is := field.Value.(looseNumber); is {
			given[i].Value, _ = usertext.Number(string(loose))
		} else if looksOtherwise(value) {
			isPlain = false
		}
		name := strings.ReplaceAll(field.Key, "_", "-")
		var listed []json.RawMessage
		switch text := string(value); {
		case text == "null":
			isPlain = false
		case text == "false":
			words, isPlain = append(words, record.OffWord(name)), false
		case text == "true":
			words = append(words, "--"+name)
		case json.Unmarshal(value, &listed) == nil:
			words, isPlain = append(words, "--"+name), false
		default:
			words = append(words, "--"+name+"="+wordOf(value))
		}
		for _, each := range listed {
			words = append(words, listedWord(each))
		}
	}
	if isPlain {
		return object(record.ItemKey, words)
	}
	return object(record.ItemKey, words, record.ValuesKey, given)
}

// listedWord writes out a negative number's exponent, for which argparse would take it for an option.
func listedWord(value []byte) string {
	if x, err := strconv.ParseFloat(string(value), 64); err == nil && value[0] == '-' && strings.ContainsAny(string(value), "eE") {
		return strconv.FormatFloat(x, 'f', -1, 64)
	}
	return wordOf(value)
}

func wordOf(value []byte) string {
	word := string(value)
	_ = json.Unmarshal(value, &word) // All but a text stays as it was written.
	return word
}
