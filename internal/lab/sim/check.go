package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func (w *world) check() {
	// Repairing replicas takes time, in which an agent may have more results saved.
	w.journal.checkReplicas()
	if w.journal.checkPacks(); !w.drained() && !w.settle() {
		return
	}
	past := newPast(w)
	w.checkSaved(past)
	w.checkOutputs(past)
	w.checkAgreement(past)
	w.checkResultOrder(past)
	w.checkDelivery(past)
	w.checkWindows(past)
	w.checkCalendar(past)
	w.checkResults(past)
	w.checkSilences(past)
	w.checkReplay(past)
	w.checkContainment(past)
	w.checkTelemetry(past)
	w.checkCatalog(past)
	w.checkSteering(past)
	w.checkSwitch()
	w.flood.check(past)
	if w.studies() {
		w.checkStudy(past)
	}
	w.result.Coverage.Jobs = len(w.client.jobs)
	w.result.Coverage.Divergences = len(past.head.Divergences)
	w.checkReplies(past)
}

// arrival is a result or client message in the journal.
type arrival struct {
	cell  model.CellID
	epoch model.Epoch
	order int
	count int
}

// arrivals returns the results and client messages in the journal, by tag.
func (p *past) arrivals() map[int64]*arrival {
	byTag := map[int64]*arrival{}
	for _, inputs := range p.inputs[1:] {
		for _, in := range inputs {
			for body := in.Body; (in.Kind == model.KindClient || in.Kind == model.KindResults) && len(body) > 0; {
				var item model.Item
				n, err := item.Read(body)
				if err != nil {
					panic(err)
				}
				body = body[n:]
				if item.Command != 0 || item.Flags&model.FlagClosed != 0 {
					continue
				}
				if byTag[item.Tag] == nil {
					byTag[item.Tag] = &arrival{cell: in.Cell, epoch: in.in, order: len(byTag)}
				}
				byTag[item.Tag].count++
			}
		}
	}
	return byTag
}

// checkSaved looks in the journal for everything that a client or agent was told is saved.
func (w *world) checkSaved(p *past) {
	arrivals := p.arrivals()
	tags := slices.Clone(w.devices.acknowledged)
	for _, m := range w.client.messages {
		if m.acknowledged {
			tags = append(tags, m.tag)
		}
	}
	for _, tag := range tags {
		if arrivals[tag] == nil {
			w.violated(Saved, "input %d was acknowledged, and is not in the journal", tag)
		}
	}
	for _, j := range w.client.jobs {
		for _, submit := range j.submits {
			if !slices.ContainsFunc(p.inputs[0], func(in placed) bool { return bytes.Equal(in.Body, submit.Body) }) {
				w.violated(Saved, "%s was acknowledged, and is not in the journal", j.id)
			}
		}
	}
}

type process struct {
	cell model.CellID
	id   uint64
}

// checkDelivery holds the cells' records against the inputs in the journal.
func (w *world) checkDelivery(p *past) {
	arrivals := p.arrivals()
	outcomes, calls, hops := map[int64]int{}, map[int64]int{}, map[int64]int{}
	latest, terminated := map[process]int{}, map[process]bool{}
	for _, b := range p.blocks {
		for _, r := range b.records {
			if e := r.GetEscalation(); e.GetAction() == reprisev1.Action_ACTION_TERMINATE {
				terminated[process{b.Cell, e.Process}] = true
			}
			d, rejected := r.GetDelivery(), r.GetRejection()
			to := process{b.Cell, d.GetProcess()}
			if d != nil && terminated[to] {
				w.violated(Delivery, "process %d of %s got a message in epoch %d, after it was terminated", to.id, b.Cell, b.Epoch)
			}
			tag := cmp.Or(d.GetTag(), rejected.GetTag())
			if b.Cell == model.Grid || arrivals[tag] == nil || d.GetCommand()+rejected.GetCommand() != 0 {
				continue
			}
			switch cmp.Or(d.GetKind(), rejected.GetKind()) {
			case reprisev1.MessageKind_MESSAGE_KIND_CLIENT, reprisev1.MessageKind_MESSAGE_KIND_RESULT:
				outcomes[tag]++
				if d != nil && arrivals[tag].order < latest[to] {
					w.violated(Delivery, "%s delivered input %d out of the journal's order", b.Cell, tag)
				} else if d != nil {
					latest[to] = arrivals[tag].order
				}
			case reprisev1.MessageKind_MESSAGE_KIND_CALL:
				calls[tag]++
			case reprisev1.MessageKind_MESSAGE_KIND_MESSAGE:
				hops[tag]++
			default:
			}
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(arrivals)) {
		if a := arrivals[tag]; a.count != 1 || outcomes[tag] != 1 || calls[tag] > 1 || hops[tag] > 1 {
			w.violated(Delivery, "input %d for %s is in the journal %d times, has %d logged outcomes, and led to %d calls and %d hops",
				tag, a.cell, a.count, outcomes[tag], calls[tag], hops[tag])
		}
	}
	w.result.Coverage.Inputs = len(arrivals)
	w.checkStamps(p)
}

// checkStamps demands that every crossing sent was stamped once.
func (w *world) checkStamps(p *past) {
	type crossing struct {
		source model.CellID
		lane   model.LaneID
		seq    uint64
	}
	stamps := map[crossing]int{}
	for lane, inputs := range p.inputs {
		for _, in := range inputs {
			if in.Kind != model.KindCrossing {
				continue
			}
			stamps[crossing{model.CellID(in.Source), model.LaneID(lane), in.Seq}]++
			if in.Epoch > in.in {
				w.violated(Delivery, "a crossing sent in epoch %d was stamped in epoch %d", in.Epoch, in.in)
			}
		}
	}
	for _, sent := range p.crossings {
		if n := stamps[crossing{model.CellID(sent.Source), sent.Cell.Lane(), sent.Seq}]; n != 1 {
			w.violated(Delivery, "crossing %d from %s to %s was stamped %d times", sent.Seq, model.CellID(sent.Source), sent.Cell, n)
		}
	}
}

// checkWindows demands that no two windows that jobs hold at once overlap on a device.
func (w *world) checkWindows(p *past) {
	var held []*reprisev1.ReservationEvent
	for _, b := range p.blocks {
		for _, r := range b.records {
			e := r.GetReservation()
			if b.Cell != model.Grid || e == nil {
				continue
			}
			before := len(held)
			held = slices.DeleteFunc(held, func(h *reprisev1.ReservationEvent) bool {
				return h.Job == e.Job && h.Part == e.Part && h.Id == e.Id
			})
			moved := e.Kind == reprisev1.ReservationEvent_KIND_MOVED && len(held) < before
			if e.Kind != reprisev1.ReservationEvent_KIND_GRANTED && !moved {
				continue
			}
			for _, h := range held {
				if h.Device == e.Device && h.Start < e.End && e.Start < h.End {
					w.violated(Containment, "jobs %d and %d hold %s at the same time", h.Job, e.Job, e.Device)
				}
			}
			if held = append(held, e); moved {
				w.result.Coverage.Moves++
			}
		}
	}
}

// checkResults demands that every part judges a device's result as the grid's records say: it is
// never delivered once its window has been revoked, and never rejected for its window before.
func (w *world) checkResults(p *past) {
	type window struct {
		job model.JobID
		id  uint64 // from model.SharedReservation
	}
	revoked, released := map[window]model.Epoch{}, map[window]bool{}
	for _, b := range p.blocks {
		for _, r := range b.records {
			switch e := r.GetReservation(); {
			case b.Cell == model.Grid && e.GetKind() == reprisev1.ReservationEvent_KIND_REVOKED:
				id := window{model.JobID(e.Job), model.SharedReservation(int(e.Part), e.Id)}
				revoked[id] = cmp.Or(revoked[id], b.Epoch)
			case b.Cell != model.Grid && (e.GetKind() == reprisev1.ReservationEvent_KIND_RELEASED || e.GetKind() == reprisev1.ReservationEvent_KIND_ENDED):
				released[window{b.Cell.Job(), model.SharedReservation(b.Cell.Part(), e.Id)}] = true
			}
		}
	}
	arrivals := p.arrivals()
	for _, b := range p.blocks {
		for _, r := range b.records {
			d, rejected := r.GetDelivery(), r.GetRejection()
			tag := cmp.Or(d.GetTag(), rejected.GetTag())
			if b.Cell == model.Grid || cmp.Or(d.GetKind(), rejected.GetKind()) != reprisev1.MessageKind_MESSAGE_KIND_RESULT || tag < firstDeviceTag {
				continue
			}
			id := window{b.Cell.Job(), cmp.Or(d.GetSender(), rejected.GetSender())}
			spread := model.IsShared(id.id)
			if !spread {
				id.id = model.SharedReservation(b.Cell.Part(), id.id)
			}
			late := revoked[id] != 0 && revoked[id] <= arrivals[tag].epoch
			switch reason := rejected.GetReason(); {
			// A holder that had let go of the window is past being told that it is revoked.
			case d != nil && late && (spread || !released[id]):
				w.violated(Delivery, "%s delivered result %d, which came after its window was revoked", b.Cell, tag)
			case reason == reprisev1.Reason_REASON_UNKNOWN_RESERVATION, reason == reprisev1.Reason_REASON_RESERVATION_REVOKED && !late:
				w.violated(Delivery, "%s rejected result %d, which came from an open window, as %s", b.Cell, tag, reason)
			case spread && d != nil:
				w.result.Coverage.Spread++
			case spread && late:
				w.result.Coverage.Revoked++
			}
		}
	}
}
