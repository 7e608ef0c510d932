package simulated_test

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const turned = "input float a; input float b; qubit q; bit[4] low; bit high; rx(pi * a / b) q; high = measure q;"

func TestASweepIsAnsweredWithItsRows(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 0.25}, func(b *bench) {
		for packed, want := range map[bool]string{
			false: `{"rows":[{"row":0,"shots":2,"counts":{"1 0000":2}},{"row":1,"shots":2,"counts":{"0 0000":2}}]}`,
			true:  `{"rows":[{"row":0,"shots":2,"registers":[1,4],"packed":"1010"},{"row":1,"shots":2,"registers":[1,4],"packed":"0000"}]}`,
		} {
			began := time.Now()
			got := b.run(quantumDevice, object{"program": turned, "shots": 2, "inputs": object{"a": []int{2, 4}, "b": 2}, "packed": packed})
			if took := time.Since(began); string(got.Payload) != want || took.Round(10*time.Millisecond) != time.Second {
				b.Errorf("got %s after %v, want %s after 1s", got.Payload, took, want)
			}
		}
	})
}

func TestRowsThatFinishedJustBeforeAFailureAreKept(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 1}, func(b *bench) {
		b.start(quantumDevice, object{"program": turned, "shots": 1, "inputs": object{"a": make([]int, 9), "b": 1}, "stream": true})
		time.Sleep(2500 * time.Millisecond)
		if err := b.driver.Control(now(), &reprisev1.ControlDeviceRequest{Target: "lab", Action: "fail"}); err != nil {
			b.Fatal(err)
		}
		if b.pollFor(time.Minute); len(b.answers) != 2 {
			b.Errorf("%d rows were reported, want 2", len(b.answers))
		}
	})
}

func TestABadSweepIsRefusedAtOnce(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 0.00001}, func(b *bench) {
		for want, request := range map[string]object{
			`input "a" has 2 values, and "b" has 1`:       {"inputs": object{"a": []int{1, 2}, "b": []int{1}}},
			`input "a" has 0 values`:                      {"inputs": object{"a": []int{}, "b": 1}},
			"from 1 to 100000 rows":                       {"inputs": object{"a": make([]int, 100_001), "b": 1}},
			`row 1 of input "a" is not a number`:          {"inputs": object{"a": []any{1, nil}, "b": 1}},
			`row 0 of input "a" is not a number`:          {"inputs": object{"a": [][]int{{1}}, "b": 1}},
			"row 1: line 1":                               {"inputs": object{"a": 1, "b": []int{1, 0}}, "shots": 1},
			"shots is 0":                                  {"inputs": object{"a": []int{1}, "b": 1}},
			"is 3600 s long; shots that fit: 32400":       {"inputs": object{"a": make([]int, 10_000), "b": 1}, "shots": 50_000},
			"15 MiB unless streamed; shots that fit: 779": {"inputs": object{"a": make([]int, 10_000), "b": 1}, "shots": 1000, "packed": true},
		} {
			request["program"] = turned
			began := time.Now()
			got := b.run(quantumDevice, request)
			if took := time.Since(began); got.Flags&model.FlagError == 0 || !strings.Contains(string(got.Payload), want) || took > 2*time.Millisecond {
				b.Errorf("got %.200s after %v, want %s", got.Payload, took, want)
			}
		}
	})
}
