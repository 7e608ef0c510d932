package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These values are part of the semantics. They keep jobs that give up very many windows from holding up the others.
const (
	// A part gives up all its windows at once if they are few, or if the epoch has room for them.
	fewWindows, clearedAtOnce = 16, 8192
	// The others' go in steps, by cell and then by id.
	clearedPerEpoch = 1024
)

// clearing is a part's wish to give up all its windows, while some are left.
type clearing struct {
	forfeit bool
	// ended is its last request, which takes effect once they are all gone.
	ended *journalpb.Ended
}

func (g *Grid) disposal(forfeit bool) func(*reservation) {
	if forfeit {
		return g.forfeit
	}
	return g.release
}

// giveUpSet releases or forfeits windows, and reports whether that is done.
func (g *Grid) giveUpSet(p *part, set *journalpb.ReservationSet, forfeit bool) bool {
	g.refundDelay(p, set)
	if !set.All {
		g.giveUp(p, set.Ids, g.disposal(forfeit))
		return true
	}
	count := p.held.Len() + p.waiters.Len()
	if p.clearing == nil && (count <= fewWindows || g.out.cleared+count <= clearedAtOnce || !g.Rules().SharesFreedTime()) {
		g.out.cleared += count
		g.giveUp(p, slices.Concat(p.held.Keys(), p.withheld.Keys(), p.waiters.Keys()), g.disposal(forfeit))
		return true
	}
	if p.clearing == nil {
		p.clearing = new(clearing)
		g.clearing.Set(p.cell, p)
	}
	p.clearing.forfeit = forfeit
	return false
}

// clearParts takes an epoch's step through the windows that parts have given up.
func (g *Grid) clearParts() {
	for room := clearedPerEpoch; room > 0 && g.clearing.Len() > 0; {
		_, p, _ := g.clearing.Min()
		g.preserve(p)
		c := p.clearing
		ids := p.held.FirstKeys(room)
		ids = append(ids, p.firstWaiterIDs(room-len(ids))...)
		g.giveUp(p, ids, g.disposal(c.forfeit))
		room -= len(ids)
		if p.held.Len()+p.waiters.Len() > 0 {
			return
		}
		g.clearing.Delete(p.cell)
		if p.clearing = nil; c.ended != nil {
			g.endPart(p, c.ended)
		} else {
			g.giveUp(p, p.withheld.Keys(), nil)
		}
	}
}
