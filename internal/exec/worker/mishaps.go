package worker

import (
	"errors"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/stored"
)

// panicked is a bug that some cell has met. Every copy of its shard would meet it, again after each restart,
// so it must not end the worker. Nor may it end the job, which only a rule can. Its shard waits, and names it.
type panicked struct {
	cause any
	stack []byte
}

func (p *panicked) Error() string {
	first, _, _ := strings.Cut(fmt.Sprint(p.cause), "\n")
	return "internal error, please report it with the worker's log: " + first
}

// contain runs some of a copy's work, and returns its panic, if any. Where there are no threads, as under a seed, a panic is left to show.
func (e *errands) contain(work func()) (err error) {
	if e.post != nil {
		defer func() {
			if cause := recover(); cause != nil {
				err = &panicked{cause, debug.Stack()}
			}
		}()
	}
	work()
	return nil
}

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
	if bug, isBug := errors.AsType[*panicked](err); isBug {
		c.env.Log().Error("a shard has met a bug, and will start again from a checkpoint", "panic", fmt.Sprint(bug.cause), "stack", string(bug.stack))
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
	c.outbox, c.parked = newOutbox(&c.governor), parked{from: map[uint64]bool{}}
	c.ready, c.held, c.unsure = sent{}, sent{}, nil
}
