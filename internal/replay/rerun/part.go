package rerun

import (
	"bytes"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// part is the world as one part of a rerun meets it.
type part struct {
	*world
	id       model.CellID
	recorded *recordedPart
	start    *journalpb.Start
	// decisions are for the next marker.
	decisions []*journalpb.Decision
	// idle says that it is finishing, and has nothing to do.
	idle bool

	calendar
	matcher

	called map[call]bool
	// early holds the answers that the tape gave before their calls were made.
	early map[call]model.Input
}

func newPart(w *world, recorded *recordedPart, start *journalpb.Start) *part {
	return &part{
		world: w, id: recorded.id, recorded: recorded, start: start, calendar: newCalendar(), matcher: newMatcher(recorded.commands),
		called: map[call]bool{}, early: map[call]model.Input{},
	}
}

// takeDecisions passes on those of the recorded grid that apply to the rerun too.
func (p *part) takeDecisions(body []byte) {
	for _, d := range decode[journalpb.Decisions](body).Decisions {
		switch kind := d.Kind.(type) {
		case *journalpb.Decision_Start:
			kind.Start = p.start
		case *journalpb.Decision_Stop, *journalpb.Decision_Drained:
			continue // the rerun ends when its own program does
		case *journalpb.Decision_Finish:
			if p.id.Part() == 0 {
				p.finishAt = p.seal.Time
			}
			continue
		default:
			if !p.applies(d) {
				continue
			}
		}
		p.decisions = append(p.decisions, d)
	}
}

// takeInput passes on what the rerun has asked for of a recorded input, and all that comes unasked.
func (p *part) takeInput(in model.Input) {
	recorded := in.Body
	switch sender := model.CellID(in.Source).Job(); {
	case in.Kind == model.KindResults:
		in.Body = nil
		for item := range model.Items(recorded) {
			if p.wants(item) {
				in.Body = item.Append(in.Body)
			}
		}
	case in.Kind == model.KindCrossing && sender != p.id.Job():
		in.Body = nil
		for letter := range cell.Letters(recorded) {
			if asked := (call{sender, letter.Call}); letter.Kind == reprisev1.MessageKind_MESSAGE_KIND_ANSWER && !p.called[asked] {
				p.early[asked] = model.Input{Kind: in.Kind, Cell: in.Cell, Source: in.Source, Body: letter.Packed}
			} else {
				in.Body = append(in.Body, letter.Packed...)
			}
		}
	case in.Kind != model.KindClient:
		return
	}
	if len(in.Body) > 0 {
		p.arrivals = append(p.arrivals, in)
	}
}

// call checks the calls in a crossing to another job. Answers to the job's own callers go nowhere.
func (p *part) call(in *model.Input) {
	for letter := range cell.Letters(in.Body) {
		asked := call{in.Cell.Job(), letter.Call}
		if letter.Kind != reprisev1.MessageKind_MESSAGE_KIND_CALL {
			continue
		} else if !bytes.Equal(letter.Packed, p.recorded.calls[asked]) {
			link := slices.IndexFunc(p.start.Links, func(l *journalpb.Link) bool { return l.Job == uint64(asked.service) })
			p.stop("call %d to %q is not one that job %d made", asked.number, p.start.Links[link].Name, p.id.Job())
			return
		}
		p.called[asked] = true
		if answer, given := p.early[asked]; given {
			p.arrivals = append(p.arrivals, answer)
		}
	}
}

// request does what the grid would.
func (p *part) request(r *journalpb.Request) {
	switch kind := r.Kind.(type) {
	case *journalpb.Request_Release:
		p.release(kind.Release)
	case *journalpb.Request_Idle:
		p.idle = true
	case *journalpb.Request_Escalate:
		p.end(Failed, nil, kind.Escalate.Error)
	case *journalpb.Request_Ended:
		if kind.Ended.State == reprisev1.JobState_JOB_STATE_TERMINATED {
			p.end(Terminated, nil, "a recorded fault terminates it, as it did the job")
		} else if kind.Ended.State == reprisev1.JobState_JOB_STATE_SUCCEEDED && p.id.Part() == 0 {
			p.end(Succeeded, kind.Ended.Result, "")
		}
	default:
		p.book(booksOf(r))
	}
}

func (p *part) end(state string, result *reprisev1.Payload, failure string) {
	if !p.done() {
		p.result.State, p.result.Result, p.result.Error = state, result, failure
	}
}

// checkRecord stops a rerun whose program has been told something about a device that the record does not bear out.
func (p *part) checkRecord(r *reprisev1.Record) {
	mislead := func() { p.misled, p.result.State, p.result.Asked, p.result.Recorded = true, "", nil, nil }
	if e := r.GetReservation(); e.GetKind() == reprisev1.ReservationEvent_KIND_ENDED && p.starved(e.Id) {
		mislead()
		p.stop("reservation %d is held for longer than job %d held it, so the rest of its results are not recorded", e.Id, p.id.Job())
	}
	d := r.GetDelivery()
	if m := p.open[d.GetCommand()]; m != nil && fromCell(d.Error) && !abandoned(d.Error) && d.Error != m.recorded.failure {
		mislead()
		p.stopAt(m.asked, m.recorded, "has no recorded outcome")
	}
	delete(p.open, d.GetCommand())
	delete(p.open, r.GetRejection().GetCommand())
}
