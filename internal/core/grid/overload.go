package grid

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// overload passes a worker's ceilings on to the parts that it names. The grid
// works out no share itself: one that depended on who is alive would let a fault change outsiders.
func (g *Grid) overload(worker model.NodeID, o *journalpb.Overload) {
	if !g.Rules().PacesCells() {
		return
	}
	for _, ceiling := range o.Ceilings {
		if p := g.parts[model.CellID(ceiling.Cell)]; p != nil && !p.job.stopped {
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: uint32(worker), Millicores: ceiling.Millicores}}}, p)
		}
	}
}
