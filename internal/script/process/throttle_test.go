package process

import (
	"fmt"
	"testing"
)

func TestALookThatMissesAChildDoesNotChargeItsLifeAgain(t *testing.T) {
	pace := newThrottle(1)
	see := func(ticks int) {
		pace.hold(&look{at: pace.lookedAt.Add(watchEvery), stats: []string{fmt.Sprintf("1 (python) R 0 0 0 0 0 0 0 0 0 0 0 0 %d 0", ticks)}})
	}
	for ticks := 0; ticks <= 6000; ticks += 10 {
		see(ticks)
	}
	see(0)
	if see(6010); pace.holds() {
		t.Fatalf("a script that kept to its core is stopped for %v", -pace.credit)
	}
	for ticks := 0; ticks <= 1200; ticks += 40 {
		see(ticks)
	}
	if !pace.holds() {
		t.Error("a child that was never collected pays for later ones")
	}
}
