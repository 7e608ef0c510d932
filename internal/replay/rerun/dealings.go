package rerun

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// dealing is what one command or booking of a rerun got, for a continuation to get again.
type dealing struct {
	cell          model.CellID
	process, rank uint64
	// order is higher for a later one of the process.
	order uint64
	// outcome is nil unless the command was answered from the record.
	outcome *command
	failure reprisev1.Reason

	booking bool
	device  device
	// measured says that a device's outcome was taken for the command, or in the window.
	measured bool
}

// dealings are those of one part.
type dealings struct {
	commands map[uint64]*dealing
	bookings map[any]*dealing
	// byWindow has the bookings by the ids of their granted requests.
	byWindow map[uint64]*dealing
	settled  uint64
}

func newDealings() dealings {
	return dealings{commands: map[uint64]*dealing{}, bookings: map[any]*dealing{}, byWindow: map[uint64]*dealing{}}
}

// Booked implements cell.BookingSink.
func (w *world) Booked(id model.CellID, b cell.Booking) {
	d := &w.parts[id.Part()].dealt
	if d.bookings[b.Call] == nil {
		d.bookings[b.Call] = &dealing{process: b.Process, order: b.Handle, booking: true}
	}
	if booking := d.bookings[b.Call]; b.Device != "" {
		booking.device, d.byWindow[b.ID] = cmp.Or(booking.device, device{b.Device, b.Domain}), booking
	}
}

// answered notes that a command in a window is answered as a recorded one was.
func (d *dealings) answered(id, window uint64, recorded *command) {
	dealt := entry(d.commands, id)
	dealt.order, dealt.outcome, dealt.device = id, recorded, recorded.device
	if dealt.measured = recorded.outcome != nil; dealt.measured {
		d.byWindow[window].measured = true
	}
}

// delivered notes the end of a command.
func (d *dealings) delivered(outcome *reprisev1.Delivery) {
	dealt := entry(d.commands, outcome.Command)
	d.settled++
	dealt.order, dealt.process, dealt.rank = outcome.Command, outcome.Process, d.settled
	if fromCell(outcome.Error) && !dealt.measured {
		dealt.failure = outcome.Error
	}
}

// lendable returns what a continuation is to get again. That leaves out the failures that were the last word of their
// process, since it is there to try those again; and unless the program is done, the windows after the last that was of use.
func (d *dealings) lendable(done bool) []*dealing {
	inOrder := func(a, b *dealing) int { return cmp.Compare(a.order, b.order) }
	bookings := throughLast(slices.SortedFunc(maps.Values(d.bookings), inOrder), func(b *dealing) bool { return b.measured || done && b.device.name != "" })
	commands := slices.DeleteFunc(slices.SortedFunc(maps.Values(d.commands), inOrder), func(c *dealing) bool {
		return !c.measured && (c.failure == 0 || abandoned(c.failure) || c.failure == reprisev1.Reason_REASON_DOMAIN_BREACH)
	})
	last := map[uint64]*dealing{}
	for _, c := range commands {
		if last[c.process] = c; c.rank == 0 { // It was never delivered.
			c.rank = d.settled + 1
		}
	}
	commands = throughLast(commands, func(c *dealing) bool { return c.measured && (last[c.process] != c || !c.outcome.failed()) })
	for _, c := range commands {
		if last[c.process] == c {
			delete(last, c.process)
		}
	}
	for _, process := range slices.Sorted(maps.Keys(last)) {
		commands = append(commands, &dealing{process: process, failure: cell.NothingMoreLent})
	}
	return append(bookings, commands...)
}

// throughLast drops the dealings of each process that follow its last one that counts.
func throughLast(all []*dealing, counts func(*dealing) bool) []*dealing {
	last := map[uint64]uint64{}
	for _, d := range all {
		if counts(d) {
			last[d.process] = d.order
		}
	}
	return slices.DeleteFunc(all, func(d *dealing) bool { return d.order > last[d.process] })
}
