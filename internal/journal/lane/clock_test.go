package lane

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestOneWrongClockCannotSetLogicalTime(t *testing.T) {
	const right, hour = model.Time(100 * time.Hour), model.Time(time.Hour)
	for name, c := range map[string]struct {
		own   model.Time
		peers []model.Time
		want  model.Time
		known bool
	}{
		"alone":                  {right, nil, right, false},
		"a little ahead":         {right + 1000, []model.Time{right, right}, right + 1000, true},
		"far ahead":              {right + hour, []model.Time{right, right}, right, true},
		"far behind":             {right - hour, []model.Time{right, right}, right, true},
		"far ahead of one peer":  {right + hour, []model.Time{right}, right, true},
		"the only peer is ahead": {right, []model.Time{right + hour}, right, true},
	} {
		var known clocks
		for i, reading := range c.peers {
			known.add(model.NodeID(i+2), reading, 0)
		}
		if got, ok := known.now(1, c.own, 0, 3); got != c.want || ok != c.known {
			t.Errorf("%s: got %d, %t", name, got, ok)
		}
	}
}
