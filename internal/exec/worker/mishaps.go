package worker

import (
	"errors"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// contain leaves a panic to show where there are no threads, as under a seed.
func (e *errands) contain(work func()) error { return copies.Contain(e.post != nil, work) }

// guard runs one of the copy's turns.
func (c *shardCopy) guard(turn func()) {
	if err := c.errands.contain(turn); err != nil {
		c.governor.lost = err
	}
	c.restartIfLost()
}

// restartIfLost throws away all the cells once one of them is in doubt, so that nothing goes on from half-changed state.
func (c *shardCopy) restartIfLost() {
	err := c.governor.lost
	if c.governor.lost = nil; err == nil || c.leaving {
		return
	}
	c.closeCells()
	if _, isBug := errors.AsType[*contain.Bug](err); isBug {
		c.subscriber.Stall(err)
	} else if errors.Is(err, stored.ErrDamaged) {
		c.env.Log().Error("a part cannot be read back from the disk; starting its shard again from a checkpoint", "error", err)
		c.subscriber.Begin()
	} else {
		c.subscriber.Reject(err)
	}
}

// closeCells gives back all the memory of this run of the copy.
func (c *shardCopy) closeCells() {
	if cells := c.cells; cells != nil {
		c.cells = nil
		if err := c.errands.contain(cells.Close); err != nil {
			c.env.Log().Error("a shard's parts cannot be closed, so their memory may count until the worker restarts", "error", err)
		}
	}
	c.outbox.purse.Close()
	c.outbox, c.outputs, c.governor.unstamped = newOutbox(&c.governor), outputs{}, nil
}
