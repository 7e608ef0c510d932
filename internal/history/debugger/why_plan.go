package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// subjectStart asks why a job started when it did.
const subjectStart = "start"

// Submission returns the input that made a job which has never started.
func (s *Session) Submission(ctx context.Context, job *reprisev1.Job) (*journalpb.Submit, error) {
	if _, err := s.lastEpoch(ctx, job); err != nil {
		return nil, err
	}
	found, err := (&walk{Session: s, ctx: ctx}).findGridInput(model.Epoch(job.StartEpoch), func(g *gridInput) bool {
		submit := g.control.GetSubmit()
		return submit.GetPlan() != nil && submit.Owner == job.Owner && submit.RequestId == job.RequestId &&
			submit.Spec.GetArray().GetItemsHash() == job.Spec.GetArray().GetItemsHash()
	})
	if errors.Is(err, history.ErrExpired) {
		return s.keptSubmission(ctx, job, err)
	} else if err != nil {
		return nil, err
	}
	return found.control.GetSubmit(), nil
}

func (s *Session) keptSubmission(ctx context.Context, job *reprisev1.Job, expired error) (*journalpb.Submit, error) {
	control, epoch := new(journalpb.Control), model.Epoch(job.StartEpoch)
	err := s.src.Tape(ctx, history.SubmissionCell(job), epoch, epoch, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindControl {
				return proto.Unmarshal(in.Body, control)
			}
		}
		return nil
	})
	if err == nil && control.GetSubmit() == nil {
		err = expired
	}
	return control.GetSubmit(), err
}

// across goes on in another job, if the viewer may see that.
func (w *walk) across(id uint64, epoch uint64, next func(*reprisev1.Job) move) (move, error) {
	job, err := w.visibleJob(w.ctx, model.JobID(id))
	if err != nil {
		return nil, err
	} else if job == nil {
		return w.end(rootPrivate, model.Epoch(epoch), "private", "job %d is not shared with you", id)
	}
	return next(job), nil
}

// start follows a job's start to the array, schedule or earlier job behind it, and so to a submission.
func (w *walk) start(job *reprisev1.Job) move {
	return func() (move, error) {
		epoch := model.Epoch(job.StartEpoch)
		switch {
		case job.Parent != 0:
			w.addText(epoch, "member", "job %d started job %d, with the index %d", job.Parent, job.Id, job.Index)
			return w.across(job.Parent, job.StartEpoch, w.start)
		case job.ReleasedBy != 0 && (!job.Unstarted || job.Members != nil):
			w.addText(epoch, "dependency", "job %d started once job %d had ended, the last that it waited for", job.Id, job.ReleasedBy)
			return w.across(job.ReleasedBy, job.StartEpoch, w.fate)
		}
		return w.submission(job), nil
	}
}

// fate follows the end of a job, or the present state of one that has no log.
func (w *walk) fate(job *reprisev1.Job) move {
	return func() (move, error) {
		epoch := model.Epoch(job.EndEpoch)
		ended := with(fmt.Sprintf("job %d ended as %s", job.Id, format.Name(job.State)), ": %s", job.Error)
		switch cause := cmp.Or(job.Members.GetDecisive(), job.ReleasedBy); {
		case study.NeverRan(job) == "":
			return w.ending(job)
		case job.State == reprisev1.JobState_JOB_STATE_CANCELLED:
			return w.end(rootInput, epoch, "cancel", "%s cancelled job %d", cmp.Or(format.Author(job.CancelledBy), "a client"), job.Id)
		case job.State == reprisev1.JobState_JOB_STATE_TERMINATED:
			return w.end(rootInput, epoch, "dependency", "%s", ended)
		case epoch != 0 && cause != 0 && (job.Members != nil || job.Reason == reprisev1.Reason_REASON_DEPENDENCY):
			w.addText(epoch, "dependency", "%s", ended)
			return w.across(cause, job.EndEpoch, w.fate)
		}
		return w.submission(job), nil
	}
}

// ending goes to the record of a job's end.
func (w *walk) ending(job *reprisev1.Job) (move, error) {
	found, err := w.findEnd(w.ctx, job, nil)
	if found == nil {
		return nil, cmp.Or(err, fmt.Errorf("job %d has no record of its end", job.Id))
	}
	return w.record(*found, wholeRecord), nil
}
