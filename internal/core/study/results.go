// Package study has what the grid works out for arrays, dependencies and schedules: the JSON by which
// results pass between jobs, and the times of a schedule. It is pure. journal/studies.md has the reasons.
//
// Results are joined as text and never parsed, so each arrives as it was written.
package study

import (
	"cmp"
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These values are part of the semantics.
const (
	MaxItems   = 100_000
	MaxRetries = 9
	MaxAtOnce  = 4096
	// MaxAfter is how many jobs one may wait for. An array counts as one.
	MaxAfter = 256
	// MaxResultBytes bounds the results that an array gathers, and those that a job is given.
	MaxResultBytes = 4 << 20
)

// ResultsKey and SourcesKey name two lists of one length, which end an array's result and a dependent's arguments.
// A source is the job that returned that result. Both are null for a job that did not succeed.
const ResultsKey, SourcesKey = "results", "sources"

const (
	null        = "null"
	resultsHead = `"` + ResultsKey + `":[`
	sourcesHead = `"` + SourcesKey + `":[`
)

// inside returns a JSON object without its braces.
func inside(object string) string {
	return strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(object), "{"), "}"))
}

// Merge returns a JSON object with the members of several, of which any may be "".
func Merge(objects ...string) string {
	var members []string
	for _, object := range objects {
		if text := inside(object); text != "" {
			members = append(members, text)
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}

// Extends reports whether a dependent's arguments are those that it was submitted with, followed by its results.
func Extends(args, submitted string) bool {
	return strings.HasPrefix(args, strings.TrimSuffix(Merge(submitted, "{"+resultsHead+"}"), "}"))
}

// Object returns the two lists of some jobs in turn. It has no results if one of them lacks its own.
func Object(given ...*journalpb.Given) string {
	results, sources, whole := make([]string, len(given)), make([]string, len(given)), true
	for i, each := range given {
		results[i], sources[i], whole = each.Results, each.Sources, whole && each.Results != ""
	}
	switch end := sourcesHead + strings.Join(sources, ",") + "]}"; {
	case len(given) == 0:
		return ""
	case !whole:
		return "{" + end
	default:
		return "{" + resultsHead + strings.Join(results, ",") + "]," + end
	}
}

// Text returns a result as JSON.
func Text(result *reprisev1.Payload) string {
	if raw, isRaw := result.GetValue().(*reprisev1.Payload_Raw); isRaw {
		return `{"base64":"` + base64.StdEncoding.EncodeToString(raw.Raw) + `"}`
	}
	return cmp.Or(result.GetJson(), null)
}

// ArrayResult returns that of an array which has ended.
func ArrayResult(items *journalpb.Gathered) *reprisev1.Payload {
	results, sources := make([]string, len(items.Results)), make([]string, len(items.Sources))
	for i, result := range items.Results {
		results[i] = cmp.Or(result, null)
	}
	for i, id := range items.Sources {
		if sources[i] = null; id != 0 {
			sources[i] = strconv.FormatUint(id, 10)
		}
	}
	given := &journalpb.Given{Results: strings.Join(results, ","), Sources: strings.Join(sources, ",")}
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: Object(given)}}
}

// GivenBy returns what a job that has ended hands on.
func GivenBy(job *reprisev1.Job) *journalpb.Given {
	failed := job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED
	if job.Spec.GetArray() != nil && job.Result != nil {
		before, sources := cutSources(job.Result.GetJson())
		return &journalpb.Given{Results: strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(before, "{"), resultsHead), "],"), Sources: sources, Failed: failed}
	} else if failed {
		return &journalpb.Given{Results: null, Sources: null, Failed: true}
	}
	return &journalpb.Given{Results: Text(job.Result), Sources: strconv.FormatUint(job.Id, 10)}
}

func cutSources(object string) (before, sources string) {
	at := strings.LastIndex(object, sourcesHead)
	if at < 0 {
		return "", ""
	}
	return object[:at], strings.TrimSuffix(object[at+len(sourcesHead):], "]}")
}

// Taken returns the JSON object that has the results which a job took from others, or "".
func Taken(job *reprisev1.Job) string {
	switch {
	case job.Spec.GetArray() != nil:
		return job.Result.GetJson()
	case len(job.Spec.GetAfter()) > 0 && !job.Unstarted:
		return job.Spec.ArgsJson
	}
	return ""
}

// Sources returns the job behind each of the results in Taken, or 0.
func Sources(job *reprisev1.Job) (ids []uint64) {
	if _, sources := cutSources(Taken(job)); sources != "" {
		for text := range strings.SplitSeq(sources, ",") {
			id, _ := strconv.ParseUint(text, 10, 64) // null is 0.
			ids = append(ids, id)
		}
	}
	return ids
}

// NeverRan completes "job 7 ..." with why a job has no log. It returns "" for one that has started.
func NeverRan(job *reprisev1.Job) string {
	members := "; `reprise jobs 'parent = " + strconv.FormatUint(job.Id, 10) + "'` lists the jobs that it has started"
	switch {
	case job.State == reprisev1.JobState_JOB_STATE_REFUSED:
		return "was refused, so it never ran; `reprise status` says why"
	case !job.Unstarted:
		return ""
	case job.Spec.GetArray() != nil:
		return "is an array, which runs nothing itself" + members
	case job.Spec.GetSchedule() != nil:
		return "is a schedule, which runs nothing itself" + members
	}
	return "has not started; `reprise status` says why"
}
