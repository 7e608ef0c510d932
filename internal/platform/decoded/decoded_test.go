package decoded

import (
	"bytes"
	"encoding/json"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// checkWeight compares a weight with what the decoded value keeps in use.
func checkWeight(t *testing.T, name string, weight int, text []byte, decode func() any) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	value := decode()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(value)
	runtime.KeepAlive(text)
	if held := int(after.HeapAlloc) - int(before.HeapAlloc); held > weight*3/2+2*len(text) || weight > 2*held {
		t.Errorf("%s: %d bytes weigh %d, and decode to %d", name, len(text), weight, held)
	}
}

func TestAMessageWeighsAboutWhatItDecodesTo(t *testing.T) {
	const many = 50_000
	message := &reprisev1.ClientMessage{Job: 1, Seq: 1, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "1"}}}
	submit := &reprisev1.JobCall{Kind: &reprisev1.JobCall_Submit{Submit: &reprisev1.SubmitRequest{Spec: new(reprisev1.JobSpec)}}}
	for name, m := range map[string]proto.Message{
		"empty files":  &reprisev1.KeepFilesRequest{Files: slices.Repeat([]*reprisev1.FileLayout{{}}, many)},
		"empty pieces": &reprisev1.KeepFilesRequest{Files: []*reprisev1.FileLayout{{Pieces: make([][]byte, many)}}},
		"messages":     &reprisev1.SendRequest{Messages: slices.Repeat([]*reprisev1.ClientMessage{message}, many)},
		"submissions":  &reprisev1.ChangeJobsRequest{Calls: slices.Repeat([]*reprisev1.JobCall{submit}, many)},
		"numbers":      &reprisev1.JobSpec{After: make([]uint64, many)},
		"marks in a text": &reprisev1.SubmitRequest{
			Source: strings.Repeat(`\","spec":{"links":["`, many), Spec: &reprisev1.JobSpec{ArgsJson: `\`, Links: make([]string, 10*many)},
		},
	} {
		shape := OfMessage(m.ProtoReflect().Descriptor())
		decoding := func(decode func([]byte, proto.Message) error, data []byte) func() any {
			return func() any {
				fresh := m.ProtoReflect().New().Interface()
				if err := decode(data, fresh); err != nil {
					t.Fatal(err)
				}
				return fresh
			}
		}
		binary, _ := proto.Marshal(m)
		checkWeight(t, name, shape.Binary(binary), binary, decoding(proto.Unmarshal, binary))
		text, _ := protojson.Marshal(m)
		text = bytes.Replace(text, []byte(`"files"`), []byte(`"\u0066iles"`), 1)
		checkWeight(t, name+" in JSON", shape.JSON(text), text, decoding(protojson.Unmarshal, text))
	}
}

func TestAListIsWeighedHoweverItIsWritten(t *testing.T) {
	type Inner struct {
		Files []struct{ Name, Form, Kind string } `json:"files"`
	}
	type outer struct{ Inner }
	for _, name := range []string{"files", "FILES", `fi\u006ces`, "fileſ"} {
		for _, element := range []string{"{}", "0", `""`, "null", "[[]]"} {
			text := []byte(`{"other":[{"files":[1]}],"` + name + `" : [` + strings.Repeat(element+",", 50_000) + "{}]}")
			checkWeight(t, name+" of "+element, Of[outer]().JSON(text), text, func() any {
				value := new(outer)
				_ = json.Unmarshal(text, value) // It goes on past elements of the wrong type.
				return value
			})
		}
	}
}

func TestAnyBytesHaveAWeight(t *testing.T) {
	shape := OfMessage(new(reprisev1.ChangeJobsRequest).ProtoReflect().Descriptor())
	for _, text := range []string{"", `{"calls":[{"\`, `{"`, `{[`, "\x0a\xff", "\x0a\x02\x0a", strings.Repeat("[", 8<<20), strings.Repeat("\x0b", 8<<20)} {
		if weight := max(shape.JSON([]byte(text)), shape.Binary([]byte(text))); weight > 1<<10 {
			t.Errorf("%.20q weighs %d", text, weight)
		}
	}
}
