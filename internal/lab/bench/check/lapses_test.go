package check

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/load"
)

func TestAWindowThatOpensOnTimeExplainsNoLapse(t *testing.T) {
	const start, now = int64(time.Second), int64(3 * time.Second)
	for _, c := range []struct {
		length, late time.Duration
		lost         bool
	}{
		{time.Second, time.Millisecond, false},
		{time.Second, 50 * time.Millisecond, true},
		{5 * time.Millisecond, time.Second, true},
	} {
		w := window{start: start, end: start + int64(c.length)}
		if lost := w.lostTo(load.Gap{End: start + int64(c.late)}, now); lost != c.lost {
			t.Errorf("a window of %v that opened %v late: lost is %v", c.length, c.late, lost)
		}
	}
}
