package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/gather"
)

const (
	// NowHeader, on a response, holds the latest epoch that the node has heard of, and its time in nanoseconds.
	NowHeader = "Reprise-Now"
	// NewSinceHeader, on a submission, holds a time from NowHeader that its sender had before it made up the request id.
	NewSinceHeader = "Reprise-New-Since"

	// newFor is well within the grid's memory of request ids.
	newFor = model.Time(5 * time.Minute)
	// catalogSlack in epochs spares a look-up the wait for a replica that is a little behind. Even idle epochs make it less than newFor.
	catalogSlack = 400
)

// stampNow lets clients say how old a request is by the cluster's time, whatever their own clocks show.
func (g *Gateway) stampNow(header http.Header) {
	if epoch, now := g.uplink.Jobs.Seal(); epoch > 0 {
		header[NowHeader] = []string{strconv.FormatUint(epoch, 10) + " " + strconv.FormatInt(int64(now), 10)}
	}
}

// Recent reports whether the grid, at a time, still knows every request id that was used since another. 0 is no time.
func Recent(since, now model.Time) bool { return since > 0 && now > 0 && since > now-newFor }

// EarlierRequest returns the job that has a submission's request id, if the grid may have forgotten it. Otherwise it sets
// NewSince, by which the grid can tell whether its own memory covers the rest. The sender claims a time at which
// the id was unused, or 0. lookUp returns the catalog's job with that id, if any, and the time that the catalog has reached.
func EarlierRequest(submit *journalpb.Submit, claimed, now model.Time, lookUp func() (*reprisev1.Job, model.Time, error)) (*reprisev1.Job, error) {
	if Recent(claimed, now) {
		submit.NewSince = int64(claimed)
		return nil, nil
	}
	job, reached, err := lookUp()
	submit.NewSince = int64(reached)
	return job, err
}

// earlierJob is EarlierRequest with the cluster's catalog, for a claim as NewSinceHeader has it.
func (g *Gateway) earlierJob(ctx context.Context, submit *journalpb.Submit, claimed string) (*reprisev1.Job, error) {
	epoch, now := g.uplink.Jobs.Seal()
	since, err := strconv.ParseInt(claimed, 10, 64)
	if err != nil || epoch == 0 {
		since = 0
	}
	return EarlierRequest(submit, model.Time(since), now, func() (*reprisev1.Job, model.Time, error) { return g.findRequest(ctx, submit, epoch) })
}

func (g *Gateway) findRequest(ctx context.Context, submit *journalpb.Submit, epoch uint64) (*reprisev1.Job, model.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	past, err := g.lookUps.catalog.Ask(ctx, &journalpb.RequestName{Owner: submit.Owner, RequestId: submit.RequestId})
	if err = cmp.Or(err, past.err); (cluster.Damaged(err) || errors.Is(err, history.ErrArchiveDown)) && epoch == 0 {
		return nil, 0, refuse(connect.CodeUnavailable, "this node has yet to hear of an epoch; retry the same request")
	} else if cluster.Damaged(err) {
		return nil, 0, refuse(connect.CodeDataLoss, "request_id %q may have been used: %v. If it is new, leave it out, or send %s", submit.RequestId, err, NewSinceHeader)
	} else if err != nil || past.job == nil || past.job.Reason == reprisev1.Reason_REASON_UNKNOWN_PROGRAM {
		return nil, model.Time(past.time), err
	}
	job, err := g.job(ctx, past.job.Id)
	if cluster.Damaged(err) {
		err = refuse(connect.CodeDataLoss, "request_id %q belongs to job %d: %v", submit.RequestId, past.job.Id, err)
	}
	return job, model.Time(past.time), err
}

// lookUps find request ids in the catalog and in the grid, which may be on other nodes. Those of a burst share a question.
type lookUps struct {
	catalog, grid gather.Gatherer[*journalpb.RequestName, lookedUp]
}

// lookedUp is the job that had a request id at some time, if any had.
type lookedUp struct {
	job  *reprisev1.Job
	time int64
	err  error
}

func (g *Gateway) newLookUps() *lookUps {
	const gap, most = time.Millisecond, 256
	l := new(lookUps)
	l.catalog.Gap, l.catalog.Most, l.catalog.Send = gap, most, g.findRequests
	l.grid.Gap, l.grid.Most, l.grid.Send = gap, most, g.findInGrid
	return l
}

func queryForRequests(calls []*gather.Call[*journalpb.RequestName, lookedUp]) *journalpb.Query {
	names := new(journalpb.RequestNames)
	for _, call := range calls {
		names.Names = append(names.Names, call.Question)
	}
	return &journalpb.Query{Kind: &journalpb.Query_RequestIds{RequestIds: names}}
}

func (g *Gateway) findRequests(ctx context.Context, calls []*gather.Call[*journalpb.RequestName, lookedUp]) {
	atLeast := model.Epoch(max(g.uplink.Jobs.Epoch(), catalogSlack) - catalogSlack)
	past, err := g.history.Catalog(ctx, queryForRequests(calls), atLeast)
	// One request id that may be lost must not fail those that are known.
	if cluster.Damaged(err) && len(calls) > 1 {
		var asking sync.WaitGroup
		for one := range slices.Chunk(calls, 1) {
			asking.Go(func() { g.findRequests(ctx, one) })
		}
		asking.Wait()
		return
	}
	answerRequests(calls, past, err)
}

func answerRequests(calls []*gather.Call[*journalpb.RequestName, lookedUp], past *journalpb.Answer, err error) {
	jobs := map[uplink.JobKey]*reprisev1.Job{}
	for _, job := range past.GetJobs() {
		jobs[uplink.JobKey{Owner: job.Owner, Request: job.RequestId}] = job
	}
	for _, call := range calls {
		call.Answer(lookedUp{jobs[uplink.JobKey{Owner: call.Question.Owner, Request: call.Question.RequestId}], past.GetTime(), err})
	}
}

// sameSubmission refuses a request id that belongs to a job with other content.
func sameSubmission(submit *journalpb.Submit, job *reprisev1.Job, compiledUnder rules.Set, sameProgram bool) error {
	what := "another program"
	if sameProgram {
		if what = differingField(submit, job, compiledUnder); what == "" {
			return nil
		}
		what = "another value of " + what
	}
	return refuse(connect.CodeAlreadyExists, "request_id %q belongs to job %d, which has %s; use a new request_id", submit.RequestId, job.Id, what)
}

// differingField names a field of the spec in which they differ, but for what the grid changes in a job's spec.
func differingField(submit *journalpb.Submit, job *reprisev1.Job, compiledUnder rules.Set) string {
	if job.State == reprisev1.JobState_JOB_STATE_REFUSED && job.Reason == reprisev1.Reason_REASON_LIMIT || proto.Equal(submit.Spec, job.Spec) {
		return ""
	}
	asked := specUnder(compiledUnder, plainSpec(submit.Spec))
	has := specUnder(compiledUnder, plainSpec(job.Spec))
	if asked.Project == "" || asked.Project == submit.Owner || asked.Project == job.AskedProject || asked.Continues != 0 || asked.GetArray().GetRetryOf() != 0 {
		asked.Project = has.Project
	}
	if len(asked.After) > 0 && study.Extends(job.Spec.ArgsJson, submit.Spec.ArgsJson) {
		asked.ArgsJson = has.ArgsJson
	}
	// A continuation, or an array's retry, asks for the tags that the first job has by now.
	if asked.Continues != 0 || asked.GetArray().GetRetryOf() != 0 || grid.AskedHash(job) == grid.AskedHash(&reprisev1.Job{Spec: asked}) {
		asked.Tags, asked.SharedWith, asked.ReadableBy, asked.Hold = has.Tags, has.SharedWith, has.ReadableBy, has.Hold
	} else if !slices.ContainsFunc(asked.SharedWith, func(name string) bool { return !slices.Contains(has.SharedWith, name) }) {
		asked.SharedWith = has.SharedWith
	}
	fields := asked.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !asked.ProtoReflect().Get(field).Equal(has.ProtoReflect().Get(field)) {
			return string(field.Name())
		}
	}
	return ""
}

// plainSpec returns a copy without the differences that only the choice of a client makes.
func plainSpec(spec *reprisev1.JobSpec) *reprisev1.JobSpec {
	spec = proto.CloneOf(cmp.Or(spec, &reprisev1.JobSpec{}))
	var args bytes.Buffer
	if json.Compact(&args, []byte(cmp.Or(spec.ArgsJson, "{}"))) == nil {
		spec.ArgsJson = args.String()
	}
	spec.Parts = max(spec.Parts, 1)
	return spec
}
