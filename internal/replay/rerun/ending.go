package rerun

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A job's other parts go on until they hear that one has ended it, and part 0 may still return meanwhile.
// If the rerun's part ends when and as the job's did, they hear of it where the tape has that. Otherwise they hear at once.

// verdict is how a part has ended the job.
type verdict struct {
	state   reprisev1.JobState
	result  *reprisev1.Payload
	failure string
	in      model.Epoch
	rank    int
}

// recordedEnd is how one part of the job ended.
type recordedEnd struct {
	state reprisev1.JobState
	in    model.Epoch
	// failure is nil unless it failed by its own fault.
	failure *journalpb.Escalate
	// idleIn has the epochs in which it told the grid that it was idle.
	idleIn []model.Epoch
}

func (e *recordedEnd) note(r *journalpb.Request, epoch model.Epoch) {
	if ended := r.GetEnded(); ended != nil {
		e.state, e.in = ended.State, epoch
	}
	if r.GetIdle() != nil {
		e.idleIn = append(e.idleIn, epoch)
	}
	e.failure = cmp.Or(e.failure, r.GetEscalate())
}

// drainedAsRecorded reports whether the parts have sent each other what the job's did, and were idle when those were.
// The grid's word that they have drained then holds for them too, even if a timer has sent more since.
func (w *world) drainedAsRecorded() bool {
	return !slices.ContainsFunc(w.parts, func(p *part) bool {
		before, _ := slices.BinarySearch(p.recorded.end.idleIn, w.taped)
		return len(p.stray) > 0 || !slices.Equal(p.idleIn, p.recorded.end.idleIn[:before])
	})
}

func (w *world) done() bool { return w.result.State != "" }

// stop ends the rerun where the record has no answer. That is no news if the job was over already.
func (w *world) stop(format string, args ...any) (stopped bool) {
	if w.verdict != nil && (!w.done() || w.verdict.in < w.seal.Epoch) {
		w.conclude()
	} else if w.result.State != Stopped {
		w.verdict, w.result.State, w.result.Result, w.result.Error = nil, Stopped, nil, fmt.Sprintf(format, args...)
	}
	return w.verdict == nil
}

// mislead takes back how the rerun has ended in this epoch, if it has, since that came after a false answer.
func (w *world) mislead() {
	if w.misled, w.result.State, w.result.Asked, w.result.Recorded = true, "", nil, nil; w.verdict != nil && w.verdict.in == w.seal.Epoch {
		w.verdict = nil
	}
}

func (w *world) conclude() {
	w.result.State = strings.ToLower(strings.TrimPrefix(w.verdict.state.String(), "JOB_STATE_"))
	w.result.Result, w.result.Error = w.verdict.result, w.verdict.failure
}

// end takes the last word of a part.
func (p *part) end(ended *journalpb.Ended) {
	if p.over = true; p.done() {
		return
	}
	v := &verdict{state: ended.State, result: ended.Result, failure: p.failure, in: p.seal.Epoch, rank: p.rank(ended.State)}
	if v.state == reprisev1.JobState_JOB_STATE_TERMINATED {
		v.failure = "a recorded fault terminates it, as it did the job"
	}
	if v.failure != "" || p.id.Part() == 0 && v.state == reprisev1.JobState_JOB_STATE_SUCCEEDED {
		first := p.verdict == nil
		if first || v.rank > p.verdict.rank {
			p.verdict = v
		}
		if first && (v.state != p.recorded.end.state || p.taped != p.recorded.end.in) {
			p.conclude()
		}
	}
	if p.verdict != nil && !slices.ContainsFunc(p.parts, func(p *part) bool { return !p.over }) {
		p.conclude()
	}
}

// rank orders the ends of several parts. No tape says which of them the grid heard of first, but the job's own state and error do.
func (p *part) rank(state reprisev1.JobState) int {
	switch {
	case state == reprisev1.JobState_JOB_STATE_SUCCEEDED:
		return 3
	case state != p.job.GetState():
		return 0
	case strings.HasPrefix(p.recorded.end.failure.GetError(), p.job.Error):
		return 2
	}
	return 1
}

// followsOwnEnd reports whether a recorded decision only passes on that one of the job's parts had ended it.
func (w *world) followsOwnEnd(d *journalpb.Decision) bool {
	fault := d.GetFault()
	return d.GetStop() != 0 || fault.GetAction() == reprisev1.Action_ACTION_TERMINATE &&
		slices.ContainsFunc(w.parts, func(p *part) bool { return p.recorded.end.failure.GetReason() == fault.Reason })
}

// windUp tells the parts that are left that the job has ended, since they may emit as they exit.
func (w *world) windUp(ctx context.Context) error {
	if w.verdict == nil {
		return nil
	}
	if w.conclude(); w.misled {
		return nil
	}
	w.seal.Epoch, w.seal.Time, w.taped = w.seal.Epoch+1, w.seal.Time+1, 0
	inputs := []model.Input{w.seal.Input(model.KindMarker)}
	for _, p := range w.parts {
		if !p.over {
			inputs = append(inputs, p.decide(&journalpb.Decision{Kind: &journalpb.Decision_Stop{Stop: w.verdict.state}}))
		}
	}
	for i := range inputs {
		if err := w.push(&inputs[i]); err != nil {
			return err
		}
	}
	return w.endEpoch(ctx)
}
