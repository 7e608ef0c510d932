package usertext

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
)

// looseNumber matches the spellings of a number that JSON lacks, but for leading zeros, which belong to names.
var looseNumber = regexp.MustCompile(`^([+-]?)(?:(0|[1-9]\d*)\.(\d*)|\.(\d+))([eE][+-]?\d+)?$`)

// Number returns the JSON for a number as people type it, such as +1, .5 or 2.
func Number(word string) (number json.Number, is bool) {
	if _, err := strconv.ParseFloat(word, 64); err != nil {
		return "", false
	}
	word = strings.TrimPrefix(word, "+")
	if json.Valid([]byte(word)) {
		return json.Number(word), true
	}
	parts := looseNumber.FindStringSubmatch(word)
	if parts == nil {
		return "", false
	}
	return json.Number(parts[1] + cmp.Or(parts[2], "0") + "." + cmp.Or(parts[3], parts[4], "0") + parts[5]), true
}
