package floods

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
)

func TestOnlyACellThatWillNotSoonCatchUpIsNamed(t *testing.T) {
	for _, c := range []struct {
		what  string
		lag   time.Duration
		speed float64
		named bool
	}{
		{"a little late", 900 * time.Millisecond, 1, false},
		{"after an election", 2 * time.Second, 1.5, false},
		{"from a checkpoint", 30 * time.Second, 5, false},
		{"standing still", 0, 0, true},
		{"losing ground", 30 * time.Second, 0.6, true},
		{"hardly gaining", 30 * time.Second, 1.1, true},
	} {
		var w Watch
		named, now := false, time.Duration(0)
		for ; now < 10*time.Second; now += 250 * time.Millisecond {
			present := model.Time(c.lag + now)
			w.Note(now, present, []shard.Sender{{Cell: 1, At: min(present, model.Time(c.speed*float64(now)))}})
			named = named || len(w.Named(now)) > 0
		}
		if named != c.named {
			t.Errorf("%s, it is named: %v", c.what, named)
		}
		if len(w.Named(now+2*forgottenAfter)) > 0 {
			t.Errorf("%s, it is still named when its copy has gone", c.what)
		}
	}
}
