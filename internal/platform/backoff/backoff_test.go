package backoff

import (
	"math"
	"testing"
)

func TestWaitsDoubleUpToTheMostAndNeverOverflow(t *testing.T) {
	waits, last := Waits[int64]{First: 3, Most: 20}, int64(0)
	for n, want := range []int64{3, 6, 12, 20, 20} {
		if last = waits.After(last); last != want || waits.Nth(n) != want {
			t.Errorf("wait %d is %d, or by its number %d, want %d", n, last, waits.Nth(n), want)
		}
	}
	if got := (Waits[int64]{First: 3, Most: math.MaxInt64}).Nth(math.MaxInt); got != math.MaxInt64 {
		t.Errorf("the last wait is %d", got)
	}
}
