package commands

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// scriptItem writes an item as argparse reads it: true is --NAME, false is --no-NAME, null leaves the option at its
// default, and a list follows its option.
func scriptItem(item format.Object) format.Object {
	words, isPlain := []string{}, true
	for _, field := range item {
		value, _ := format.Marshal(field.Value) // It is text, or has been read as JSON.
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
	return object(record.ItemKey, words, record.ValuesKey, item)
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
