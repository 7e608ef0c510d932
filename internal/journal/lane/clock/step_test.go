package clock

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestOnlyMostOfSeveralClocksPutTheTimeInDoubt(t *testing.T) {
	const hour = model.Time(time.Hour)
	// The leader reads clock 1, which is ahead. The others are given by their clocks' ids.
	for name, c := range map[string]struct {
		ahead, others []uint64
		want          bool
	}{
		"one machine":                  {[]uint64{1, 1, 1}, nil, false},
		"one machine and another":      {[]uint64{1, 1, 2}, nil, true},
		"clocks that have no ids":      {[]uint64{0, 0}, []uint64{0}, true},
		"as many side with the time":   {[]uint64{2, 3}, []uint64{4, 5, 6}, false},
		"nodes that share a dissenter": {[]uint64{2, 3}, []uint64{4, 4, 4, 4}, true},
	} {
		clocks := wallClocks{}
		for i, id := range append(c.ahead, c.others...) {
			reading := hour
			if i >= len(c.ahead) {
				reading = 1
			}
			clocks[model.NodeID(i+2)] = &wallClock{offsets: []model.Time{reading}, id: id}
		}
		if got := clocks.mostAhead(hour/2, ownClock{1, 1, hour}, 0); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
