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
	amended, err := g.amend(ctx, &reprisev1.AmendJobRequest{Job: r.Msg.Job, SharedWith: r.Msg.With, Revision: r.Msg.Revision})
	if amended.GetStale() {
		return nil, refuse(connect.CodeFailedPrecondition, "job %d is at revision %d, and was not shared; see what is set now, and ask again if need be", r.Msg.Job, amended.Job.Revision)
	}
	return respond(&reprisev1.ShareResponse{Job: amended.GetJob()}, err)
}

// AmendJob changes a job's tags, its hold, or whom it is shared with.
func (g *Gateway) AmendJob(ctx context.Context, r *connect.Request[reprisev1.AmendJobRequest]) (*connect.Response[reprisev1.AmendJobResponse], error) {
	return respond(g.amend(ctx, r.Msg))
}

func (g *Gateway) amend(ctx context.Context, req *reprisev1.AmendJobRequest) (*reprisev1.AmendJobResponse, error) {
	amended, err := g.amendOne(ctx, req, 0)
	if err == nil && !amended.Stale {
		err = g.amendStudy(ctx, amended.Job, req, map[uint64]bool{})
	}
	if unposted := g.outbox.flush(ctx, req); amended != nil {
		amended.Unarchived = unposted
	}
	return amended, err
}

// amendOne changes one job with its members. If it does so for the sake of a later job, it is stale once that one's change has been undone.
func (g *Gateway) amendOne(ctx context.Context, req *reprisev1.AmendJobRequest, later uint64) (*reprisev1.AmendJobResponse, error) {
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
	if req.GetHold() && g.collector != nil {
		g.collector.Look(ctx)
	}
	controllers := req.ReadableBy // If the change stands already, any of them may have been one.
	// Another change may come between the look and the amendment. The job then has the revision that was saved, without its effect.
	for saved := new(journalpb.Amendment); ; {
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
		// Members may differ from their parent, so only an amendment that has taken effect settles it for them.
		stands := changesNothing(next, job) && (job.Members == nil || !g.coversMembers() || proto.Size(next.Cover.GetChange()) == 0 ||
			saved.Revision != 0 && job.Revision >= saved.Revision && job.CoverHash == grid.CoverHash(saved))
		if stands || req.Revision != nil && *req.Revision != job.Revision {
			if stands {
				g.notify(ctx, job, req, controllers)
			}
			job, err = g.withArgs(ctx, job, err)
			return &reprisev1.AmendJobResponse{Job: job, Stale: !stands}, err
		} else if job.Revision < saved.Revision {
			return nil, refuse(connect.CodeFailedPrecondition, "job %d was not changed, as the jobs and windows of %s fill their share of the grid's memory", job.Id, job.Owner)
		} else if undone, err := g.undone(ctx, later, req); undone || err != nil {
			return &reprisev1.AmendJobResponse{Job: job, Stale: true}, err
		}
		err = firstInvalid(checkAmendment(next, job.Spec))
		if err == nil && req.Revision == nil && job.Revision > 0 && later == 0 {
			err = g.pauses.refuseHeldUp(ctx)
		}
		if err = cmp.Or(err, g.door.spend(caller, controls, costOf(next), proto.Size(next))); err == nil {
			err = g.control(ctx, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: next}})
		}
		if saved, controllers = next, job.Spec.GetSharedWith(); err != nil {
			return nil, err
		}
	}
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
