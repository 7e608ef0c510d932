package shard

import (
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// table finds the cells of a Set, by id and by when they wake.
type table struct {
	slots  []*slot // in no meaningful order
	byID   map[model.CellID]*slot
	timers timerHeap
	// spilled counts the slots with an image.
	spilled int
}

func (t *table) add(c *cell.Cell) *slot {
	sl := &slot{id: c.ID(), cell: c, index: len(t.slots), governed: governed{granted: plentyStep, step: plentyStep}}
	t.slots = append(t.slots, sl)
	t.byID[c.ID()] = sl
	return sl
}

func (t *table) drop(sl *slot) {
	if sl.account != nil {
		sl.account.Close()
	}
	sl.governed = governed{}
	t.timers.set(sl, 0)
	delete(t.byID, sl.id)
	last := len(t.slots) - 1
	t.slots[sl.index] = t.slots[last]
	t.slots[sl.index].index = sl.index
	t.slots[last] = nil
	t.slots = t.slots[:last]
}
