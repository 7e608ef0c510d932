package ceilings

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// A worker names its floods with each hello, and its word holds for floodsLife.
	floodsLife = 2 * time.Second
	// A brake is renewed well before it lapses.
	renewBrakeAfter = cell.BrakeLife / 3
)

// Brakes stops the messages of cells that no two copies keep up with. The zero value is ready.
type Brakes struct {
	words map[model.NodeID]floods
	// brakedAt is when each cell's brake was last asked for.
	brakedAt map[model.CellID]time.Duration
	// freed are those that some copy has since found current. Their brakes may be an earlier leader's, or the control lane's.
	freed []uint64
}

type floods struct {
	cells []uint64
	until time.Duration
}

// Hear replaces the cells that a worker names, which are in order.
func (b *Brakes) Hear(worker model.NodeID, cells, freed []uint64, now time.Duration) {
	b.freed = append(b.freed, freed...)
	if b.words == nil {
		b.words, b.brakedAt = map[model.NodeID]floods{}, map[model.CellID]time.Duration{}
	}
	if delete(b.words, worker); len(cells) > 0 {
		b.words[worker] = floods{cells, now + floodsLife}
	}
}

// Len returns the number of cells that have a brake.
func (b *Brakes) Len() int { return len(b.brakedAt) }

// Decide returns the brakes that are new, due for renewal or released, or nil.
func (b *Brakes) Decide(now time.Duration, copies func(shard int) []Copy) *journalpb.Overload {
	maps.DeleteFunc(b.words, func(_ model.NodeID, w floods) bool { return now >= w.until })
	cells := slices.Collect(maps.Keys(b.brakedAt))
	for _, w := range b.words {
		for _, id := range w.cells {
			cells = append(cells, model.CellID(id))
		}
	}
	freed := map[model.CellID]bool{}
	for _, id := range b.freed {
		cells, freed[model.CellID(id)] = append(cells, model.CellID(id)), true
	}
	b.freed = nil
	slices.Sort(cells)
	var decided journalpb.Overload
	for _, id := range slices.Compact(cells) {
		at, braked := b.brakedAt[id]
		switch wanted := b.seconded(id, copies(id.Shard())); {
		case wanted && (!braked || now-at >= renewBrakeAfter):
			b.brakedAt[id], decided.Braked = now, append(decided.Braked, uint64(id))
		case !wanted && (braked || freed[id]):
			delete(b.brakedAt, id)
			decided.Released = append(decided.Released, uint64(id))
		}
	}
	if len(decided.Braked)+len(decided.Released) == 0 {
		return nil
	}
	return &decided
}

// seconded reports whether two copies name a cell, and no two keep up with it. One copy's word, as after its worker's return, is not enough
// even if another is some epochs behind for a moment: a brake can make a service's callers wait for a second.
func (b *Brakes) seconded(id model.CellID, copies []Copy) bool {
	stopped, free, names := 0, 1, 0
	wishOf := func(worker model.NodeID) *int {
		if _, named := slices.BinarySearch(b.words[worker].cells, uint64(id)); named {
			names++
			return &stopped
		}
		return nil
	}
	return len(fromSecond(copies, &free, wishOf, func(pace *int) int { return *pace })) > 0 && names >= 2
}
