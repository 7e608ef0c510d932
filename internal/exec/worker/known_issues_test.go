package worker

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// No epoch settles while any lane is down.
func TestCrossingsThatTheirOwnLaneHasStampedHoldNobodyBack(t *testing.T) {
	knownbug.Fails(t, "wait for the other lanes")
	const each = 1 << 20
	c, g := restoredCopy(t, meansOf(t, 1<<40), nil), gate.New(0, 0)
	for epoch := range model.Epoch(maxUnsettled/each + 1) {
		c.Crossing(numbered(1, cellOf(9), epoch+1, each), false)
		exchange(c, g)
		g.Stamped(1, uint64(epoch+1))
		exchange(c, g)
	}
	if unstamped := c.outputs.book.CrossingBytes(); unstamped != 0 {
		t.Fatalf("%d bytes are not stamped", unstamped)
	}
	if waiting := c.outbox.hoarders(0); len(waiting) > 0 {
		t.Errorf("cells %v wait for the other lanes", waiting)
	}
}
