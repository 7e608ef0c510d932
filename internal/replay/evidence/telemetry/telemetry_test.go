package telemetry

import (
	"bytes"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func written(t *testing.T, newWriter func(io.Writer) Writer) ([]Row, []byte) {
	block := &reprisev1.Block{Epoch: 9, Job: 3, Part: 1, Time: timestamppb.New(time.Unix(1800000000, 123456789))}
	for _, emitted := range []*reprisev1.Telemetry{
		{Name: "n", Ints: []int64{0, math.MinInt64}},
		{Name: "θ", Floats: []float64{0, math.Inf(-1)}, Process: 2},
		{Name: "print", Value: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "{\"a\":\n\"<b>\"}"}}},
		{Name: "raw", Value: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: []byte{0, 255}}}},
		{Name: "none"},
	} {
		block.Records = append(block.Records, &reprisev1.Record{Kind: &reprisev1.Record_Telemetry{Telemetry: emitted}}, &reprisev1.Record{})
	}
	var file bytes.Buffer
	rows, out := Rows(nil, block), newWriter(&file)
	if _, err := out.Write(rows); err != nil {
		t.Fatal(err)
	}
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	return rows, file.Bytes()
}

func TestParquetKeepsEveryValue(t *testing.T) {
	want, file := written(t, NewParquet)
	got, err := parquet.Read[Row](bytes.NewReader(file), int64(len(file)))
	if err != nil || len(got) != 7 || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestJSONLinesHasOneLineForEachValue(t *testing.T) {
	_, file := written(t, NewJSONLines)
	want := []string{
		`0,"name":"n","value":0}`, `0,"name":"n","value":-9223372036854775808}`, `2,"name":"θ","value":0.0}`, `2,"name":"θ","value":"-Inf"}`,
		`0,"name":"print","value":{"a":"<b>"}}`, `0,"name":"raw","value":{"base64":"AP8="}}`, `0,"name":"none","value":null}`,
	}
	var got []string
	for line := range strings.Lines(string(file)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), `"epoch":9,"job":3,"part":1,"process":`)
		got = append(got, rest)
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got\n%s", file)
	}
}
