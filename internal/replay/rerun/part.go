package rerun

import (
	"cmp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// part is the world as one part of a rerun meets it.
type part struct {
	*world
	id       model.CellID
	recorded *recordedPart
	start    *journalpb.Start
	set      *shard.Set
	// roused says that its cell has something to run, and ranIn is the count of runs at its last.
	roused bool
	ranIn  uint64
	// decisions are for the next marker.
	decisions []*journalpb.Decision
	// idle says that it is finishing, and has nothing to do. idleIn has the recorded epochs in which it said so.
	idle   bool
	idleIn []model.Epoch
	// over says that it has ended, and failure is the error of its own that it ended with.
	over    bool
	failure string
	// listens counts its calls of listen, and hurried has the processes whose latest outcome came early.
	listens int
	hurried map[uint64]bool
	// These count the recorded unasked inputs that have arrived, and that the tape has passed.
	unaskedGiven, unaskedPassed int

	calendar
	matcher
	mail
	dealt dealings
}

func newPart(w *world, recorded *recordedPart, start *journalpb.Start, programs *cell.Programs) *part {
	p := &part{
		world: w, id: recorded.id, recorded: recorded, start: start, calendar: newCalendar(recorded.granted), matcher: newMatcher(recorded.commands),
		hurried: map[uint64]bool{}, mail: newMail(), dealt: newDealings(), set: shard.New(programs, w),
	}
	p.set.SkipCheckpoints()
	p.set.Follow(p)
	return p
}

// takeDecisions passes on those of the recorded grid that apply to the rerun too.
func (p *part) takeDecisions(body []byte) {
	for _, d := range decode[journalpb.Decisions](body).Decisions {
		if p.followsOwnEnd(d) {
			if p.verdict != nil { // The rerun ends when its own program does.
				p.decisions = append(p.decisions, d)
			}
			continue
		}
		switch kind := d.Kind.(type) {
		case *journalpb.Decision_Start:
			kind.Start = p.start
		case *journalpb.Decision_Drained:
			if p.drainsLater = false; !p.drainedAsRecorded() {
				continue
			}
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

func (p *part) isFromAgentOf(window uint64, in *model.Input) bool {
	w := p.recorded.windows[window]
	return w != nil && model.NodeID(w.granted.GetAgent()) == model.SourceNode(in.Source)
}

// takeInput passes on what the rerun has asked for of a recorded input, and all that comes unasked.
// It returns the rest of the body, if that must wait until the cell has run.
func (p *part) takeInput(in model.Input) (rest []byte) {
	switch recorded, early := in.Body, p.cameEarly(&in); {
	case in.Kind == model.KindResults:
		in.Body = nil
		for item := range model.Items(recorded) {
			// An outcome before a window's close may make the program send the commands that the close is to end.
			if rest != nil || len(in.Body) > 0 && item.Flags&model.FlagClosed != 0 && p.anyLeftIn(item.Reservation) {
				rest = item.Append(rest)
			} else if id, is := item.LaterSettings(); is {
				if p.isFromAgentOf(id, &in) {
					p.tapedLater[slot{id, item.Command}] = string(item.Payload)
				}
			} else if id, is := item.Settings(); is {
				if p.isFromAgentOf(id, &in) {
					p.tapedSettings[id] = string(item.Payload)
				}
			} else if id := item.Reservation; p.wants(item) {
				if item.Command != 0 {
					in.Body = p.windows[id].appendSettings(in.Body, id, p.tapedSettings[id])
				}
				if later, came := p.tapedLater[slot{id, item.Command}]; came {
					in.Body = model.LaterSettingsItem(id, item.Command, []byte(later)).Append(in.Body)
					delete(p.tapedLater, slot{id, item.Command})
				}
				in.Body = item.Append(in.Body)
			}
		}
	case in.Kind == model.KindCrossing && model.CellID(in.Source).Job() == p.id.Job():
		p.takePosted(&in)
		return nil
	case in.Kind == model.KindCrossing:
		in.Body = p.wantedLetters(&in, early)
	case in.Kind != model.KindClient, early:
		return nil
	}
	if len(in.Body) > 0 {
		p.arrivals = append(p.arrivals, in)
	}
	return rest
}

// request does what the grid would.
func (p *part) request(r *journalpb.Request) {
	switch kind := r.Kind.(type) {
	case *journalpb.Request_Release:
		p.release(kind.Release)
	case *journalpb.Request_Idle:
		p.idle, p.idleIn = true, append(p.idleIn, p.taped)
	case *journalpb.Request_Escalate:
		p.failure = kind.Escalate.Error
	case *journalpb.Request_Ended:
		p.end(kind.Ended)
	default:
		p.book(booksOf(r))
	}
}

// decide returns the input that brings the part decisions in this epoch.
func (p *part) decide(decisions ...*journalpb.Decision) model.Input {
	return model.Input{Kind: model.KindDecision, Cell: p.id, Epoch: p.seal.Epoch, Body: model.Marshal(&journalpb.Decisions{Decisions: decisions})}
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
		why := "has no recorded outcome"
		if m.recorded.outcome != nil {
			why = "fails with " + cell.ErrorName(d.Error) + ", which it did not in the job"
		}
		p.stopAt(m.asked, m.recorded, why)
	}
	delete(p.open, d.GetCommand())
	delete(p.open, r.GetRejection().GetCommand())
}
