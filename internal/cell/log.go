package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/model"
	"github.com/reprise-grid/reprise/internal/record"
)

// Place names one of a cell's records.
type Place struct {
	Epoch model.Epoch
	// Index counts from 0 in the epoch's block.
	Index int
}

// Cause says why a record was written.
type Cause struct {
	// Kind, Epoch, Source and Seq name the lane's input that it all began with.
	// For a timer that is a marker.
	Kind        model.Kind
	Epoch       model.Epoch
	Source, Seq uint64
	// Delivery is the Delivery record that began the step which wrote the record or
	// sent its message. It is zero if the input led to the record without one.
	Delivery Place
}

// Observer is told of each record as it is written. The cause is zero if it lies
// before a checkpoint that the cell was restored from.
type Observer func(cell model.CellID, record Place, cause Cause)

// causedBy makes an input the cause of what follows.
func (c *Cell) causedBy(in *model.Input) {
	if c.env.Observer != nil {
		c.cause = &Cause{Kind: in.Kind, Epoch: c.epoch, Source: in.Source, Seq: in.Seq}
	}
}

// observe must follow each record.
func (c *Cell) observe() {
	if c.env.Observer == nil {
		return
	}
	c.env.Observer(c.id, Place{c.epoch, c.written}, c.currentCause())
	c.written++
}

func (c *Cell) currentCause() Cause {
	if c.cause == nil {
		return Cause{}
	}
	return *c.cause
}

func (c *Cell) logDelivery(p *process, m *message) {
	c.records = record.AppendDelivery(c.records, &record.Delivery{
		Process: p.pid, Kind: m.kind, Sender: m.sender, Tag: m.tag, Fingerprint: m.fingerprint,
		Noisy: m.noisy, Error: m.reason, Command: m.settles(),
	})
	if c.env.Observer != nil {
		c.cause = m.cause
		next := c.currentCause()
		next.Delivery = Place{c.epoch, c.written}
		c.observe()
		c.cause = &next
	}
}

// write adds a record without paying for it, as host calls must.
func (c *Cell) write(r *reprisev1.Record) {
	c.records = record.Append(c.records, r)
	c.observe()
}

func (c *Cell) log(r *reprisev1.Record) {
	c.spend(fuelRare)
	c.write(r)
}

func (c *Cell) logRejection(r *reprisev1.Rejection) {
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Rejection{Rejection: r}})
}

func (c *Cell) logEscalation(e *reprisev1.Escalation) {
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Escalation{Escalation: e}})
}

func (c *Cell) logSent(s *reprisev1.Sent) {
	c.records = record.AppendSent(c.records, s)
	c.observe()
}

func (c *Cell) logProcess(kind reprisev1.ProcessEvent_Kind, p *process) {
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Process{Process: &reprisev1.ProcessEvent{
		Kind: kind, Process: p.pid, Parent: p.parent, Domain: p.domain, Name: p.name,
	}}})
}

func (c *Cell) logJob(event *reprisev1.JobEvent) {
	event.Job = uint64(c.id.Job())
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Job{Job: event}})
}

func (c *Cell) logReservation(kind reprisev1.ReservationEvent_Kind, r *reservation, reason reprisev1.Reason, fault uint64) {
	event := &reprisev1.ReservationEvent{
		Kind: kind, Job: uint64(c.id.Job()), Part: uint32(c.id.Part()), Id: r.id, Device: r.device(),
		Start: int64(r.window.start), End: int64(r.window.end), Borrowed: r.window.borrowed, Reason: reason, Fault: fault,
	}
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Reservation{Reservation: event}})
}
