package worker

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// parked holds, in order, the crossings that wait on the disk for room to travel, and those that their cells sent after them.
type parked struct {
	waiting []parkedCrossing
	// from has the cells that sent them.
	from map[uint64]bool
	// jamming are the cells that have sent into a jam since the last tick.
	jamming []model.CellID
}

type parkedCrossing struct {
	kept
	last bool
}

// Crossing implements shard.Sink.
func (c *shardCopy) Crossing(in *model.Input, last bool) {
	next := parkedCrossing{c.outbox.add(in), last}
	if c.subscriber.AddCrossing(in); in.Epoch <= c.subscriber.News.Settled {
		return
	}
	if c.mayTravel(&next) {
		c.travel(&next, *in)
	} else {
		c.parked.waiting = append(c.parked.waiting, next)
	}
}

// mayTravel is asked about a cell's crossings in order. After one no, the rest wait too.
func (c *shardCopy) mayTravel(p *parkedCrossing) bool {
	if !c.parked.from[p.Source] && (p.shelved == nil || c.outbox.purse.Travel(p.Cell.Lane(), p.bodyBytes())) {
		return true
	}
	c.parked.from[p.Source] = true
	return false
}

func (c *shardCopy) travel(p *parkedCrossing, in model.Input) {
	next, to := crossing{Input: in, last: p.last}, c.destination(model.CellID(in.Source))
	if p.shelved != nil || p.forgotten {
		next.purse = c.outbox.purse
	}
	if p.forgotten {
		next.purse.Force(in.Cell.Lane(), p.bodyBytes())
		c.stopJamming(model.CellID(in.Source))
	}
	to.crossings = append(to.crossings, next)
}

// stopJamming has a cell wait until the next tick, if the worker is jammed. One that catches up would send much more before the manager's throttle came.
func (c *shardCopy) stopJamming(cell model.CellID) {
	if c.governor.pool.Jammed() && !slices.Contains(c.parked.jamming, cell) {
		c.parked.jamming = append(c.parked.jamming, cell)
		c.throttle()
	}
}

// unpark sends on those that have room by now, and drops those that another copy has delivered.
func (c *shardCopy) unpark() {
	clear(c.parked.from)
	c.parked.waiting = slices.DeleteFunc(c.parked.waiting, func(p parkedCrossing) bool {
		if p.Epoch <= c.subscriber.News.Settled {
			return true
		}
		if c.governor.lost != nil || !c.mayTravel(&p) {
			return false
		}
		if in, err := p.read(); err != nil {
			c.governor.Lost(model.CellID(p.Source), err)
		} else {
			c.travel(&p, in)
		}
		return true
	})
}

// complete lowers an epoch to one through which nothing waits.
func (p *parked) complete(through model.Epoch) model.Epoch {
	for i := range p.waiting {
		through = min(through, p.waiting[i].Epoch-1)
	}
	return through
}
