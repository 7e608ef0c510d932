package provider

import (
	"encoding/json"
	"math"
	"testing"
	"time"
)

func TestAFloatStaysAFloat(t *testing.T) {
	type hertz float32
	type reading struct {
		Drive  hertz   `json:"drive"`
		Quoted float64 `json:"quoted,string"`
		Absent float64 `json:"absent,omitempty"`
	}
	for want, value := range map[string]any{
		`[25000000000000000000.0,1.0,0.5,2.5e+22,1]`: []any{2.5e19, 1.0, 0.5, 2.5e22, 1},
		`{"drive":5.0,"quoted":"2"}`:                 &reading{Drive: 5, Quoted: 2},
		`{"counts":{"0":3},"mean":3.0}`:              map[string]any{"mean": 3.0, "counts": map[string]any{"0": 3.0}},
		`[7,{"a":1},null,null,"AQ==",1000]`:          []any{json.Number("7"), json.RawMessage(`{"a": 1}`), nil, []int(nil), []byte{1}, time.Microsecond},
		`null`:                                       nil,
	} {
		if got, err := encode(value); string(got) != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
	if got, err := encode(math.NaN()); err == nil {
		t.Errorf("NaN gave %s", got)
	}
}
