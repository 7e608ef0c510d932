package slack

import (
	"testing"
	"time"
)

func TestOnlyARateThatHasNotLastedIsABurst(t *testing.T) {
	var b Bursts
	var now time.Duration
	for _, step := range []struct {
		perMilli int
		during   time.Duration
		burst    bool
	}{{0, time.Minute, false}, {10, 100 * ms, true}, {10, 4 * time.Second, false}, {12, time.Second, false}, {30, 2 * time.Second, true}, {10, 100 * ms, false}} {
		for end := now + step.during; now < end; now += ms {
			b.Note(now, step.perMilli)
		}
		if b.Now(now) != step.burst {
			t.Errorf("after %+v, a burst is %t", step, !step.burst)
		}
	}
}
