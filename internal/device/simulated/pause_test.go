package simulated_test

import (
	"testing"
	"time"
)

func TestACommandIsNotBlamedForItsAgentsPause(t *testing.T) {
	for _, polledAgain := range []bool{false, true} {
		withBench(t, map[string]float64{"shot_s": 1}, func(b *bench) {
			b.window, b.late = 10*time.Second, time.Second/2
			window := b.start(quantumDevice, object{"program": flipFirst, "shots": 10})
			b.pollFor(time.Second)
			if polledAgain {
				time.Sleep(3 * time.Second)
				b.pollFor(time.Duration(window.End - now()))
			}
			time.Sleep(time.Duration(window.End - now()))
			b.driver.Release(now(), window)
			b.pollFor(time.Second)
			if len(b.answers) > 0 {
				t.Errorf("the window's end should speak for itself, but the driver says %s", b.answers[0].Payload)
			}
		})
	}
}
