package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// keptGaps is how many handovers the queue allows for within one window. It is part of the semantics.
const keptGaps = 16

// gaps has the start and end of an agent's latest waits for a successor, of which the last may be open. It is never changed in place.
// Unlike a window's refunds it follows from the agent's inputs alone, so the queue's order does not depend on which faults take effect.
type gaps []int64

func (g gaps) opened(now model.Time) gaps {
	return slices.Concat(g[max(len(g)-2*(keptGaps-1), 0):], gaps{int64(now), int64(never)})
}

func (g gaps) closed(now model.Time) gaps {
	if last := len(g) - 1; last > 0 && g[last] == int64(never) {
		return slices.Concat(g[:last], gaps{int64(now)})
	}
	return g
}

// outside returns how much of a span lies in none of them.
func (g gaps) outside(span spans.Span) model.Time {
	length := span.Length()
	for i := 1; i < len(g); i += 2 {
		length -= span.Within(spanBetween(g[i-1], g[i])).Length()
	}
	return length
}
