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
	amended, err := g.amend(ctx, &reprisev1.AmendJobRequest{Job: r.Msg.Job, SharedWith: r.Msg.With})
	return respond(&reprisev1.ShareResponse{Job: amended.GetJob()}, err)
}

// AmendJob changes a job's tags, its hold, or whom it is shared with.
func (g *Gateway) AmendJob(ctx context.Context, r *connect.Request[reprisev1.AmendJobRequest]) (*connect.Response[reprisev1.AmendJobResponse], error) {
	return respond(g.amend(ctx, r.Msg))
}

func (g *Gateway) amend(ctx context.Context, req *reprisev1.AmendJobRequest) (*reprisev1.AmendJobResponse, error) {
	amended, err := g.amendOne(ctx, req)
	if err == nil && !amended.Stale {
		err = g.amendStudy(ctx, amended.Job, req, map[uint64]bool{})
	}
	return amended, err
}

func (g *Gateway) amendOne(ctx context.Context, req *reprisev1.AmendJobRequest) (*reprisev1.AmendJobResponse, error) {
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
	// Another change may come between the look and the amendment. The job then has the revision that was saved, without its effect.
	for saved := uint64(0); ; {
		job, err := g.job(ctx, req.Job)
		if err != nil {
			return nil, err
		} else if named > 0 && !caller.Operator && job.Owner != caller.User {
			return nil, refuse(connect.CodePermissionDenied, "only its owner may share job %d, or undo that; ask %s", job.Id, job.Owner)
		} else if req.Hold != nil && !caller.Operator && job.Owner != caller.User {
			return nil, refuse(connect.CodePermissionDenied, "only its owner may put job %d on hold, or undo that; ask %s", job.Id, job.Owner)
		} else if _, err := unlessExpired(job, nil); err != nil && req.GetHold() {
			return nil, err
		} else if err := g.mustControl(ctx, job.Id, g.known.note(job)); err != nil {
			return nil, err
		}
		next := amendmentOf(job, req)
		stands := changesNothing(next, job)
		if stands || req.Revision != nil && *req.Revision != job.Revision {
			job, err = g.withArgs(ctx, job, err)
			return &reprisev1.AmendJobResponse{Job: job, Stale: !stands}, err
		} else if job.Revision < saved {
			return nil, refuse(connect.CodeFailedPrecondition, "job %d was not changed, as the jobs and windows of %s fill their share of the grid's memory", job.Id, job.Owner)
		}
		err = firstInvalid(checkAmendment(next))
		if err = cmp.Or(err, g.door.spend(caller, controls, 0, proto.Size(next))); err == nil {
			err = g.control(ctx, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}})
		}
		if saved = next.Revision; err != nil {
			return nil, err
		}
	}
}

func changesNothing(next *journalpb.Amendment, job *reprisev1.Job) bool {
	return proto.Equal(next, amendmentOf(job, new(reprisev1.AmendJobRequest)))
}

func checkAmendment(next *journalpb.Amendment) error {
	return cmp.Or(checkTags(next.Tags), atMost("the number of names to share with", max(len(next.SharedWith), len(next.ReadableBy)), maxNames))
}

// amendmentOf returns a job's next revision. A name that is given twice gets the lesser right.
func amendmentOf(job *reprisev1.Job, req *reprisev1.AmendJobRequest) *journalpb.Amendment {
	without := func(names []string, others ...[]string) []string {
		gone := slices.Concat(others...)
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return slices.Contains(gone, name) })
	}
	spec, tags := job.Spec, map[string]string{}
	maps.Copy(tags, spec.GetTags())
	maps.Copy(tags, req.Tags)
	for _, name := range req.RemoveTags {
		delete(tags, name)
	}
	hold, endsFrom := spec.GetHold(), uint64(0)
	if req.Hold != nil && *req.Hold != hold {
		hold, endsFrom = !hold, max(job.StartEpoch, job.EndEpoch, 1)
	}
	return &journalpb.Amendment{
		Job: job.Id, Revision: job.Revision + 1, Tags: tags, Hold: hold, EndsFrom: endsFrom,
		SharedWith: without(slices.Concat(spec.GetSharedWith(), req.SharedWith), req.ReadableBy, req.Unshare),
		ReadableBy: without(slices.Concat(without(spec.GetReadableBy(), req.SharedWith), req.ReadableBy), req.Unshare),
	}
}
