package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/record"
)

func (c *Cell) logDelivery(p *process, m *message) {
	c.records = record.AppendDelivery(c.records, &record.Delivery{
		Process: p.pid, Kind: m.kind, Sender: m.sender, Tag: m.tag, Fingerprint: m.fingerprint,
		Noisy: m.noisy, Error: m.reason, Command: m.settles(),
	})
	if c.env.Observer != nil {
		c.cause = m.cause
		next := c.currentCause()
		next.Delivery = Place{c.epoch, c.written}
		c.noteValue(m)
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
	c.pace()
}

func (c *Cell) logRejection(r *reprisev1.Rejection) {
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Rejection{Rejection: r}})
}

// logPacked is log for a block to which one record has been added by hand.
func (c *Cell) logPacked(block []byte) {
	c.spend(fuelRare)
	c.records = block
	c.observe()
	c.pace()
}

func (c *Cell) logEscalation(e *reprisev1.Escalation) {
	c.logPacked(record.AppendEscalation(c.records, e))
}

func (c *Cell) logSent(s *reprisev1.Sent) {
	c.records = record.AppendSent(c.records, s)
	c.observe()
}

func (c *Cell) logProcess(kind reprisev1.ProcessEvent_Kind, p *process) {
	c.logPacked(record.AppendProcess(c.records, &reprisev1.ProcessEvent{Kind: kind, Process: p.pid, Parent: p.parent, Domain: p.domain, Name: p.name}))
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
	c.noteBooking(r)
	c.logPacked(record.AppendReservation(c.records, event))
}
