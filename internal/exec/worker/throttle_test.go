package worker

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
)

func crossingOf(job int, to model.CellID, epoch model.Epoch, bytes int) model.Input {
	return model.Input{Kind: model.KindCrossing, Cell: to, Source: uint64(cellOf(job)), Epoch: epoch, Body: make([]byte, bytes)}
}

func TestOnlyCellsPastTheirLimitWaitAndOnlyUntilTheirStamps(t *testing.T) {
	const limit, gridLimit = 2 << 20, 32 << 10
	c, g := restoredCopy(t, meansOf(t, 1<<40), nil), gate.New(0, 0)
	c.Crossing(numbered(1, cellOf(9), 1, limit), false)
	c.Crossing(numbered(2, cellOf(9), 1, gridLimit), false)
	c.Crossing(numbered(3, model.Grid, 1, gridLimit), false)
	if exchange(c, g); !slices.Equal(c.governor.unstamped, []model.CellID{cellOf(1), cellOf(3)}) {
		t.Fatalf("cells %v wait", c.governor.unstamped)
	}
	g.Stamped(1, 2)
	g.Stamped(model.ControlLane, 1)
	if exchange(c, g); len(c.governor.unstamped) > 0 || c.outputs.book.CrossingBytes() != 0 {
		t.Errorf("cells %v still wait, with %d bytes", c.governor.unstamped, c.outputs.book.CrossingBytes())
	}
}

func TestAFullOutboxHoldsUpItsLargeSendersUntilTheySettle(t *testing.T) {
	o := outboxOf(t, 1<<40, crossingOf(1, cellOf(9), 5, maxUnsettled), crossingOf(2, cellOf(9), 5, 100))
	if before, after := o.hoarders(4), o.hoarders(5); !slices.Equal(before, []model.CellID{cellOf(1)}) || len(after) > 0 {
		t.Errorf("cells %v wait before the epoch has settled, and %v after", before, after)
	}
}
