package rerun

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// A program that gets its outcomes at once is ahead of the record. What clients and callers sent must keep up with
// it, or it would time out on a message that the job got in time.

// unaskedInput is what a client or a caller sent to a job that was not finishing yet.
type unaskedInput struct {
	model.Input
	at model.Time
}

// unaskedIn returns what a recorded input holds of clients' and callers' messages.
func unaskedIn(in *model.Input) (body []byte) {
	if in.Kind == model.KindClient && in.Source != cell.LoanSource {
		return in.Body
	}
	if in.Kind == model.KindCrossing && model.CellID(in.Source).Job() != in.Cell.Job() {
		for letter := range cell.Letters(in.Body) {
			if letter.Kind != reprisev1.MessageKind_MESSAGE_KIND_ANSWER {
				body = append(body, letter.Packed...)
			}
		}
	}
	return body
}

func (p *recordedPart) noteUnasked(in model.Input) {
	if in.Body = unaskedIn(&in); len(in.Body) > 0 && !p.finishing && p.recording.keeps(0) {
		p.unasked = append(p.unasked, unaskedInput{in, p.now})
	}
}

func (p *recordedPart) noteTimer() {
	if last := len(p.fired) - 1; p.wake != 0 && p.wake <= p.now && (last < 0 || p.fired[last] < p.wake) {
		p.fired = append(p.fired, p.wake)
	}
}

// cameEarly reports whether the unasked messages of the tape's next input have arrived already.
func (p *part) cameEarly(in *model.Input) bool {
	if len(unaskedIn(in)) == 0 {
		return false
	}
	p.unaskedPassed++
	early := p.unaskedPassed <= p.unaskedGiven
	p.unaskedGiven = max(p.unaskedGiven, p.unaskedPassed)
	return early
}

// nextUnasked returns when the next such message is to come early, or 0.
func (p *part) nextUnasked() model.Time {
	if p.ahead == 0 || p.unaskedGiven >= len(p.recorded.unasked) {
		return 0
	}
	// A timer that the job had too is of a process that is not ahead. What that does next, such as to listen, came before the message.
	at, wake := p.recorded.unasked[p.unaskedGiven].at, p.set.Wake()
	if _, onTime := slices.BinarySearch(p.recorded.fired, wake); onTime && wake <= at {
		return 0
	}
	return at - p.ahead
}

// giveUnasked lets those arrive whose time has come.
func (w *world) giveUnasked() {
	for _, p := range w.parts {
		for at := p.nextUnasked(); at != 0 && at <= w.seal.Time; at = p.nextUnasked() {
			w.arrivals = append(w.arrivals, p.recorded.unasked[p.unaskedGiven].Input)
			p.unaskedGiven++
		}
	}
}

// reach notes that the program now gets what the job got at some time.
func (w *world) reach(at model.Time) {
	if at-w.seal.Time > w.ahead {
		w.ahead = at - w.seal.Time
		w.giveUnasked()
	}
}
