package worker

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A cell waits while too many of its crossings are on their way. That bounds the worker's buffers
// when a lane is down, and what another job's crossing can find ahead of it when the lane is up.
const (
	cellInFlight = 2 << 20
	// Past copyInFlight in all, or while the worker is jammed, every cell with a crossing on its way waits.
	copyInFlight = 32 << 20
	// crossingWeight is what each counts for besides its body.
	crossingWeight = 256
	// A byte for the grid counts as gridWeight, since one goroutine answers the requests of all jobs.
	gridWeight = 64

	// Going through the unstamped crossings takes longest when the lane is behind, and the cores can least be spared.
	// So each one past the first fewUnstamped puts the next count off by recountGap, some hundred times what it costs.
	fewUnstamped = 64
	recountGap   = 4 * time.Microsecond
)

// throttle goes from the manager to a copy, and lists the cells that must wait.
type throttle []model.CellID

// inFlight is the state of one copy's limits.
type inFlight struct {
	weight    int // of its unstamped crossings
	throttled throttle
	countAt   time.Duration
}

func weightOf(in *model.Input) int {
	if in.Cell == model.Grid {
		return crossingWeight + gridWeight*len(in.Body)
	}
	return crossingWeight + len(in.Body)
}

// recount releases held crossings. It returns the cells that must wait, and whether they have changed.
func (s *sentCrossings) recount(now time.Duration, jammed bool) (cells throttle, changed bool) {
	limit := cellInFlight
	if s.weight > copyInFlight || jammed {
		limit = 0
	}
	if s.weight <= limit && len(s.throttled) == 0 && s.held == 0 || now < s.countAt {
		return nil, false
	}
	s.settle()
	s.countAt = now + time.Duration(len(s.unstamped)-fewUnstamped)*recountGap
	if s.weight > limit {
		weights := map[uint64]int{}
		for _, u := range s.unstamped {
			before := weights[u.Source]
			if weights[u.Source] += weightOf(&u.Input); before <= limit && weights[u.Source] > limit {
				cells = append(cells, model.CellID(u.Source))
			}
		}
		slices.Sort(cells)
	}
	changed = !slices.Equal(cells, s.throttled)
	s.throttled = cells
	return cells, changed
}
