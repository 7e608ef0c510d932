package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const maxTags = 64

func checkTags(tags map[string]string) error {
	err := atMost("the number of tags", len(tags), maxTags)
	for name, text := range tags {
		if err = cmp.Or(err, access.CheckName("the name of a tag", name)); err == nil && strings.Contains(name, "=") {
			err = fmt.Errorf(`the name of tag %q has a "="; give its value apart`, name)
		} else if err == nil {
			err = optionalName(fmt.Sprintf("the value of tag %q", name), text)
		}
	}
	return err
}

func checkReaders(what string, names []string) error {
	return checkNames(what, names, func(what, name string) error {
		return cmp.Or(access.CheckUser(what, name), access.CheckName(what, strings.TrimPrefix(name, grid.ProjectPrefix)))
	})
}

// Share gives more researchers control of a job.
func (g *Gateway) Share(ctx context.Context, r *connect.Request[reprisev1.ShareRequest]) (*connect.Response[reprisev1.ShareResponse], error) {
	if len(r.Msg.With) == 0 {
		return nil, invalid("with is empty; name the researchers to share the job with")
	}
	change := &reprisev1.AmendJobRequest{Job: r.Msg.Job, SharedWith: r.Msg.With, Revision: r.Msg.Revision}
	amended, err := g.amend(ctx, change)
	if amended.GetStale() && !g.wasShared(ctx, amended.Job, change) {
		return nil, refuse(connect.CodeFailedPrecondition, "job %d is at revision %d, and has met another change; see whom it and any array that it retries are shared with, and ask again if need be", r.Msg.Job, amended.Job.Revision)
	}
	return respond(&reprisev1.ShareResponse{Job: amended.GetJob()}, err)
}

// wasShared reports whether an array's latest amendment is the one that a share, which names a revision, has made, and the arrays that it retries have that too.
func (g *Gateway) wasShared(ctx context.Context, job *reprisev1.Job, change *reprisev1.AmendJobRequest) bool {
	whole := job.Revision == change.GetRevision()+1 && job.CoverHash != 0 && job.CoverHash == grid.CoverHash(amendmentOf(job, change)) && shows(job, change)
	for whole && job.Spec.GetArray().GetRetryOf() != 0 {
		var err error
		job, err = g.job(ctx, job.Spec.Array.RetryOf)
		whole = err == nil && shows(job, change)
	}
	return whole
}

// AmendJob changes a job's tags, its hold, or whom it is shared with.
func (g *Gateway) AmendJob(ctx context.Context, r *connect.Request[reprisev1.AmendJobRequest]) (*connect.Response[reprisev1.AmendJobResponse], error) {
	return respond(g.amend(ctx, r.Msg))
}

func (g *Gateway) amend(ctx context.Context, req *reprisev1.AmendJobRequest) (*reprisev1.AmendJobResponse, error) {
	caller, named := access.CallerOf(ctx), len(req.SharedWith)+len(req.ReadableBy)+len(req.Unshare)
	if err := firstInvalid(checkTags(req.Tags), checkNames("remove_tags", req.RemoveTags, access.CheckName),
		checkReaders("shared_with", req.SharedWith), checkReaders("readable_by", req.ReadableBy), checkNames("unshare", req.Unshare, access.CheckUser)); err != nil {
		return nil, err
	} else if caller.Job != 0 && named > 0 {
		return nil, access.RefuseToJob("Share")
	} else if caller.Job != 0 && req.Hold != nil && !*req.Hold {
		return nil, access.RefuseToJob("Unhold")
	} else if err := g.needHorizonRules(); err != nil && req.GetHold() {
		return nil, err
	} else if err := g.door.spend(caller, controls, max(named, 1), 0); err != nil {
		return nil, err
	}
	ctx = withLetters(ctx)
	amended, err := g.amendStudy(ctx, &amending{req: req}, g.control)
	// Scripts go on while the archive is down.
	if unposted := g.outbox.flush(ctx); amended != nil {
		amended.Unarchived = unposted && access.CallerOf(ctx).Job == 0
	}
	return amended, err
}

// amending is one job's part in a change.
type amending struct {
	req *reprisev1.AmendJobRequest
	// job is as it was last seen, with only what the change needs.
	job *reprisev1.Job
	// next is nil once the change stands, and saved is the last that was tried.
	next, saved *journalpb.Amendment
	// passed says that the job has left the revision that the caller has named, and that the change is not whole.
	passed bool
	// controllers had control before the change.
	controllers []string
}

// look works out what a job still lacks. Another change may come between the look and the amendment. The job then has the revision that was saved, without its effect.
func (g *Gateway) look(ctx context.Context, a *amending, job *reprisev1.Job) error {
	if err := g.mayAmend(ctx, job, a.req); err != nil {
		return err
	}
	next, saved := amendmentOf(job, a.req), a.saved
	// Members may differ from their parent, so only an amendment that has taken effect settles it for them.
	if changesNothing(next, job) && (job.Members == nil || !g.coversMembers() || proto.Size(next.Cover.GetChange()) == 0 ||
		saved != nil && job.Revision >= saved.Revision && job.CoverHash == grid.CoverHash(saved)) {
		next = nil
	}
	a.note(job)
	if a.next = next; next == nil && saved == nil {
		a.controllers = a.req.ReadableBy // Any of them may have been one.
	}
	if a.passed = next != nil && !a.isAt(job); next == nil || a.passed {
		return nil
	} else if job.Revision < saved.GetRevision() {
		return refuse(connect.CodeFailedPrecondition, "job %d was not changed, as the jobs and windows of %s fill their share of the grid's memory", job.Id, job.Owner)
	}
	a.controllers = job.Spec.GetSharedWith()
	return firstInvalid(checkAmendment(next, job.Spec))
}

// note leaves out a job's arguments and result, since a study may have very many.
func (a *amending) note(job *reprisev1.Job) {
	a.job = &reprisev1.Job{
		Id: job.Id, Owner: job.Owner, Revision: job.Revision, SubmittedAt: job.SubmittedAt, Members: job.Members,
		Spec: &reprisev1.JobSpec{After: job.Spec.GetAfter(), Array: &reprisev1.Array{RetryOf: job.Spec.GetArray().GetRetryOf()}},
	}
}

// stands reports whether the job has been seen with the change.
func (a *amending) stands() bool { return a.job != nil && a.next == nil }

// isAt reports whether a job has the revision that is named, or has refused the amendment to that one.
func (a *amending) isAt(job *reprisev1.Job) bool {
	return a.req.Revision == nil || *a.req.Revision == job.Revision || a.saved != nil && job.Revision < *a.req.Revision
}

func (g *Gateway) mayAmend(ctx context.Context, job *reprisev1.Job, req *reprisev1.AmendJobRequest) error {
	caller := access.CallerOf(ctx)
	if owns := caller.Operator || job.Owner == caller.User; !owns && len(req.SharedWith)+len(req.ReadableBy)+len(req.Unshare) > 0 {
		return refuse(connect.CodePermissionDenied, "only its owner may share job %d, or undo that; ask %s", job.Id, job.Owner)
	} else if !owns && req.Hold != nil {
		return refuse(connect.CodePermissionDenied, "only its owner may put job %d on hold, or undo that; ask %s", job.Id, job.Owner)
	} else if _, err := unlessExpired(job, nil); err != nil && req.GetHold() {
		return err
	}
	return g.mustControl(ctx, job.Id, g.known.note(job))
}

func changesNothing(next *journalpb.Amendment, job *reprisev1.Job) bool {
	spec := job.Spec
	return maps.Equal(next.Tags, spec.GetTags()) && next.Hold == spec.GetHold() &&
		slices.Equal(grid.Without(next.SharedWith), grid.Without(spec.GetSharedWith())) && slices.Equal(grid.Without(next.ReadableBy), grid.Without(spec.GetReadableBy()))
}

// costOf returns how many more changes an amendment counts as. To find members, the grid looks through its jobs.
func costOf(next *journalpb.Amendment) int {
	const ofCover = 15
	if next.Cover != nil {
		return ofCover
	}
	return 0
}

// checkAmendment lets a member keep the tags beyond the limit that it has from its parent.
func checkAmendment(next *journalpb.Amendment, old *reprisev1.JobSpec) error {
	return cmp.Or(atMost("the number of tags", len(next.Tags), max(maxTags, len(old.GetTags()))),
		atMost("the number of names to share with", max(len(next.SharedWith), len(next.ReadableBy)), maxNames))
}

// amendmentOf returns a job's next revision, which covers any members that it has.
func amendmentOf(job *reprisev1.Job, req *reprisev1.AmendJobRequest) *journalpb.Amendment {
	next := grid.AmendmentOf(job, req)
	if job.Spec.GetArray() != nil || job.Spec.GetSchedule() != nil {
		next.Cover = &journalpb.Cover{Change: &reprisev1.AmendJobRequest{
			Tags: req.Tags, RemoveTags: req.RemoveTags, SharedWith: req.SharedWith, ReadableBy: req.ReadableBy, Unshare: req.Unshare, Hold: req.Hold,
		}}
	}
	return next
}
