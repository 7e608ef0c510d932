package search

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// ScriptArgs returns a Python script's command line as a JSON object, or "" if the job is no script's or its arguments are left out.
// `h2.xyz --max-rounds 20 --fast` becomes {"0": "h2.xyz", "max_rounds": 20, "fast": true}. An item that has its values with it is read from those.
func ScriptArgs(job *reprisev1.Job) string { return scriptArgs(job, numberOrText) }

// scriptWords is as ScriptArgs, but has each word as a text.
func scriptWords(job *reprisev1.Job) string {
	return scriptArgs(job, func(word string) any { return word })
}

func scriptArgs(job *reprisev1.Job, typed func(word string) any) string {
	manifest := job.Spec.GetArgsJson()
	if !strings.HasPrefix(manifest, `{"script":{"format":`) || gjson.Get(manifest, "script.format").Type != gjson.Number {
		return ""
	}
	args := map[string]any{}
	words := gjson.Get(manifest, "script.args").Array()
	item := gjson.Get(manifest, "item")
	if !item.IsObject() {
		words = append(words, gjson.Get(manifest, "argv").Array()...)
	}
	readWords(args, words, typed)
	for name, value := range item.ForEach {
		option := strings.ReplaceAll(name.Str, "-", "_")
		if value.Type != gjson.Null || args[option] == nil { // A null adds no word, and so overrides none.
			args[option] = json.RawMessage(value.Raw)
		}
	}
	text, _ := json.Marshal(args) // It has only texts, true, and values that are JSON.
	return string(text)
}

func readWords(args map[string]any, words []gjson.Result, typed func(word string) any) {
	option, position, ended := "", 0, false
	for _, word := range words {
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
}

func numberOrText(word string) any {
	if number, is := usertext.Number(word); is {
		return number
	}
	return word
}
