package simulated_test

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// wide has outcomes of 1,000 bits, 40 of them random.
const wide = "qubit q; bit[1000] c; for int i in [0:39] { h q; c[i] = measure q; }"

func (b *bench) wantError(want string) {
	b.Helper()
	if len(b.answers) != 1 || b.answers[0].Flags != model.FlagLast|model.FlagError || !strings.Contains(string(b.answers[0].Payload), want) {
		b.Fatalf("got %d answers, %.200v; want an error with %q", len(b.answers), b.answers, want)
	}
}

func TestACommandLongerThanItsWindowSpendsNoTime(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 0.5}, func(b *bench) {
		b.window = 10 * time.Second
		b.start(quantumDevice, object{"program": flipFirst, "shots": 21})
		b.pollFor(time.Millisecond)
		b.wantError("needs 10.5 s, and its window is 10 s long; shots that fit: 18")
		if counts := b.decode(b.run(quantumDevice, object{"program": flipFirst, "shots": 19})).Counts; counts["01"] != 19 {
			t.Errorf("a command that fits gave %v", counts)
		}
	})
}

func TestACommandThatUsedAWholeWindowSaysSo(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 1}, func(b *bench) {
		b.window = 10 * time.Second
		b.late = time.Second / 2
		window := b.start(quantumDevice, object{"program": flipFirst, "shots": 10})

		b.pollFor(time.Duration(window.End - now()))
		b.driver.Release(now(), window)
		b.pollFor(time.Second)
		b.wantError("needs more than its window of 10 s")
		if b.answers[0].At >= window.End {
			t.Error("the agent would drop an answer from outside the window")
		}
	})
}

func TestLargeResults(t *testing.T) {
	withBench(t, map[string]float64{"shot_s": 0.001}, func(b *bench) {
		if counts := b.decode(b.run(quantumDevice, object{"program": wide, "shots": 15_000})).Counts; len(counts) < 14_990 {
			t.Errorf("%d outcomes of 15,000", len(counts))
		}
		b.start(quantumDevice, object{"program": wide, "shots": 100_000})
		b.pollFor(5 * time.Second)
		b.wantError("over the limit of 15 MiB unless streamed; shots that fit: 15519")

		outcome := b.run(quantumDevice, object{"program": wide, "shots": 16_000, "stream": true})
		if string(outcome.Payload) != `{"counts":null}` || len(b.answers) != 16_000 {
			t.Errorf("%d shots, and then %.100s", len(b.answers), outcome.Payload)
		}
		narrow := object{"program": "qubit q; bit[1000] c; h q; c[0] = measure q;", "shots": 20_000}
		if counts := b.decode(b.run(quantumDevice, narrow)).Counts; len(counts) != 2 {
			t.Errorf("%d outcomes of one coin", len(counts))
		}
	})
}
