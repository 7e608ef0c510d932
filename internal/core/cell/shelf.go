package cell

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// A rerun, or a worker with a lane that is down, may need a cell's memory for another within an epoch. That is possible once
// the cell has settled, for all that Close would then change lies outside its saved state.

// shelfPieceBytes are written at a time.
const shelfPieceBytes = 256 << 10

// shelf is what a cell keeps while its state is in a file.
type shelf struct {
	state stored.Bytes
	wake  model.Time
	waits []Wait
	// calls has the Booking.Call of each reservation, in the order of their ids.
	calls []any
}

// Shelve moves the state of a live cell that has settled to an empty file. It must be given
// nothing until Unshelve, but can be asked what it waits for, and its epoch can be closed.
func (c *Cell) Shelve(file stored.File) (err error) {
	saver := c.NewSaver()
	saver.Spill = func(piece []byte) {
		_, failure := file.Write(piece)
		err = cmp.Or(err, failure)
	}
	for last := false; !last; {
		var piece []byte
		piece, last = saver.Next(shelfPieceBytes)
		saver.Spill(piece)
	}
	if c.env.saving = nil; err != nil {
		return err
	} else if !saver.Loadable() {
		return errors.New("the part's state could not be loaded again")
	}
	c.ShelveSaved(file)
	return nil
}

// ShelveSaved is Shelve for a caller that has just saved the cell itself.
func (c *Cell) ShelveSaved(state stored.Bytes) {
	kept := &shelf{state: state, wake: c.Wake(), waits: slices.Collect(c.Waits(math.MaxInt64)), calls: c.bookingCalls()}
	c.job = job{live: true, program: c.program, listeners: c.listeners, shelf: kept, outbox: outbox{parcels: c.parcels, openedAt: c.openedAt}}
	c.env.machines.Forget()
}

// ShelvedBytes returns the size of a shelved cell's state, and 0 for any other.
func (c *Cell) ShelvedBytes() int64 {
	if c.shelf == nil {
		return 0
	}
	return c.shelf.state.Size()
}

// Unshelve undoes Shelve. After an error the cell must not be used further.
func (c *Cell) Unshelve() error {
	calls, parcels, openedAt := c.shelf.calls, c.parcels, c.openedAt
	if err := c.load(c.program, c.shelf.state); err != nil {
		return err
	}
	c.parcels, c.openedAt = parcels, openedAt
	if sink, listens := c.env.Sink.(DealingSink); listens {
		for i, call := range c.bookingCalls() {
			sink.Reloaded(c.id, calls[i], call)
		}
	}
	return nil
}

func (c *Cell) bookingCalls() (calls []any) {
	for id, r := range c.reservations.entries {
		if id == r.id {
			calls = append(calls, r)
		}
	}
	return calls
}

func (c *Cell) shelvedWaits() []Wait {
	if c.shelf == nil {
		return nil
	}
	return c.shelf.waits
}
