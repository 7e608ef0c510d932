package worker

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A copy's memory is told apart in that many portions, whatever the number of its cells.
	portions = 16
	// Owners are told apart once the cells fill one part in filledOf of the worker's share. A full cluster's workers are past half.
	filledOf = 4
)

// census goes from a copy to the manager when it has changed.
type census struct {
	of       *placedCopy
	cells    int
	portions []shard.Portion
}

func (c *shardCopy) sendCensus() {
	next := census{of: c.placed, cells: c.cells.Len()}
	if c.governor.pool.Filling() || c.cells.Spilled() > 0 {
		next.portions = c.cells.Portions(portions)
	}
	if last := &c.governor.census; next.cells != last.cells || !slices.Equal(next.portions, last.portions) {
		*last = next
		c.env.Send(actor.Addr{Node: c.env.Self().Node, Port: actor.PortMain}, next)
	}
}

// holdings is the part of the manager that knows whose cells hold its memory.
type holdings struct {
	// owners has the jobs that hold a portion. Those that the grid has yet to name have "".
	owners map[model.JobID]string
}

func (h *holdings) learn(answer *meshpb.GridAnswer) {
	for _, job := range answer.Answer.GetJobs() {
		if _, wanted := h.owners[model.JobID(job.Id)]; wanted {
			h.owners[model.JobID(job.Id)] = job.Owner
		}
	}
}

// countHoldings returns the bytes of each owner, in order, and asks for the names that it lacks.
func (m *Manager) countHoldings() (list []*meshpb.Holding) {
	var held []shard.Portion
	var total int64
	for _, lane := range m.lanes {
		for _, c := range lane.copies {
			if c != nil {
				held, total = append(held, c.census.portions...), total+c.standing.bytes
			}
		}
	}
	if total < m.means.pool.Share()/filledOf {
		held = nil
	}
	owners, bytes := map[model.JobID]string{}, map[string]int64{}
	for _, p := range held {
		owners[p.Cell.Job()] = m.holdings.owners[p.Cell.Job()]
		bytes[owners[p.Cell.Job()]] += p.Bytes
	}
	m.holdings.owners = owners
	m.askWhose(slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(job model.JobID) bool { return owners[job] != "" }))
	for _, owner := range slices.Sorted(maps.Keys(bytes)) {
		list = append(list, &meshpb.Holding{Owner: owner, Bytes: uint64(bytes[owner])})
	}
	return list
}
