package rerun

import (
	"bytes"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// What a part sends in the very epoch in which the job's did takes as long as it took then. All else takes no time.

// call names one call to a service.
type call struct {
	service model.JobID
	number  uint64
}

type recordedCall struct {
	packed []byte
	epoch  model.Epoch
	// answer has no body unless one came. late says that the job had given up by then.
	answer     model.Input
	answeredAt model.Time
	late       bool
}

// posting names a crossing to another part of the job.
type posting struct {
	to         model.CellID
	epoch      model.Epoch
	seq, check uint64
}

func postingOf(in *model.Input, epoch model.Epoch) posting {
	return posting{in.Cell, epoch, in.Seq, in.Check}
}

// answerKind is as much as the log says of an answer.
type answerKind struct {
	service model.JobID
	tag     int64
	failure reprisev1.Reason
}

// recordedMail is what one part of the job sent to other cells, and what came of it.
type recordedMail struct {
	posted map[posting]bool
	calls  map[call]*recordedCall
	// failures counts the calls that ended in an error.
	failures map[answerKind]int
	// fresh holds the calls that were answered in the open epoch, oldest first.
	fresh map[answerKind][]call
}

func newRecordedMail() recordedMail {
	return recordedMail{posted: map[posting]bool{}, calls: map[call]*recordedCall{}, failures: map[answerKind]int{}, fresh: map[answerKind][]call{}}
}

func (m *recordedMail) noteCalls(in *model.Input, epoch model.Epoch) {
	for letter := range cell.Letters(in.Body) {
		if letter.Kind == reprisev1.MessageKind_MESSAGE_KIND_CALL {
			c := entry(m.calls, call{in.Cell.Job(), letter.Call})
			c.packed, c.epoch = letter.Packed, epoch
		}
	}
}

func (m *recordedMail) noteAnswers(in *model.Input, now model.Time) {
	for letter := range cell.Letters(in.Body) {
		if letter.Kind != reprisev1.MessageKind_MESSAGE_KIND_ANSWER {
			continue
		}
		asked := call{model.CellID(in.Source).Job(), letter.Call}
		entry(m.calls, asked).answer = model.Input{Kind: in.Kind, Cell: in.Cell, Source: in.Source, Body: letter.Packed}
		m.calls[asked].answeredAt = now
		kind := answerKind{service: asked.service, tag: letter.Tag}
		at, _ := slices.BinarySearchFunc(m.fresh[kind], asked, func(a, b call) int { return int(a.number - b.number) })
		m.fresh[kind] = slices.Insert(m.fresh[kind], at, asked)
	}
}

func (m *recordedMail) noteFateOfAnswer(r *reprisev1.Record) {
	if kind, failed := failedCall(r); failed {
		m.failures[kind]++
	} else if j := r.GetRejection(); j.GetKind() == reprisev1.MessageKind_MESSAGE_KIND_ANSWER && (j.Reason == reprisev1.Reason_REASON_LATE || j.Reason == reprisev1.Reason_REASON_JOB_ENDED) {
		if kind := (answerKind{service: model.JobID(j.Sender), tag: j.Tag}); len(m.fresh[kind]) > 0 {
			m.calls[m.fresh[kind][0]].late, m.fresh[kind] = true, m.fresh[kind][1:]
		}
	}
}

// failedCall reports whether a record gives a process an error that tells of a service.
func failedCall(r *reprisev1.Record) (answerKind, bool) {
	d := r.GetDelivery()
	failed := d.GetKind() == reprisev1.MessageKind_MESSAGE_KIND_ANSWER && d.Sender != 0 && d.Error != reprisev1.Reason_REASON_UNSPECIFIED
	return answerKind{model.JobID(d.GetSender()), d.GetTag(), d.GetError()}, failed
}

// mail is what is under way to one part of a rerun.
type mail struct {
	// held are the crossings that wait for their place on the tape, by sender. Those of a stray sender do not wait.
	held  map[model.CellID][]model.Input
	stray map[model.CellID]bool

	// onTape holds the calls whose answers are to come where the tape has them, and passed those whose answers it has passed.
	onTape, passed map[call]bool
	// made is the highest number of a call to each service.
	made     map[model.JobID]uint64
	failures map[answerKind]int
	// ended lists the services whose end has yet to be told.
	ended []endedService
}

type endedService struct {
	job   model.JobID
	epoch model.Epoch
}

func newMail() mail {
	return mail{
		held: map[model.CellID][]model.Input{}, stray: map[model.CellID]bool{}, onTape: map[call]bool{}, passed: map[call]bool{},
		made: map[model.JobID]uint64{}, failures: map[answerKind]int{},
	}
}

// post takes a crossing from another part.
func (p *part) post(from *part, in *model.Input) {
	p.held[from.id] = append(p.held[from.id], *in)
	if p.stray[from.id] || !from.recorded.posted[postingOf(in, p.taped)] {
		p.stopHolding(from.id)
	}
}

func (p *part) stopHolding(from model.CellID) {
	if p.stray[from] = true; len(p.held[from]) > 0 {
		p.arrivals, p.idle = append(p.arrivals, p.held[from]...), false
		delete(p.held, from)
	}
}

// awaitsSender reports whether a recorded input is a crossing that another part has not sent yet, but still may.
func (p *part) awaitsSender(in *model.Input) bool {
	from := model.CellID(in.Source)
	return in.BetweenParts() && !p.stray[from] && len(p.held[from]) == 0
}

// takePosted passes on the rerun's own crossing in place of a recorded one.
func (p *part) takePosted(recorded *model.Input) {
	from := model.CellID(recorded.Source)
	held := p.held[from]
	if len(held) == 0 || held[0].Seq != recorded.Seq {
		p.stopHolding(from)
		return
	}
	held[0].Followed = recorded.Followed
	if p.arrivals, p.idle, p.held[from] = append(p.arrivals, held[0]), false, held[1:]; len(held) == 1 {
		delete(p.held, from)
	}
}

// wantedLetters returns what is to arrive now of a recorded crossing from another job.
func (p *part) wantedLetters(in *model.Input, callsCame bool) (body []byte) {
	for letter := range cell.Letters(in.Body) {
		asked := call{model.CellID(in.Source).Job(), letter.Call}
		if letter.Kind == reprisev1.MessageKind_MESSAGE_KIND_ANSWER && !p.onTape[asked] {
			p.passed[asked] = true
		} else if letter.Kind == reprisev1.MessageKind_MESSAGE_KIND_ANSWER || !callsCame {
			body = append(body, letter.Packed...)
		}
	}
	return body
}

// call checks the calls in a crossing to another job. Answers to the job's own callers go nowhere.
func (p *part) call(in *model.Input) {
	for letter := range cell.Letters(in.Body) {
		if letter.Kind != reprisev1.MessageKind_MESSAGE_KIND_CALL {
			continue
		}
		asked := call{in.Cell.Job(), letter.Call}
		recorded := p.recorded.calls[asked]
		if recorded == nil || !bytes.Equal(letter.Packed, recorded.packed) {
			p.stop("call %d to %q is not one that job %d made", asked.number, p.linkName(asked.service), p.id.Job())
			return
		}
		if p.made[asked.service] = max(p.made[asked.service], asked.number); recorded.epoch == p.taped && !p.passed[asked] {
			p.onTape[asked] = true
		} else if len(recorded.answer.Body) > 0 && !recorded.late {
			p.keepUpWith(recorded.answeredAt)
			p.arrivals = append(p.arrivals, recorded.answer)
		}
	}
}

func (p *part) linkName(service model.JobID) string {
	return p.start.Links[slices.IndexFunc(p.start.Links, func(l *journalpb.Link) bool { return l.Job == uint64(service) })].Name
}

// owesCalls reports whether the job made calls in the epochs before a service's end that the program has not.
func (p *part) owesCalls(s endedService) bool {
	next := p.recorded.calls[call{s.job, p.made[s.job] + 1}]
	return next != nil && next.epoch < s.epoch
}

// tellEnds tells of the ended services to which the program owes no call.
func (p *part) tellEnds() {
	p.ended = slices.DeleteFunc(p.ended, func(s endedService) bool {
		if p.owesCalls(s) {
			return false
		}
		p.decisions = append(p.decisions, &journalpb.Decision{Kind: &journalpb.Decision_LinkDown{LinkDown: uint64(s.job)}})
		return true
	})
}

// checkAnswer stops a rerun whose call has failed as none of the job's did.
func (p *part) checkAnswer(r *reprisev1.Record) {
	if kind, failed := failedCall(r); failed {
		if p.failures[kind]++; p.failures[kind] > p.recorded.failures[kind] {
			p.mislead()
			p.stop("a call to %q ends in %s, which job %d did not get", p.linkName(kind.service), cell.ErrorName(kind.failure), p.id.Job())
		}
	}
}
