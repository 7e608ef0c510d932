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
	cell model.CellID
	// process is the name of pid in a cell.Lineage.
	pid, process, rank uint64
	// order is higher for a later one of the process.
	order uint64
	// issued is the rank of the last command that had ended when this one was issued.
	issued uint64
	// outcome is nil unless the command was answered from the record.
	outcome *command
	failure reprisev1.Reason
	// shots counts those that the command got.
	shots int

	// stream, if set, makes it no dealing, but the random stream that the process drew from.
	stream uint64

	booking bool
	device  device
	needs   *reprisev1.Needs
	// measured says that a device's outcome was taken for the command, or in the window.
	measured bool
}

// dealings are those of one part.
type dealings struct {
	commands map[uint64]*dealing
	bookings map[any]*dealing
	// byWindow has the bookings by the ids of their requests.
	byWindow map[uint64]*dealing
	settled  uint64
	lineage  cell.Lineage
	// undrawn has the stream of each child that has not drawn from it, and drawn those of the others.
	undrawn map[uint64]uint64
	drawn   []*dealing
}

func newDealings() dealings {
	return dealings{commands: map[uint64]*dealing{}, bookings: map[any]*dealing{}, byWindow: map[uint64]*dealing{}, undrawn: map[uint64]uint64{}}
}

// Spawned implements cell.DealingSink.
func (w *world) Spawned(id model.CellID, pid, parent, stream uint64) {
	d := &w.parts[id.Part()].dealt
	if d.lineage.Add(pid, parent); pid != parent {
		d.undrawn[pid] = stream
	}
}

// Drew implements cell.DealingSink.
func (w *world) Drew(id model.CellID, pid uint64) {
	d := &w.parts[id.Part()].dealt
	if stream, first := d.undrawn[pid]; first {
		delete(d.undrawn, pid)
		d.drawn = append(d.drawn, &dealing{process: d.lineage.Name(pid), stream: stream})
	}
}

// Issued implements cell.DealingSink.
func (w *world) Issued(id model.CellID, command, process uint64) {
	d := &w.parts[id.Part()].dealt
	d.commands[command] = &dealing{pid: process, process: d.lineage.Name(process), order: command, issued: d.settled}
}

// Shot implements cell.DealingSink.
func (w *world) Shot(id model.CellID, command uint64) {
	w.parts[id.Part()].dealt.commands[command].shots++
}

// Settled implements cell.DealingSink.
func (w *world) Settled(id model.CellID, command uint64, failure reprisev1.Reason) {
	d := &w.parts[id.Part()].dealt
	d.settled++
	dealt := d.commands[command]
	if dealt.rank = d.settled; fromCell(failure) && !dealt.measured {
		dealt.failure = failure
	}
}

// Booked implements cell.DealingSink.
func (w *world) Booked(id model.CellID, b cell.Booking) {
	p := w.parts[id.Part()]
	d := &p.dealt
	// A loan of semantics 4 or earlier gives its stand-ins whatever they need.
	if meets, known := p.recorded.meets(device{b.Device, b.Domain}, b.Needs); b.Device != "" && known && !meets && !p.twin(b.ID) && !w.misled {
		p.mislead()
		p.stop("reservation %d would borrow %s, which does not meet its needs", b.ID, b.Device)
		return
	}
	if d.bookings[b.Call] == nil {
		d.bookings[b.Call] = &dealing{pid: b.Process, process: d.lineage.Name(b.Process), order: b.Handle, booking: true, needs: b.Needs}
	}
	booking := d.bookings[b.Call]
	booking.device, d.byWindow[b.ID] = cmp.Or(booking.device, device{b.Device, b.Domain}), booking
}

// Reloaded implements cell.DealingSink.
func (w *world) Reloaded(id model.CellID, was, is any) {
	d := &w.parts[id.Part()].dealt
	if booking := d.bookings[was]; booking != nil {
		delete(d.bookings, was)
		d.bookings[is] = booking
	}
}

// answered notes that a command in a window is answered as a recorded one was.
func (d *dealings) answered(id, window uint64, recorded *command) {
	dealt := d.commands[id]
	dealt.outcome, dealt.device = recorded, recorded.device
	if dealt.measured = recorded.outcome != nil; dealt.measured {
		dealt.failure, entry(d.byWindow, window).measured = 0, true
	}
}

// lendable returns what a continuation is to get again. That leaves out the last failures of a process, after which
// it issued nothing, since it is there to try those again; and unless the program is done, the windows after the last that was of use.
func (d *dealings) lendable(done bool) []*dealing {
	inOrder := func(a, b *dealing) int { return cmp.Compare(a.order, b.order) }
	bookings := throughLast(slices.SortedFunc(maps.Values(d.bookings), inOrder), func(b *dealing) bool { return b.measured || done && b.device.name != "" })
	commands := slices.DeleteFunc(slices.SortedFunc(maps.Values(d.commands), inOrder), func(c *dealing) bool {
		// A continuation refuses these by itself.
		return c.failure == reprisev1.Reason_REASON_DOMAIN_BREACH || c.failure == reprisev1.Reason_REASON_UNKNOWN_RESERVATION
	})
	last := map[uint64]*dealing{}
	for _, c := range commands {
		last[c.process] = c
	}
	for _, c := range commands {
		if c.rank == 0 { // It never came.
			c.rank = d.settled + 1
		}
		if !c.measured && (c.failure == 0 || c.failure == reprisev1.Reason_REASON_JOB_ENDED) {
			c.outcome, c.failure = nil, cell.NotLent
		} else if !c.measured && c.outcome != nil {
			c.outcome = c.outcome.cutAfter(c.shots)
		}
	}
	// A failure before a lent outcome stays, or that outcome would overtake it.
	commands = throughLast(commands, func(c *dealing) bool {
		return c.measured && !c.outcome.endedEarly() && (!c.outcome.failed() || c.rank <= last[c.process].issued)
	})
	for _, c := range commands {
		if last[c.process] == c {
			delete(last, c.process)
		}
	}
	for _, process := range slices.Sorted(maps.Keys(last)) {
		commands = append(commands, &dealing{process: process, failure: cell.NothingMoreLent})
	}
	return slices.Concat(d.drawn, bookings, commands)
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
