package rerun

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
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
	// These count the recorded unasked inputs that have arrived, and that the tape has passed.
	unaskedGiven, unaskedPassed int

	calendar
	matcher
	mail
	dealt dealings
}

func newPart(w *world, recorded *recordedPart, start *journalpb.Start) *part {
	return &part{
		world: w, id: recorded.id, recorded: recorded, start: start, calendar: newCalendar(recorded.granted), matcher: newMatcher(recorded.commands),
		mail: newMail(), dealt: newDealings(),
	}
}

// takeDecisions passes on those of the recorded grid that apply to the rerun too.
func (p *part) takeDecisions(body []byte) {
	for _, d := range decode[journalpb.Decisions](body).Decisions {
		switch kind := d.Kind.(type) {
		case *journalpb.Decision_Start:
			kind.Start = p.start
		case *journalpb.Decision_Stop:
			continue // the rerun ends when its own program does
		case *journalpb.Decision_Drained:
			p.drainsLater = false
			continue
		case *journalpb.Decision_Finish:
			if !p.caughtUp() {
				p.finishAt = cmp.Or(p.finishAt, p.seal.Time)
				continue
			}
		case *journalpb.Decision_LinkDown:
			p.ended = append(p.ended, endedService{model.JobID(kind.LinkDown), p.taped})
			p.tellEnds()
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
	switch recorded, early := in.Body, p.cameEarly(&in); {
	case in.Kind == model.KindResults:
		in.Body = nil
		for item := range model.Items(recorded) {
			if p.wants(item) {
				in.Body = item.Append(in.Body)
			}
		}
	case in.Kind == model.KindCrossing && model.CellID(in.Source).Job() == p.id.Job():
		p.takePosted(&in)
		return
	case in.Kind == model.KindCrossing:
		in.Body = p.wantedLetters(&in, early)
	case in.Kind != model.KindClient, early:
		return
	}
	if len(in.Body) > 0 {
		p.arrivals = append(p.arrivals, in)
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

// mislead takes back how the rerun has ended, if it has, since that came after a false answer.
func (p *part) mislead() {
	p.misled, p.result.State, p.result.Asked, p.result.Recorded = true, "", nil, nil
}

// checkRecord stops a rerun whose program has been told something about a device or a service that the record does not bear out.
func (p *part) checkRecord(r *reprisev1.Record) {
	if p.checkAnswer(r); r.GetBorrowed() != nil {
		p.borrow(r.GetBorrowed())
	}
	if e := r.GetReservation(); e.GetKind() == reprisev1.ReservationEvent_KIND_ENDED && p.starved(e.Id) {
		p.mislead()
		p.stop("reservation %d is held for longer than job %d held it, so the rest of its results are not recorded", e.Id, p.id.Job())
	}
	d := r.GetDelivery()
	if m := p.open[d.GetCommand()]; m != nil && fromCell(d.Error) && !abandoned(d.Error) && d.Error != m.recorded.failure {
		p.mislead()
		p.dealt.commands[d.Command].failure = 0
		p.stopAt(m.asked, m.recorded, "has no recorded outcome")
	}
	delete(p.open, d.GetCommand())
	delete(p.open, r.GetRejection().GetCommand())
}
