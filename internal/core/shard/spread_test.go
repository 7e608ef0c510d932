package shard

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestSavingIsSpreadByTheNumberOfCellsOrByTheirBytes(t *testing.T) {
	const ms = model.Time(time.Millisecond)
	for _, c := range []struct {
		cells int
		bytes int64
		span  model.Time
	}{{10, 1e3, 40 * ms}, {1000, 1e3, spreadMany}, {10, 5e6, 500 * ms}, {10, 1e9, spreadAtMost}} {
		slots := make([]*slot, c.cells)
		for i := range slots {
			slots[i] = &slot{governed: governed{away: true, savedBytes: c.bytes}}
		}
		var cp checkpoints
		cp.start(&marker{epoch: 1}, slots, 0)
		if half, end := cp.spread.spared(c.span/2), cp.spread.spared(c.span); half != c.cells/2 || end != 0 {
			t.Errorf("%+v: %d cells may wait halfway, and %d at the end", c, half, end)
		}
	}
}
