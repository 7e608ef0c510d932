package debugger

import (
	"cmp"
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/history/records"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

// What is asked about a Python script is read from its job's log. No script is ever run here.

func isScript(job *reprisev1.Job) bool { return script.ManifestOf(job.GetSpec()) != nil }

func named(name string) matcher {
	return matcher{filter: record.Named(name), needle: []byte(name), test: func(r *reprisev1.Record) bool { return r.GetTelemetry().GetName() == name }}
}

// Script summarises a script's record.
func (s *Session) Script(ctx context.Context, job *reprisev1.Job) (*reprisev1.Script, error) {
	empty, err := script.New(job)
	if err = cmp.Or(err, checkRan(job)); err != nil {
		return nil, refuse(ErrBadRequest, "%v", err)
	}
	summary := script.NewSummary(empty.Manifest, describeTelemetry)
	query := records.Query{Request: &reprisev1.LogsRequest{Job: job.Id}, Job: job, Whole: true}
	err = s.logs.Stream(ctx, query, func(response *reprisev1.LogsResponse) error {
		for _, b := range response.Blocks {
			for i, r := range b.Records {
				summary.Add(r, &reprisev1.Place{Job: b.Job, Part: b.Part, Epoch: b.Epoch, Index: uint32(i)}, b.Time)
			}
		}
		s.done.Store(max(response.ThroughEpoch, job.StartEpoch) - job.StartEpoch)
		return nil
	})
	return summary.Script(), err
}

// ScriptState returns the last state that a script's job logged in some verified epochs, or nil.
func (s *Session) ScriptState(ctx context.Context, job *reprisev1.Job, after, through model.Epoch) (*script.State, error) {
	return lastLogged[script.State](ctx, s, job, after, through, script.StateName)
}

// ScriptNotices is as ScriptState. A script's end has them too, which spares a search of its whole log.
func (s *Session) ScriptNotices(ctx context.Context, job *reprisev1.Job, after, through model.Epoch) (*script.Notices, error) {
	if job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED || job.State == reprisev1.JobState_JOB_STATE_FAILED {
		if end, err := lastLogged[script.End](ctx, s, job, 0, through, script.EndName); err != nil {
			return nil, err
		} else if end != nil {
			end.Notices.AtEnd = true
			return &end.Notices, nil
		}
	}
	return lastLogged[script.Notices](ctx, s, job, after, through, script.NoticesName)
}

func lastLogged[T any](ctx context.Context, s *Session, job *reprisev1.Job, after, through model.Epoch, name string) (last *T, _ error) {
	found, err := s.findLastAfter(ctx, job, after, through, named(name))
	if found == nil {
		return nil, err
	}
	for packed := range record.All(found.block) {
		r, _ := packed.Decode() // It has matched its digest.
		if later, is := script.Decode(r.GetTelemetry()).(*T); is {
			last = later
		}
	}
	return last, err
}

// findScriptsFate returns the record of a script's end, or of the interruption that it has not got over, or nil.
func (s *Session) findScriptsFate(ctx context.Context, job *reprisev1.Job, last model.Epoch) (*spot, error) {
	switch {
	case job.ShownState == script.Interrupted:
		return s.findLast(ctx, job, nil, last, named(script.StateName))
	case isScript(job) && (job.State == reprisev1.JobState_JOB_STATE_SUCCEEDED || job.State == reprisev1.JobState_JOB_STATE_FAILED):
		return s.findLast(ctx, job, nil, model.Epoch(job.EndEpoch), named(script.EndName))
	}
	return nil, nil
}

// findScriptsOwn returns the last wanted value that a script has emitted under the name of its sessions' log, or nil.
func (s *Session) findScriptsOwn(ctx context.Context, job *reprisev1.Job, name string, through model.Epoch, wanted matcher) (*spot, error) {
	if name != script.SessionsName || !isScript(job) {
		return nil, nil
	}
	own := wanted
	own.test = func(r *reprisev1.Record) bool { return wanted.test(r) && script.IsEmitted(r.GetTelemetry()) }
	return s.findLast(ctx, job, nil, through, own)
}

// acrossScript goes from something that a script did to the last outcome that it had been sent. For any other record it returns nil.
func (w *walk) acrossScript(at spot, t *reprisev1.Telemetry) (move, error) {
	switch script.Decode(t).(type) {
	case *script.Entry, *script.Line, *script.End:
	default:
		if !script.IsEmitted(t) {
			return nil, nil
		}
	}
	outcome := ofKind(record.KindSent, func(r *reprisev1.Record) bool { return script.ReplyOf(r).Total > 0 })
	next, err := w.recordBefore(at, outcome)
	if next == nil {
		w.addText(at.Epoch, "script", "the script computed that, and had got no outcome yet")
		return w.submission(at.job), err
	}
	w.addText(at.Epoch, "script", "the script computed that; it may have used any earlier outcome, and this was the last")
	return next, err
}
