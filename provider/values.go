package provider

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// counted are the entries that hold whole numbers, even if a device has decoded them from JSON as floats.
var counted = []jsontext.Pointer{"/counts", "/shot", "/shots"}

var keepingFloats = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv2.WithMarshalers(jsonv2.MarshalToFunc(writeNumber)))

// encode is json.Marshal, but a float stays one. That writes 2.5e19 as a whole number, which no program can read.
func encode(value any) ([]byte, error) { return jsonv2.Marshal(value, keepingFloats) }

func writeNumber(out *jsontext.Encoder, pointer any) error {
	isFloat := reflect.ValueOf(pointer).Elem().CanFloat()
	switch pointer.(type) {
	case json.Marshaler, encoding.TextMarshaler:
		return jsonv2.SkipFunc
	case *json.Number: // The library knows only its own.
	default:
		if quoted, _ := jsonv2.GetOption(out.Options(), jsonv2.StringifyNumbers); quoted || !isFloat {
			return jsonv2.SkipFunc
		}
	}
	text, err := json.Marshal(pointer)
	if err != nil {
		return err
	}
	holdsIt := func(entry jsontext.Pointer) bool { return entry.Contains(out.StackPointer()) }
	if isFloat && !bytes.ContainsAny(text, ".e") && !slices.ContainsFunc(counted, holdsIt) {
		text = append(text, ".0"...)
	}
	return out.WriteValue(text)
}
