package shard

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/cell"
)

// patienceFuel is the most work after which light cells that wait at a mix stop waiting for company.
const patienceFuel = sliceFuel / 10

// group is a few cells whose turns overlap. Each pauses just before a long mix, and running those mixes
// together takes little longer than running one. Like any order of turns, this changes no output.
//
// Light cells keep joining as others finish. Heavy ones share one slice, which is all that light ones may wait.
type group struct {
	paused []*slot
	heavy  bool
	seats  int   // for heavy cells that have yet to join
	share  int64 // the fuel for each cell's turn
	// The Set's fuel when the group began, and when its mixes last ran.
	began, mixed int64
}

// beginGroup returns the first cell of a new group.
func (s *Set) beginGroup(heavy bool) *slot {
	s.group = group{paused: s.group.paused, heavy: heavy, share: sliceFuel, began: s.fuel, mixed: s.fuel}
	if g := &s.group; heavy {
		g.seats = min(s.heavy.len(), cell.OverlapWidth)
		g.share /= int64(g.seats)
	}
	return s.joinGroup()
}

func (s *Set) joinGroup() *slot {
	from := &s.light
	if s.group.heavy {
		from = &s.heavy
		s.group.seats--
	}
	sl := from.pop()
	sl.turnFuel = s.group.share
	return sl
}

// mayGrow reports whether another cell is there to join the group.
func (s *Set) mayGrow() bool {
	if s.group.heavy {
		return s.group.seats > 0
	}
	return s.lightIsNext()
}

// pause keeps the rest of a cell's turn for later.
func (s *Set) pause(sl *slot) {
	sl.queued = true
	s.group.paused = append(s.group.paused, sl)
}

// nextInGroup returns the cell that runs next, or nil if the group is over.
func (s *Set) nextInGroup() *slot {
	g := &s.group
	if g.heavy && s.fuel-g.began >= sliceFuel { // some have overdrawn their shares
		for _, sl := range g.paused {
			s.heavy.push(sl)
		}
		g.paused, g.seats = slices.Delete(g.paused, 0, len(g.paused)), 0
	}
	next := slices.IndexFunc(g.paused, func(sl *slot) bool { return !sl.cell.AtMix() })
	switch n := len(g.paused); {
	case next >= 0: // the end of a Run cut its turn
	case s.mayGrow() && (g.heavy || n > 0 && n < cell.OverlapWidth && s.fuel-g.mixed < patienceFuel):
		return s.joinGroup()
	case n == 0:
		return nil
	default:
		var cells [cell.OverlapWidth]*cell.Cell
		for i, sl := range g.paused {
			cells[i] = sl.cell
		}
		next, g.mixed = cell.Overlap(cells[:n]), s.fuel
	}
	sl := g.paused[next]
	g.paused = slices.Delete(g.paused, next, next+1)
	return sl
}
