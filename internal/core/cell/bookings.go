package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// Booking is what a reservation's record leaves out: which call of book it belongs to.
type Booking struct {
	// Call is the same for all requests of one call, and is only good for comparing.
	Call    any
	Process uint64
	// Handle is higher for a later call of the process.
	Handle uint64
	// ID is that of the present request. Device is empty unless that has a window.
	ID     uint64
	Device string
	Domain reprisev1.Domain
}

// BookingSink is a Sink that hears of a booking whenever that has a record.
type BookingSink interface {
	Booked(model.CellID, Booking)
}

func (c *Cell) noteBooking(r *reservation) {
	if sink, listens := c.env.Sink.(BookingSink); listens {
		b := Booking{Call: r, Process: r.holder, Handle: r.handle, ID: r.id}
		if r.state == granted {
			b.Device, b.Domain = r.window.device, r.window.domain
		}
		sink.Booked(c.id, b)
	}
}
