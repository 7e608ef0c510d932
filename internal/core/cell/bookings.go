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
	Needs  *reprisev1.Needs
}

// DealingSink is a Sink that hears what a loan is made from.
type DealingSink interface {
	// Spawned also gives the number of the process's random stream, and Drew follows each run in which it has used that.
	Spawned(id model.CellID, pid, parent, stream uint64)
	Drew(id model.CellID, pid uint64)
	// Booked is called whenever a booking has a record.
	Booked(model.CellID, Booking)
	// Reloaded says that Unshelve has changed a Booking.Call.
	Reloaded(id model.CellID, was, is any)
	Issued(id model.CellID, command, process uint64)
	// Shot tells of each shot of a command that has found room.
	Shot(id model.CellID, command uint64)
	// Settled tells of an outcome as it comes. Its record waits until the process takes it, which may be never.
	Settled(id model.CellID, command uint64, failure reprisev1.Reason)
}

func (c *Cell) noteSpawn(p *process) {
	stream := p.pid
	if c.loan.lendsByRole() {
		c.loan.lineage.Add(p.pid, p.parent)
		stream = c.takeStream(p)
	}
	if sink, listens := c.env.Sink.(DealingSink); listens {
		sink.Spawned(c.id, p.pid, p.parent, stream)
	}
}

func (c *Cell) noteDraw(p *process) {
	if sink, listens := c.env.Sink.(DealingSink); listens {
		sink.Drew(c.id, p.pid)
	}
}

func (c *Cell) noteIssue(cmd *command) {
	if c.env.Follower != nil {
		c.env.Follower.Commands(cmd.process, cmd.id)
	}
	if sink, listens := c.env.Sink.(DealingSink); listens {
		sink.Issued(c.id, cmd.id, cmd.process)
	}
}

func (c *Cell) noteShot(command uint64) {
	if sink, listens := c.env.Sink.(DealingSink); listens {
		sink.Shot(c.id, command)
	}
}

func (c *Cell) noteSettlement(cmd *command, reason reprisev1.Reason) {
	if sink, listens := c.env.Sink.(DealingSink); listens {
		sink.Settled(c.id, cmd.id, reason)
	}
}

func (c *Cell) noteBooking(r *reservation) {
	if sink, listens := c.env.Sink.(DealingSink); listens {
		b := Booking{Call: r, Process: r.holder, Handle: r.handle, ID: r.id, Needs: r.want.needs}
		if r.state == granted {
			b.Device, b.Domain = r.window.device, r.window.domain
		}
		sink.Booked(c.id, b)
	}
}
