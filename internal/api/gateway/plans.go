package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/timetable"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	maxItemsBytes = 4 << 20
	// retryMargin is for what a submission gains besides its program.
	retryMargin = 1 << 10
)

// planFor returns what the grid needs for an array, a schedule or a job that waits for others, and nil for any other job. It completes an array's spec.
func (g *Gateway) planFor(req *reprisev1.SubmitRequest) (plan *journalpb.Plan, err error) {
	spec := req.Spec
	if req.ItemsJson != "" {
		spec.Array = cmp.Or(spec.Array, new(reprisev1.Array))
	}
	if !record.Planned(spec) {
		return nil, nil
	}
	plan = &journalpb.Plan{AwaitsFiles: spec.Hosting != nil}
	if err = checkPlanned(spec); err == nil && spec.Schedule != nil {
		plan.Times, err = timetable.Compile(spec.Schedule.Cron, spec.Schedule.TimeZone, g.uplink.Jobs.Now())
	} else if err == nil {
		plan.Items, err = itemsOf(req)
	}
	return plan, firstInvalid(err)
}

// addGiven gives a plan the results of the jobs that it waits for, as far as they have ended.
func (g *Gateway) addGiven(ctx context.Context, plan *journalpb.Plan, after []uint64) error {
	size := 0
	for _, id := range after {
		given, err := g.givenBy(ctx, id)
		if err != nil {
			return err
		} else if size += len(given.Results) + len(given.Sources); size > study.MaxResultBytes {
			return invalid("the results of the jobs in after are over %d MiB together", study.MaxResultBytes>>20)
		}
		plan.Given = append(plan.Given, given)
	}
	return nil
}

func checkPlanned(spec *reprisev1.JobSpec) error {
	switch {
	case spec.Schedule != nil && (spec.Array != nil || len(spec.After) > 0):
		return errors.New("a schedule starts single jobs, which wait for no others")
	case (spec.Schedule != nil || spec.Array != nil) && (spec.Serves != "" || spec.Replaces != 0):
		return errors.New("the members of an array or a schedule cannot serve a name, or replace a job")
	case spec.Hosting == nil && record.ManifestOf(spec) != nil:
		return errors.New("a script that starts later needs a runner; use `reprise submit`")
	}
	return cmp.Or(
		atMost("the length of after", len(spec.After), study.MaxAfter),
		atMost("at_once", spec.Array.GetAtOnce(), study.MaxAtOnce), atMost("retries", spec.Array.GetRetries(), study.MaxRetries),
	)
}

// itemsOf returns an array's items, one on each line, once it has checked that no argument would be given twice.
func itemsOf(req *reprisev1.SubmitRequest) (string, error) {
	spec, list := req.Spec, strings.TrimPrefix(req.ItemsJson, "\uFEFF")
	common := map[string]bool{}
	for name := range gjson.Parse(spec.ArgsJson).ForEach {
		common[name.Str] = true
	}
	for _, name := range []string{study.ResultsKey, study.SourcesKey} {
		if common[name] && len(spec.After) > 0 {
			return "", fmt.Errorf("a job that waits for others gets the argument %q from them; rename yours", name)
		} else if len(spec.After) > 0 {
			common[name] = true
		}
	}
	if spec.Array == nil {
		return "", nil
	} else if err := cmp.Or(atMost("the size of the items", len(list), maxItemsBytes), checkJSON("the list of items", cmp.Or(list, "[]"))); err != nil {
		return "", err
	}
	var lines []string
	oneLine := strings.NewReplacer("\n", " ")
	for _, item := range gjson.Parse(list).ForEach {
		if len(lines) == study.MaxItems {
			return "", atMost("the number of items", int(gjson.Get(list, "#").Int()), study.MaxItems)
		} else if !item.IsObject() {
			return "", fmt.Errorf(`item %d is not an object, such as {"theta": 0.5}`, len(lines))
		}
		for name := range item.ForEach {
			if common[name.Str] {
				return "", fmt.Errorf("item %d has %.100q, which is an argument of every member already", len(lines), name.Str)
			}
		}
		lines = append(lines, oneLine.Replace(item.Raw))
	}
	if len(lines) == 0 || !gjson.Parse(list).IsArray() {
		return "", errors.New("an array needs a list of at least one item")
	}
	items := strings.Join(lines, "\n")
	spec.Array.Size, spec.Array.ItemsHash = uint32(len(lines)), model.Checksum([]byte(items))
	return items, nil
}

// givenBy returns what a job hands to its dependents, which is nothing until it has ended.
func (g *Gateway) givenBy(ctx context.Context, id uint64) (*journalpb.Given, error) {
	switch job, err := unlessLost(g.job(ctx, id)); {
	case err != nil:
		return nil, err
	case job.Spec.GetSchedule() != nil:
		return nil, invalid("job %d is a schedule, which has no result to wait for", id)
	case job.Mismatch != nil:
		return nil, refuse(connect.CodeFailedPrecondition, "the result of job %d may be wrong, since fault %d; run it again", id, job.Mismatch.Fault)
	case final(job):
		return study.GivenBy(job), nil
	}
	return new(journalpb.Given), nil
}

// ReleaseJob lets a script's plan start, now that it has its files.
func (g *Gateway) ReleaseJob(ctx context.Context, r *connect.Request[reprisev1.ReleaseJobRequest]) (*connect.Response[reprisev1.ReleaseJobResponse], error) {
	if err := g.door.spend(access.CallerOf(ctx), controls, 1, 0); err != nil {
		return nil, err
	}
	job, err := g.change(ctx, r.Msg.Job, &journalpb.Control{Kind: &journalpb.Control_Release{Release: r.Msg.Job}})
	return respond(&reprisev1.ReleaseJobResponse{Job: g.markStarting(ctx, job)[0]}, err)
}

// RetryArray submits an array that keeps the results of one that has ended, and runs its other items again.
func (g *Gateway) RetryArray(ctx context.Context, r *connect.Request[reprisev1.RetryArrayRequest]) (*connect.Response[reprisev1.RetryArrayResponse], error) {
	job, err := unlessLost(unlessExpired(g.job(ctx, r.Msg.Job)))
	if err != nil {
		return nil, err
	}
	kept := &journalpb.Gathered{Sources: study.Sources(job), Results: evidence.ResultsTaken(job)}
	switch {
	case job.Owner != access.CallerOf(ctx).User:
		return nil, refuse(connect.CodePermissionDenied, "only its owner may retry job %d", job.Id)
	case job.Spec.GetArray() == nil || job.Result == nil:
		return nil, refuse(connect.CodeFailedPrecondition, "job %d is not an array that was admitted and has ended", job.Id)
	case !slices.Contains(kept.Sources, 0):
		return respond(&reprisev1.RetryArrayResponse{Job: job}, nil)
	case job.Spec.Hosting != nil && job.Members == nil:
		return nil, refuse(connect.CodeFailedPrecondition, "job %d never began, so it may lack its files; submit it again", job.Id)
	}
	first, err := g.debugger().Submission(ctx, job)
	if err != nil {
		return nil, replayError(err)
	}
	spec := first.Spec
	spec.Array.RetryOf, spec.Tags, spec.SharedWith, spec.ReadableBy = job.Id, job.Spec.Tags, job.Spec.SharedWith, job.Spec.ReadableBy
	spec.Hold = job.Spec.Hold
	if spec.Project, err = g.ifChargeable(ctx, job.Owner, spec.Project); err != nil {
		return nil, err
	}
	again, err := g.submit(ctx, &reprisev1.SubmitRequest{
		RequestId: r.Msg.RequestId, Filename: first.Program.GetFilename(), Source: first.Program.GetSource(), Spec: spec,
		ItemsJson: "[" + strings.ReplaceAll(first.Plan.Items, "\n", ",") + "]",
	}, r.Header().Get(NewSinceHeader), func(s *journalpb.Submit) {
		if s.Plan.Kept, s.Plan.AwaitsFiles = kept, false; spec.Hosting != nil {
			s.Plan.FilesOf = cmp.Or(job.FilesOf, job.Id)
		}
		if proto.Size(s)+proto.Size(first.Program) > grid.MaxSubmit-retryMargin {
			kept.Results = nil // Their sources still have them.
		}
	})
	if err != nil {
		return nil, err
	}
	return respond(&reprisev1.RetryArrayResponse{Job: again.Msg.Job}, nil)
}

// mustHaveRun refuses a job that has no log.
func mustHaveRun(job *reprisev1.Job) error {
	if why := study.NeverRan(job); why != "" {
		return refuse(connect.CodeFailedPrecondition, "job %d %s", job.Id, why)
	}
	return nil
}

// shownPlan returns the word for a plan that "running" would mislead about, or "".
func shownPlan(job *reprisev1.Job) string {
	if job.Spec.GetSchedule() != nil {
		return "scheduled"
	} else if job.Members == nil {
		return "waiting"
	}
	return ""
}
