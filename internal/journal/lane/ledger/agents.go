package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxGuardedCells is how many of a lane's latest cells it keeps the agents of. A live cell also keeps its own.
const maxGuardedCells = 1 << 15

// cellAgents are the agents that decisions have named to each cell since its start. Results wait for the epoch
// of their window's grant, in which the grid names their agent. So those of any other agent are forged.
type cellAgents struct {
	// named lists are never changed in place.
	named map[model.CellID][]uint32
	// started holds the keys of named, oldest first.
	started []model.CellID
}

func (a *cellAgents) foreign(in *model.Input) bool {
	named, guarded := a.named[in.Cell]
	return guarded && !slices.Contains(named, uint32(model.SourceNode(in.Source)))
}

func (a *cellAgents) note(in *model.Input) {
	var all journalpb.Decisions
	if proto.Unmarshal(in.Body, &all) != nil {
		return // as its cell does
	}
	for _, d := range all.Decisions {
		named, guarded := a.named[in.Cell]
		agent := max(d.GetGranted().GetAgent(), d.GetShared().GetAgent(), d.GetSuccession().GetAgent(), d.GetAgent())
		if !guarded && d.GetStart() != nil {
			a.guard(in.Cell, nil)
		} else if guarded && agent != 0 && !slices.Contains(named, agent) {
			a.named[in.Cell] = append(slices.Clip(named), agent)
		}
	}
}

func (a *cellAgents) guard(cell model.CellID, named []uint32) {
	if len(a.started) == maxGuardedCells {
		delete(a.named, a.started[0])
		a.started = a.started[1:]
	}
	a.named[cell], a.started = named, append(a.started, cell)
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
