package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A job's sources are those whose results it takes. The grid may have forgotten them, and knows nothing of a continuation's.

// nameSources gives a continuation the after of the job whose results it has taken over, and any job the faults of its ended sources.
func (g *Gateway) nameSources(ctx context.Context, s *journalpb.Submit) error {
	if s.Plan == nil {
		first, err := g.takesResultsOf(ctx, s.Spec)
		if err != nil {
			return err
		} else if first != nil {
			s.Spec.After, s.Spec.AfterAny = first.Spec.After, first.Spec.AfterAny
		}
	}
	for _, id := range append(slices.Clip(s.Spec.After), s.Spec.Array.GetRetryOf()) {
		source, err := ifReadable(ctx, id, g.job)
		if err != nil {
			return err
		} else if source.GetEndEpoch() != 0 {
			s.Inherits = append(s.Inherits, source.Faults...)
		}
	}
	slices.Sort(s.Inherits)
	s.Inherits = slices.Compact(s.Inherits)
	return nil
}

// takesResultsOf returns the dependent that a job continues, if its arguments end with that one's results, or else nil.
func (g *Gateway) takesResultsOf(ctx context.Context, spec *reprisev1.JobSpec) (*reprisev1.Job, error) {
	continues := spec.Continues
	if m := record.ManifestOf(spec); m != nil && m.Given != "" {
		continues = m.Continues
	}
	first, err := ifReadable(ctx, continues, g.wholeJob)
	if taken := resultsOf(first); err != nil || taken == "" || !strings.HasSuffix(spec.ArgsJson, taken[1:]) {
		return nil, err
	}
	return first, nil
}

// takenBytes returns how much of a continuation's arguments are its dependent's results, if they are too large without that excuse.
func (g *Gateway) takenBytes(ctx context.Context, spec *reprisev1.JobSpec) (int, error) {
	// No manifest is decoded that is over the limit by itself.
	if len(spec.ArgsJson) <= maxArgsBytes || len(spec.ArgsJson)-len(listsOf(spec.ArgsJson)) > maxArgsBytes {
		return 0, nil
	}
	first, err := g.takesResultsOf(ctx, spec)
	return len(resultsOf(first)), err
}

// withLendersMark shows a continuation as untrusted if its source was marked after it began.
// Only releases that named no submitter made marks, and later ones continue no job that has one.
func withLendersMark(ctx context.Context, job *reprisev1.Job, read func(context.Context, uint64) (*reprisev1.Job, error)) (*reprisev1.Job, error) {
	if job.SubmittedBy != nil || job.Mismatch != nil || job.Spec.GetContinues() >= job.Id {
		return job, nil
	}
	lender, err := ifReadable(ctx, job.Spec.GetContinues(), read)
	if err != nil {
		return nil, err
	} else if lender.GetMismatch() != nil {
		job = proto.CloneOf(job)
		job.Mismatch = lender.Mismatch
	}
	return job, nil
}

// ifReadable returns nil if the caller has no such job.
func ifReadable(ctx context.Context, id uint64, read func(context.Context, uint64) (*reprisev1.Job, error)) (*reprisev1.Job, error) {
	if id == 0 {
		return nil, nil
	}
	job, err := read(ctx, id)
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil, nil
	}
	return job, err
}

// resultsOf returns a JSON object with the two lists that end a dependent's arguments, or "" for any other job.
func resultsOf(job *reprisev1.Job) string {
	if len(job.GetSpec().GetAfter()) == 0 || job.Unstarted {
		return ""
	}
	return listsOf(job.Spec.ArgsJson)
}

func listsOf(args string) string {
	return `{"` + study.ResultsKey + `":` + gjson.Get(args, study.ResultsKey).Raw + `,"` + study.SourcesKey + `":` + gjson.Get(args, study.SourcesKey).Raw + "}"
}

// withResultsLast returns the arguments of a dependent's continuation in the form of a dependent's, unless its results have been changed.
func withResultsLast(job *reprisev1.Job, args string) string {
	taken := resultsOf(job)
	if args == "" || taken == "" || gjson.Get(listsOf(args), "@ugly").Raw != gjson.Get(taken, "@ugly").Raw {
		return cmp.Or(args, job.Spec.GetArgsJson())
	}
	var objects []string
	for name, value := range gjson.Parse(args).ForEach {
		if name.Str != study.ResultsKey && name.Str != study.SourcesKey {
			objects = append(objects, "{"+name.Raw+":"+value.Raw+"}")
		}
	}
	return study.Merge(append(objects, taken)...)
}
