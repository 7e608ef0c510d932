package workload

import (
	"testing"
	"time"
)

func TestLivesPassFasterOnlyDuringARush(t *testing.T) {
	w := &Workload{DurationS: 50}
	w.Overload(Rush, 3) // from 10 to 40 s
	for _, c := range []struct{ at, life, want time.Duration }{{0, 10, 10}, {8, 8, 12}, {20, 6, 22}, {39, 5, 42}, {0, 101, 41}, {40, 3, 43}} {
		if got := w.LifeEnd(c.at*time.Second, c.life*time.Second); got != c.want*time.Second {
			t.Errorf("a life of %d s from %d s ends at %v, want %d s", c.life, c.at, got, c.want)
		}
	}
}
