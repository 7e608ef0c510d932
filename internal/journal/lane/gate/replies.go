package gate

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A copy that has said nothing through silentCalls of Abandon is not waited for, nor are two whose replies have stood still through stillCalls.
const silentCalls, stillCalls = 20, 50

// delivery is how far one shard's replies have come.
type delivery struct {
	// Each through covered has passed in this term, or has been given up, or was delivered before.
	covered model.Epoch
	copies  []coverage
	// uncoveredFor counts the calls of Abandon in a row that found no two copies to speak for the epoch after covered.
	uncoveredFor int
	// stillFor counts those since covered last rose that found a copy which began after it.
	stillFor int
}

type coverage struct {
	worker         model.NodeID
	after, through model.Epoch
	silentFor      int
}

// Cover takes a worker's word on how far a shard's replies have passed, and reports whether it was meant for this gate.
func (g *Gate) Cover(worker model.NodeID, shard uint32, m *meshpb.Coverage) bool {
	if m.GetTerm() != g.term || shard >= model.ShardsPerLane {
		return false
	}
	d := &g.shards[shard].delivery
	d.copies = slices.DeleteFunc(d.copies, func(c coverage) bool { return c.worker == worker })
	d.copies = append(d.copies, coverage{worker: worker, after: model.Epoch(m.After), through: model.Epoch(m.Through)})
	said := make([]model.Epoch, 0, usualCopies)
	for _, c := range d.copies {
		if c.after <= d.covered {
			said = append(said, c.through)
		}
	}
	if through := Seconded(said); through > d.covered {
		d.covered, d.stillFor = through, 0
	}
	return true
}

// Abandon is called about ten times a second, with the number of a shard's copies and the lane's verified epoch. It gives up the replies that no two
// copies vouch for, once another that began after them could take over. It returns 0, or the epoch through which it has given them up.
func (g *Gate) Abandon(shard, copies int, verified model.Epoch) model.Epoch {
	d := &g.shards[shard].delivery
	d.copies = slices.DeleteFunc(d.copies, func(c coverage) bool { return c.silentFor >= silentCalls })
	starts := make([]model.Epoch, 0, usualCopies)
	for i := range d.copies {
		d.copies[i].silentFor++
		starts = append(starts, d.copies[i].after)
	}
	slices.Sort(starts)
	holders, _ := slices.BinarySearch(starts, d.covered+1)
	next := max(1, holders)
	if next >= len(starts) || starts[next] > verified {
		d.uncoveredFor, d.stillFor = 0, 0
		return 0
	}
	if holders >= 2 {
		// One of them may be wrong, or far behind.
		if d.uncoveredFor, d.stillFor = 0, d.stillFor+1; d.stillFor < stillCalls {
			return 0
		}
	} else if d.uncoveredFor++; len(starts) < copies && d.uncoveredFor < silentCalls {
		return 0
	}
	d.covered, d.stillFor = starts[next], 0
	return d.covered
}

// Covered returns the epoch through which no more of the lane's replies will pass.
func (g *Gate) Covered() model.Epoch {
	through := g.shards[0].delivery.covered
	for i := range g.shards {
		through = min(through, g.shards[i].delivery.covered)
	}
	return through
}
