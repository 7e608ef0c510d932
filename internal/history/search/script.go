package search

import (
	"encoding/json"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// ScriptArgs returns a Python script's command line as a JSON object, or "" if the job is no script's or its arguments are left out.
// `h2.xyz --max-rounds 20 --fast` becomes {"0": "h2.xyz", "max_rounds": 20, "fast": true}.
func ScriptArgs(job *reprisev1.Job) string {
	manifest := job.Spec.GetArgsJson()
	if !strings.HasPrefix(manifest, `{"script":{"format":`) {
		return ""
	}
	args, option, position, ended := map[string]any{}, "", 0, false
	for _, word := range append(gjson.Get(manifest, "script.args").Array(), gjson.Get(manifest, "argv").Array()...) {
		_, notNumber := strconv.ParseFloat(word.Str, 64)
		switch {
		case word.Str == "--" && !ended:
			option, ended = "", true
		case len(word.Str) > 1 && word.Str[0] == '-' && notNumber != nil && !ended:
			name, text, joined := strings.Cut(strings.TrimLeft(word.Str, "-"), "=")
			option = strings.ReplaceAll(name, "-", "_")
			if args[option] = true; joined {
				args[option], option = typed(text), ""
			}
		case option != "":
			args[option], option = typed(word.Str), ""
		default:
			args[strconv.Itoa(position)] = typed(word.Str)
			position++
		}
	}
	text, _ := json.Marshal(args) // It has only texts, true, and numbers that are JSON.
	return string(text)
}

// looseNumber matches the spellings of a number that JSON lacks, but for leading zeros, which belong to names.
var looseNumber = regexp.MustCompile(`^[+-]?((0|[1-9]\d*)\.\d*|\.\d+)([eE][+-]?\d+)?$`)

func typed(word string) any {
	x, err := strconv.ParseFloat(word, 64)
	if unsigned := strings.TrimPrefix(word, "+"); err == nil && json.Valid([]byte(unsigned)) {
		return json.Number(unsigned)
	} else if err == nil && looseNumber.MatchString(word) {
		return x
	}
	return word
}
