// Package format turns API messages into the JSON and text that people and
// scripts read: snake_case keys in field order, 64-bit integers as numbers,
// lower-case states, payloads as the values that they hold, and times with an offset.
package format

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Field is one member of an Object.
type Field struct {
	Key   string
	Value any
}

// Object is a JSON object that keeps its order.
type Object []Field

// With returns the object with a key set.
func (o Object) With(key string, value any) Object {
	o = slices.Clone(o)
	if i := slices.IndexFunc(o, func(f Field) bool { return f.Key == key }); i >= 0 {
		o[i].Value = value
		return o
	}
	return append(o, Field{key, value})
}

// MarshalJSON implements json.Marshaler.
func (o Object) MarshalJSON() ([]byte, error) {
	out := []byte{'{'}
	for i, f := range o {
		value, err := Marshal(f.Value)
		if err != nil {
			return nil, err
		}
		if i > 0 {
			out = append(out, ',')
		}
		key, _ := Marshal(f.Key) // A string always encodes.
		out = append(append(append(out, key...), ':'), value...)
	}
	return append(out, '}'), nil
}

// Marshal returns a value as one line of JSON, without the line's end.
func Marshal(value any) ([]byte, error) {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(out.Bytes(), []byte("\n")), err
}

// Message returns every field of a message, or nil for no message.
func Message(m proto.Message) Object { return message(m.ProtoReflect(), true) }

// Sparse returns only the fields that are not zero.
func Sparse(m proto.Message) Object { return message(m.ProtoReflect(), false) }

// List converts each message. The result is never nil, so it encodes as a list.
func List[M proto.Message](messages []M) []Object {
	list := make([]Object, len(messages))
	for i, m := range messages {
		list[i] = Message(m)
	}
	return list
}

func message(m protoreflect.Message, zeros bool) Object {
	object, fields := Object{}, m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if m.Has(field) || zeros && field.ContainingOneof() == nil {
			object = append(object, Field{key(field), fieldValue(field, m.Get(field), zeros)})
		}
	}
	if job, is := m.Interface().(*reprisev1.Job); is && job.GetShownState() != "" {
		return object.With("state", State(job))
	}
	return object
}

// State names a job's state.
func State(job *reprisev1.Job) string {
	if job.GetShownState() != "" && job.Setback == reprisev1.Setback_SETBACK_SUSPENDED {
		return "suspended"
	}
	return cmp.Or(job.GetShownState(), Name(job.GetState()))
}

// key names a field as it is written: a job's or fault's id by what it is, and a duration with its unit.
func key(field protoreflect.FieldDescriptor) string {
	switch name := string(field.Name()); {
	case field.FullName() == "reprise.v1.Job.id":
		return "job"
	case field.FullName() == "reprise.v1.Fault.id":
		return "fault"
	case field.Message() != nil && field.Message().FullName() == "google.protobuf.Duration":
		return name + "_s"
	default:
		return strings.TrimSuffix(name, "_json")
	}
}

func fieldValue(field protoreflect.FieldDescriptor, value protoreflect.Value, zeros bool) any {
	switch {
	case field.IsList():
		list := make([]any, value.List().Len())
		for i := range list {
			list[i] = single(field, value.List().Get(i), zeros)
		}
		return list
	case field.IsMap():
		entries := map[string]any{}
		value.Map().Range(func(k protoreflect.MapKey, v protoreflect.Value) bool {
			entries[k.String()] = single(field.MapValue(), v, zeros)
			return true
		})
		return entries
	}
	return single(field, value, zeros)
}

func single(field protoreflect.FieldDescriptor, value protoreflect.Value, zeros bool) any {
	switch field.Kind() {
	case protoreflect.EnumKind:
		if name := enumName(field.Enum(), value.Enum()); name != "" {
			return name
		}
		return nil
	case protoreflect.BytesKind:
		return hex.EncodeToString(value.Bytes())
	case protoreflect.DoubleKind, protoreflect.FloatKind:
		return Float(value.Float())
	case protoreflect.MessageKind:
		return nested(value.Message(), zeros)
	case protoreflect.StringKind:
		if strings.HasSuffix(string(field.Name()), "_json") {
			return embedded(value.String())
		}
	case protoreflect.Int64Kind:
		if field.ContainingMessage().FullName() == "reprise.v1.ReservationEvent" { // its start and end
			return instant(value.Int())
		}
	}
	return value.Interface()
}

func instant(nanoseconds int64) any {
	if nanoseconds == 0 {
		return nil
	}
	return Time(time.Unix(0, nanoseconds))
}

func nested(m protoreflect.Message, zeros bool) any {
	if !m.IsValid() {
		return nil
	}
	switch known := m.Interface().(type) {
	case *timestamppb.Timestamp:
		return Time(known.AsTime())
	case *durationpb.Duration:
		return known.AsDuration().Seconds()
	case *reprisev1.Payload:
		return Payload(known)
	}
	return message(m, zeros)
}

// Payload returns the value that a payload holds. Raw bytes become {"base64": ...}.
func Payload(p *reprisev1.Payload) any {
	if raw, ok := p.GetValue().(*reprisev1.Payload_Raw); ok {
		return Object{{"base64", base64.StdEncoding.EncodeToString(raw.Raw)}}
	}
	return embedded(vm.PlainFloats(p.GetJson()))
}

func embedded(text string) any {
	switch {
	case text == "":
		return nil
	case json.Valid([]byte(text)):
		return json.RawMessage(text)
	}
	return text
}

// Float returns a number, or its name if JSON has no such number.
func Float(f float64) any {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return strconv.FormatFloat(f, 'g', -1, 64)
	}
	return f
}

// EmittedFloat is Float, but gives a whole number a fraction. Readers would take it for an int, and some refuse one from 2⁶⁴.
func EmittedFloat(f float64) any {
	// JSON has an exponent from 1e21.
	if f == math.Trunc(f) && math.Abs(f) < 1e21 {
		return json.Number(strconv.FormatFloat(f, 'f', 1, 64))
	}
	return Float(f)
}

// Time writes a moment in the local zone, with its offset.
func Time(t time.Time) string { return t.Local().Format("2006-01-02T15:04:05.000000-07:00") }

// Name returns an enum value as a lower-case word, such as "succeeded", or "" if it is unspecified.
func Name(e protoreflect.Enum) string { return enumName(e.Descriptor(), e.Number()) }

func enumName(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return strconv.Itoa(int(number))
	}
	// Each value starts with the words of the enum's name, and each of those with a capital.
	name := string(value.Name())
	for _, letter := range enum.Name() {
		if unicode.IsUpper(letter) {
			_, name, _ = strings.Cut(name, "_")
		}
	}
	if name == "UNSPECIFIED" {
		return ""
	}
	return strings.ToLower(name)
}

// Text writes a value for a terminal, on one line. Characters that would move
// the cursor or restyle the terminal are escaped, since users choose them.
func Text(value any) string {
	text, isString := value.(string)
	if !isString {
		encoded, err := Marshal(value)
		if err != nil {
			return err.Error()
		}
		text = string(encoded)
	}
	var out strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return out.String()
}
