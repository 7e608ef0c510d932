// Package ceilings decides how far busy cells are slowed, and how many messages those with a backlog get. Each worker asks for the pace that its own cores can keep.
// Every output takes two copies, so a cell gets the pace that two of them can keep, and a third slows nobody.
package ceilings

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// unlimited is the pace of a copy that keeps up without asking for a ceiling.
const unlimited = math.MaxUint32

// Copy is one of those that run a shard.
type Copy struct {
	Worker model.NodeID
	// KeepsUp is false for one that is dead, loading or well behind another. Its silence then says nothing of its pace.
	KeepsUp bool
}

// Table holds what the workers of one lane have asked for. The zero value is ready.
type Table struct {
	cells map[model.CellID]*slowed
}

type slowed struct {
	wishes map[model.NodeID]*wish
	// granted is the last ceiling that Decide returned, or 0.
	granted uint32
}

type wish struct {
	millicores uint32
	until      time.Duration
	// fresh says that Decide has not seen it.
	fresh bool
	from  *journalpb.Overload
}

// Ask replaces a worker's wishes for the cells that it names.
func (t *Table) Ask(worker model.NodeID, asked *journalpb.Overload, now time.Duration) {
	if t.cells == nil {
		t.cells = map[model.CellID]*slowed{}
	}
	for _, c := range asked.Ceilings {
		id := model.CellID(c.Cell)
		if t.cells[id] == nil {
			t.cells[id] = &slowed{wishes: map[model.NodeID]*wish{}}
		}
		if delete(t.cells[id].wishes, worker); c.Millicores > 0 {
			t.cells[id].wishes[worker] = &wish{c.Millicores, now + cell.CeilingLife, true, asked}
		}
	}
}

// Decide returns the ceilings that have changed or been renewed since its last call, or nil.
func (t *Table) Decide(now time.Duration, copies func(shard int) []Copy) *journalpb.Overload {
	var decided journalpb.Overload
	for _, id := range slices.Sorted(maps.Keys(t.cells)) {
		s := t.cells[id]
		maps.DeleteFunc(s.wishes, func(_ model.NodeID, w *wish) bool { return now >= w.until })
		ceiling, binding := s.pace(copies(id.Shard()))
		if ceiling != s.granted || slices.ContainsFunc(binding, func(w *wish) bool { return w.fresh && w.millicores == ceiling }) {
			s.granted = ceiling
			decided.Ceilings = append(decided.Ceilings, &journalpb.Overload_Ceiling{Cell: uint64(id), Millicores: ceiling})
			press(&decided, binding)
		}
		for _, w := range s.wishes {
			w.fresh = false
		}
		if len(s.wishes) == 0 {
			delete(t.cells, id)
		}
	}
	if len(decided.Ceilings) == 0 {
		return nil
	}
	slices.Sort(decided.Owners)
	return &decided
}

// Swamped returns the workers that cannot keep up with a cell, and whose twins cannot either.
func (t *Table) Swamped() (workers []model.NodeID) {
	for _, s := range t.cells {
		if s.granted > 0 {
			workers = slices.AppendSeq(workers, maps.Keys(s.wishes))
		}
	}
	slices.Sort(workers)
	return slices.Compact(workers)
}

// pace returns the ceiling that the second fastest copy needs, or 0, and the wishes for that one or a lower one.
func (s *slowed) pace(copies []Copy) (ceiling uint32, binding []*wish) {
	binding = fromSecond(copies, &wish{millicores: unlimited}, func(worker model.NodeID) *wish { return s.wishes[worker] }, func(w *wish) uint32 { return w.millicores })
	if len(binding) == 0 {
		return 0, nil
	}
	return binding[0].millicores, binding
}

// fromSecond returns the wishes of the second fastest copy and of all slower ones, or nothing if that copy keeps up without any.
func fromSecond[W any, P cmp.Ordered](copies []Copy, none *W, wishOf func(model.NodeID) *W, pace func(*W) P) (binding []*W) {
	for _, c := range copies {
		if w := wishOf(c.Worker); w != nil {
			binding = append(binding, w)
		} else if c.KeepsUp {
			binding = append(binding, none)
		}
	}
	slices.SortStableFunc(binding, func(a, b *W) int { return cmp.Compare(pace(b), pace(a)) })
	if len(binding) > 1 {
		binding = binding[1:]
	}
	if len(binding) > 0 && binding[0] == none {
		return nil
	}
	return binding
}

// press adds the owners whom all those workers find short of cores.
func press(decided *journalpb.Overload, binding []*wish) {
	for _, w := range binding {
		decided.NewcomerMillicores = max(decided.NewcomerMillicores, w.from.NewcomerMillicores)
		for _, owner := range w.from.Owners {
			doubts := func(other *wish) bool { return !slices.Contains(other.from.Owners, owner) }
			if !slices.Contains(decided.Owners, owner) && !slices.ContainsFunc(binding, doubts) {
				decided.Owners = append(decided.Owners, owner)
			}
		}
	}
}
