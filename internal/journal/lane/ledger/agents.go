package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// maxGuardedCells is how many of a lane's latest cells it keeps the agents of, even once their jobs have ended.
	maxGuardedCells = 1 << 15
	// unguardedFor lets in the last results of windows from before every cell was guarded. The grid names the agents of those that remain.
	unguardedFor = model.Time(10 * time.Minute)
	// earlierAgents stands in a cell's list for those that it had before it was guarded. It lets in any for that long.
	earlierAgents = 0
)

// unguardedKey names the time until which cells that were named no agent take anyone's results. It is kept like a stream.
var unguardedKey = streamKey{kind: uint64(model.KindDecision)}

// cellAgents are the agents that decisions have named to each cell since its start. Results wait for the epoch
// of their window's grant, in which the grid names their agent. So those of any other agent are forged.
type cellAgents struct {
	// named lists are never changed in place.
	named map[model.CellID][]uint32
	// started holds the keys of named, oldest first.
	started []model.CellID
}

// strict reports whether a cell that is not listed takes no results.
func (s *Streams) strict() bool {
	_, lenient := s.last[unguardedKey]
	return s.rules.GuardsEveryCell() && !lenient
}

// foreign passes the empty input for no job, which takes the place of results that were refused.
func (s *Streams) foreign(in *model.Input) bool {
	named, guarded := s.agents.named[in.Cell]
	if in.Cell.Job() == 0 && len(in.Body) == 0 || !s.strict() && slices.Contains(named, earlierAgents) {
		return false
	}
	return (guarded || s.strict()) && !slices.Contains(named, uint32(model.SourceNode(in.Source)))
}

// advanceGuard follows a marker, which may be the lane's first.
func (s *Streams) advanceGuard(before rules.Set, first bool) {
	if s.rules.GuardsEveryCell() && !before.GuardsEveryCell() && !first {
		s.last[unguardedKey] = position{touched: int64(s.now + unguardedFor)}
	} else if at, lenient := s.last[unguardedKey]; lenient && at.touched <= int64(s.now) {
		delete(s.last, unguardedKey)
	}
}

func (s *Streams) noteAgents(in *model.Input) {
	a, every := &s.agents, s.rules.GuardsEveryCell()
	for _, decision := range fields(in.Body) {
		named, guarded := a.named[in.Cell]
		agent, starts := skim(decision)
		if !guarded && (starts && !s.strict() || agent != 0 && every) {
			if guarded = true; !every && len(a.started) == maxGuardedCells {
				delete(a.named, a.started[0])
				a.started = a.started[1:]
			}
			if !starts && !s.strict() {
				named = []uint32{earlierAgents}
			}
			a.guard(in.Cell, named)
		}
		if guarded && agent != 0 && !slices.Contains(named, agent) {
			a.named[in.Cell] = append(slices.Clip(named), agent)
		}
	}
}

func (a *cellAgents) guard(cell model.CellID, named []uint32) {
	a.named[cell], a.started = named, append(a.started, cell)
}

// surplus returns the cells that are kept only until their jobs have ended.
func (a *cellAgents) surplus() []model.CellID {
	return a.started[:max(0, len(a.started)-maxGuardedCells)]
}

func (a *cellAgents) appendSurplusJobs(jobs []uint64) []uint64 {
	for _, cell := range a.surplus() {
		jobs = append(jobs, uint64(cell.Job()))
	}
	return jobs
}

// forgetEnded takes jobs in order.
func (a *cellAgents) forgetEnded(jobs []uint64) {
	surplus := a.surplus()
	if len(surplus) == 0 {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(surplus), func(cell model.CellID) bool {
		_, ended := slices.BinarySearch(jobs, uint64(cell.Job()))
		if ended {
			delete(a.named, cell)
		}
		return ended
	})
	a.started = append(kept, a.started[len(surplus):]...)
}

func (a *cellAgents) clone() cellAgents {
	return cellAgents{maps.Clone(a.named), slices.Clone(a.started)}
}

func (a *cellAgents) save() *journalpb.CellAgents {
	if len(a.started) == 0 {
		return nil
	}
	saved, before := new(journalpb.CellAgents), model.CellID(0)
	for _, cell := range a.started {
		named := a.named[cell]
		saved.Steps, before = append(saved.Steps, int64(cell-before)), cell
		saved.Counts, saved.Agents = append(saved.Counts, uint32(len(named))), append(saved.Agents, named...)
	}
	return saved
}

func loadCellAgents(saved *journalpb.CellAgents) cellAgents {
	a, cell, rest := cellAgents{named: map[model.CellID][]uint32{}}, model.CellID(0), saved.GetAgents()
	for i, count := range saved.GetCounts() {
		if i == len(saved.Steps) || int(count) > len(rest) {
			break // The cells that are left go unguarded.
		}
		cell += model.CellID(saved.Steps[i])
		a.guard(cell, rest[:count])
		rest = rest[count:]
	}
	return a
}
