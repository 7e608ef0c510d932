package lane

import (
	"testing"
	"time"
)

func TestOnlyWaitsOneAfterAnotherMakeATwinTardy(t *testing.T) {
	const late = 4 * promptWithin
	var c claims
	var now time.Duration
	var next uint64
	// round has one copy claim some marks twice, and its twin do the same after a delay.
	round := func(marks uint64, delay time.Duration) int {
		for _, by := range []claim{{1, 1}, {2, 2}} {
			for i := range 2 * marks {
				c.second(0, next+i%marks, by, now)
			}
			now += delay
		}
		next += marks
		return c.delays[0].count
	}
	if count := round(100, late); count != 1 {
		t.Errorf("one pause counts %d times", count)
	}
	if round(1, late); round(1, late) != tardyAfter {
		t.Errorf("three waits count as %v", c.delays[0])
	}
	if count := round(1, promptWithin); count != 0 {
		t.Errorf("a twin that is prompt again still has %d against it", count)
	}
}
