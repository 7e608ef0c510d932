package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/format"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// maxSteps is how far a chain is followed. Its first and last steps are kept.
	maxSteps              = 100_000
	firstSteps, lastSteps = 18, 6
)

// What a chain can end at.
const (
	rootInput   = "input"
	rootPrivate = "private"
	rootLimit   = "limit"
	rootExpired = "expired"
)

// Why follows a record back, cause by cause, to the input from outside that began it.
func (s *Session) Why(ctx context.Context, job *reprisev1.Job, request *reprisev1.WhyRequest) (*reprisev1.Explanation, error) {
	w := &walk{Session: s, ctx: ctx, found: &reprisev1.Explanation{Basis: script.BasisOf(job, "the causes within the job, by replay")}}
	last, err := s.lastEpoch(ctx, job)
	if err != nil {
		return nil, err
	}
	next := w.fate(job)
	if w.found.After = job.Spec.GetAfter(); request.What == subjectStart {
		next = w.start(job)
	} else if request.What == subjectWait {
		if next, err = w.wait(job, request); err != nil {
			return nil, err
		}
	} else if checkRan(job) == nil {
		at, err := s.locate(ctx, job, request, last)
		if err != nil {
			return nil, err
		}
		next = w.record(*at, wholeRecord)
	}
	for next != nil {
		if next, err = next(); errors.Is(err, history.ErrExpired) && len(w.found.Steps) > 0 {
			next, err = w.end(rootExpired, model.Epoch(w.found.Steps[len(w.found.Steps)-1].Epoch), "expired", "its cause has expired")
		}
		if err != nil {
			return nil, err
		}
	}
	if err := w.relate(); err != nil {
		return nil, err
	}
	return w.found, s.date(ctx, w.found.Steps...)
}

// locate finds the record that a request asks about.
func (s *Session) locate(ctx context.Context, job *reprisev1.Job, request *reprisev1.WhyRequest, last model.Epoch) (*spot, error) {
	part, err := choosePart(job, request.Part, request.Process)
	through := cmp.Or(model.Epoch(request.Epoch), last)
	if err = cmp.Or(err, checkEpoch(job, through, last)); err != nil {
		return nil, err
	}
	if request.Index != nil {
		if request.Epoch == 0 {
			return nil, refuse(ErrBadRequest, "an index counts within one epoch; give the epoch too")
		}
		return &spot{job: job, cell: cellOf(job, *cmp.Or(part, new(uint32))), Place: cell.Place{Epoch: through, Index: int(*request.Index)}}, nil
	}
	what := cmp.Or(request.What, "any")
	wanted, err := matcherOf(what, request)
	if err != nil {
		return nil, err
	}
	var found *spot
	wholeJob := proto.Equal(request, &reprisev1.WhyRequest{Job: request.Job, Part: request.Part, What: request.What}) && (request.What == "" || what == "end")
	if wholeJob {
		if found, err = s.findScriptsFate(ctx, job, last); found != nil || err != nil {
			return found, err
		}
	}
	if job.EndEpoch != 0 && wholeJob {
		found, err = s.findEnd(ctx, job, part)
	} else if found, err = s.findScriptsOwn(ctx, job, request.Name, through, wanted); found == nil && err == nil {
		found, err = s.findLast(ctx, job, part, through, wanted)
	}
	if found == nil && err == nil {
		err = refuse(ErrNotFound, "job %d has no matching record (%s) through epoch %d; `reprise logs %d` lists what it has", job.Id, what, through, job.Id)
	}
	return found, err
}

// date gives events the times of their epochs.
func (s *Session) date(ctx context.Context, events ...*reprisev1.Event) (err error) {
	for _, event := range events {
		if event != nil && err == nil {
			event.Time, err = s.timeOf(ctx, model.Epoch(event.Epoch))
		}
	}
	return err
}

// walk is one journey along a chain of causes.
type walk struct {
	*Session
	ctx   context.Context
	found *reprisev1.Explanation
}

// move takes a walk one cause back, and returns the next move, or nil at the root.
type move func() (move, error)

// wholeRecord stands for no item of a crossing in particular.
const wholeRecord = -1

func (w *walk) add(event *reprisev1.Event) {
	found := w.found
	if found.Steps = append(found.Steps, event); len(found.Steps) > firstSteps+lastSteps {
		found.Steps = slices.Delete(found.Steps, firstSteps, firstSteps+1)
		found.Omitted, found.OmittedAt = found.Omitted+1, firstSteps
	}
}

func (w *walk) addText(epoch model.Epoch, kind, format string, args ...any) {
	w.add(&reprisev1.Event{Epoch: uint64(epoch), Kind: kind, Text: fmt.Sprintf(format, args...)})
}

// end adds the last step.
func (w *walk) end(root string, epoch model.Epoch, kind, format string, args ...any) (move, error) {
	w.addText(epoch, kind, format, args...)
	w.found.Root = root
	return nil, nil
}

func (w *walk) submission(job *reprisev1.Job) move {
	return func() (move, error) {
		text := with(fmt.Sprintf("%s submitted job %d", cmp.Or(format.Author(job.SubmittedBy), job.Owner), job.Id), " (%s)", job.Spec.GetName())
		if m := script.ManifestOf(job.Spec); m != nil {
			text += " to run " + m.CommandLine()
		} else {
			text = with(text, " with arguments %s", validText(job.Spec.GetArgsJson()))
		}
		if job.State == reprisev1.JobState_JOB_STATE_REFUSED {
			text = because(text+", which was refused", job.Reason) + "\n" + job.Error
		}
		return w.end(rootInput, model.Epoch(job.StartEpoch), "submission", "%s", text)
	}
}

// record adds a record, and goes on to its cause, or to that of one item in its crossing.
func (w *walk) record(at spot, item int) move {
	return func() (move, error) {
		r, n, err := w.tracer.record(w.ctx, at)
		if err != nil {
			return nil, err
		}
		event := recordEvent(at, r, n.detail.Value)
		if w.add(event); w.found.Omitted >= maxSteps && item == wholeRecord {
			w.found.Root = rootLimit
			return nil, nil
		}
		if next, err := w.shortcut(at, r); next != nil || err != nil {
			return next, err
		}
		cause, err := w.tracer.cause(w.ctx, at, item)
		return w.cause(at, cause), cmp.Or(err, w.ctx.Err())
	}
}

// shortcut returns the next move for a record whose reason is an earlier event,
// and not the step that happened to meet it. For any other it returns nil.
func (w *walk) shortcut(at spot, r *reprisev1.Record) (move, error) {
	reason := cmp.Or(r.GetDelivery().GetError(), r.GetRejection().GetReason())
	sender := cmp.Or(r.GetDelivery().GetSender(), r.GetRejection().GetSender())
	switch {
	case r.GetTelemetry() != nil && isScript(at.job):
		return w.acrossScript(at, r.GetTelemetry())
	case reason == reprisev1.Reason_REASON_LINK_DOWN && sender != 0:
		return func() (move, error) { return w.linkDown(model.JobID(sender), at.Epoch) }, nil
	case r.GetDelivery().GetError() == reprisev1.Reason_REASON_RESERVATION_REVOKED:
		return w.lastRecord(at, revocationOf(sender))
	case r.GetDelivery().GetKind() == reprisev1.MessageKind_MESSAGE_KIND_FINISH:
		return w.lastRecord(at, ofKind(record.KindJob, func(r *reprisev1.Record) bool { return r.GetJob().GetState() == reprisev1.JobState_JOB_STATE_FINISHING }))
	}
	return nil, nil
}

// lastRecord goes to the last wanted record of a spot's cell through its epoch. It returns nil if there is none.
func (w *walk) lastRecord(in spot, wanted matcher) (move, error) {
	found, err := w.findLast(w.ctx, in.job, new(uint32(in.cell.Part())), in.Epoch, wanted)
	if found == nil {
		return nil, err
	}
	return w.record(*found, wholeRecord), err
}

// recordBefore is lastRecord, but for the spot and what follows it in its epoch.
func (w *walk) recordBefore(in spot, wanted matcher) (move, error) {
	e, err := w.tracer.epoch(w.ctx, in)
	if err != nil {
		return nil, err
	}
	for i, packed := range slices.Backward(e.records[:in.Index]) {
		if matches, err := wanted.matches(packed); err != nil {
			return nil, err
		} else if matches {
			return w.record(in.at(in.Epoch, i), wholeRecord), nil
		}
	}
	return w.lastRecord(in.at(in.Epoch-1, 0), wanted)
}

func revocationOf(id uint64) matcher {
	return ofKind(record.KindReservation, func(r *reprisev1.Record) bool { return isRevocation(r) && reservationOf(r) == id })
}

// cause follows a cause within the cell of a spot.
func (w *walk) cause(in spot, c *cell.Cause) move {
	return func() (move, error) {
		switch {
		case c.Delivery.Epoch != 0:
			return w.record(in.at(c.Delivery.Epoch, c.Delivery.Index), wholeRecord), nil
		case c.Kind == model.KindMarker && c.Earlier == nil:
			return w.end(rootInput, c.Epoch, "timer", "time ran out, by the seal of this epoch")
		case c.Kind == model.KindMarker:
			w.addText(c.Epoch, "timer", "a sleep or timeout ran out")
			return w.cause(in, c.Earlier), nil
		}
		in = in.at(c.Epoch, 0)
		e, err := w.tracer.epoch(w.ctx, in)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(e.inputs, func(in model.Input) bool { return in.Kind == c.Kind && in.Source == c.Source && in.Seq == c.Seq })
		if i < 0 {
			return nil, fmt.Errorf("%v has no input %d of source %x in epoch %d", in.cell, c.Seq, c.Source, c.Epoch)
		}
		switch input := &e.inputs[i]; c.Kind {
		case model.KindDecision:
			return w.decision(in, input.Body, c.Item)
		case model.KindCrossing:
			next, err := w.crossing(input, c.Epoch, c.Item)
			if w.found.Root == rootPrivate && known(c.Earlier) {
				// What the service did is hidden, but not the call that it answered.
				w.found.Root = ""
				return w.cause(in, c.Earlier), err
			}
			return next, err
		default:
			return w.item(input, c)
		}
	}
}

// item ends at a result or a client's message.
func (w *walk) item(in *model.Input, c *cell.Cause) (move, error) {
	kind, text := "result", "a malformed input was saved"
	if in.Kind == model.KindClient {
		kind = "client"
	}
	var item model.Item
	for i, rest := 0, in.Body; ; i++ {
		size, err := item.Read(rest)
		if err != nil {
			break
		} else if rest = rest[size:]; i == c.Item {
			text = describeItem(in, &item)
			break
		}
	}
	return w.end(rootInput, c.Epoch, kind, "%s", text)
}

// crossing goes from an arrival stamp to the sender of one of its items, if the viewer may see that job.
func (w *walk) crossing(stamp *model.Input, arrived model.Epoch, item int) (move, error) {
	source := model.CellID(stamp.Source)
	job, err := w.visibleJob(w.ctx, source.Job())
	if err != nil {
		return nil, err
	} else if job == nil {
		return w.end(rootPrivate, arrived, "private", "it came from job %d, which is not shared with you", source.Job())
	}
	at := spot{job: job, cell: source}.at(stamp.Epoch, 0)
	e, err := w.tracer.epoch(w.ctx, at)
	if err != nil {
		return nil, err
	}
	at.Index = slices.IndexFunc(e.records, func(packed record.Packed) bool {
		if packed.Kind() != record.KindSent {
			return false
		}
		r, _ := packed.Decode() // It has matched its digest.
		to, crossed := r.GetSent().GetTo().(*reprisev1.Sent_Cell)
		return crossed && to.Cell == uint64(stamp.Cell) && r.GetSent().Number == stamp.Seq && r.GetSent().Fingerprint == stamp.Check
	})
	if at.Index < 0 {
		return w.end(rootInput, arrived, "fault", "a copy of %v that was later outvoted sent it, so it is a recorded input", source)
	}
	return w.record(at, item), nil
}

// relate points from a rejection to the end or revocation that was its reason.
func (w *walk) relate() error {
	first := w.found.Steps[0]
	rejection := first.Record.GetRejection()
	var wanted matcher
	switch rejection.GetReason() {
	case reprisev1.Reason_REASON_JOB_ENDED:
		wanted = ofKind(record.KindJob, func(r *reprisev1.Record) bool { return r.GetJob().GetState() > reprisev1.JobState_JOB_STATE_RUNNING })
	case reprisev1.Reason_REASON_RESERVATION_REVOKED:
		wanted = revocationOf(rejection.Sender)
	case reprisev1.Reason_REASON_NO_SUCH_PROCESS:
		wanted = ofKind(record.KindProcess, func(r *reprisev1.Record) bool {
			return r.GetProcess().GetKind() == reprisev1.ProcessEvent_KIND_EXITED && r.GetProcess().Process == rejection.Process
		})
	default:
		return nil
	}
	found, err := w.findLast(w.ctx, w.jobs[model.JobID(first.Place.Job)], &first.Place.Part, model.Epoch(first.Epoch), wanted)
	if found != nil {
		first.Related = found.place()
	}
	return err
}
