package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A change to a job goes on to its owner's jobs behind it. All their amendments are worked out first, and then go in one offer, which a leader takes whole.
// The job itself comes last, so it never shows a change that an offer which was cut short has left out elsewhere.
// If the caller names a revision, the others are offered only along with an amendment from that one. So a repeat cannot bring back what has been undone.
// Each amendment is judged alone. One whose revision a rival has taken is made again, since the others have taken effect.

// One offer counts as up to studyChanges changes, and has about up to studyBytes. More would hold up an epoch.
const studyChanges, studyBytes = 1 << 14, 4 << 20

// A controlSaver saves one offer.
type controlSaver func(context.Context, ...*journalpb.Control) error

// amendStudy changes a job and those behind it.
func (g *Gateway) amendStudy(ctx context.Context, last *amending, save controlSaver) (*reprisev1.AmendJobResponse, error) {
	if last.req.GetHold() && g.collector != nil {
		g.collector.Look(ctx)
	}
	job, goesOn, err := g.lookAtLast(ctx, last)
	var earlier []*amending
	if goesOn {
		earlier, err = g.findEarlier(ctx, last)
	}
	for goesOn && err == nil {
		lacking := slices.DeleteFunc(slices.Clone(earlier), func(a *amending) bool { return a.next == nil })
		if len(lacking) > 0 { // An attempt that has overtaken this one may have ended while they were read.
			job, goesOn, err = g.lookAtLast(ctx, last)
		}
		if slices.ContainsFunc(lacking, func(a *amending) bool { return a.passed }) { // It may have had the change, and lost it since.
			last.passed, goesOn = true, false
		} else if err == nil && len(lacking) > 0 && last.stands() && last.req.Revision != nil {
			if last.passed = !last.isAt(job); !last.passed {
				last.next = amendmentOf(job, last.req)
			}
			goesOn = !last.passed
		}
		if !goesOn || len(lacking) == 0 && last.stands() {
			break
		} else if (last.req.Revision == nil || last.saved != nil) && slices.ContainsFunc(append(lacking, last), func(a *amending) bool { return a.next.GetRevision() > 1 }) {
			err = g.pauses.refuseHeldUp(ctx)
		}
		if err == nil {
			err = g.saveAmendments(ctx, append(lacking, last), save)
		}
		if err == nil && len(lacking) > 0 && last.req.Revision != nil {
			for _, a := range append(lacking, last) {
				a.req = proto.CloneOf(a.req)
				a.req.Revision = new(a.saved.Revision)
			}
		}
		if err == nil {
			err = g.lookAtEarlier(ctx, job.Owner, lacking)
		}
		if err == nil {
			job, goesOn, err = g.lookAtLast(ctx, last)
		}
	}
	changed := slices.DeleteFunc(append(earlier, last), func(a *amending) bool { return !a.stands() })
	date := sync.OnceValue(func() *historypb.NoticeDate { return g.noticeDate(ctx) })
	for _, a := range changed {
		g.notifyOn(ctx, date, a.job, a.req, a.controllers)
	}
	for i := 0; i < len(changed) && goesOn && err == nil; i++ {
		err = g.amendMembers(ctx, changed[i].job, changed[i].req)
	}
	if job, err = g.withArgs(ctx, job, err); err != nil {
		return nil, err
	}
	return &reprisev1.AmendJobResponse{Job: job, Stale: last.passed}, nil
}

// holdEarlier follows the submission of a job that is on hold from the start.
func (g *Gateway) holdEarlier(ctx context.Context, job *reprisev1.Job) error {
	last := &amending{req: &reprisev1.AmendJobRequest{Job: job.Id, Hold: new(true)}}
	last.note(job)
	_, err := g.amendStudy(ctx, last, g.control)
	return err
}

// lookAtLast reports whether the change goes on. It does not if it is stale, or if it has stood and been undone.
func (g *Gateway) lookAtLast(ctx context.Context, last *amending) (_ *reprisev1.Job, goesOn bool, _ error) {
	job, err := g.job(ctx, last.req.Job)
	if err != nil {
		return nil, false, err
	} else if last.stands() {
		return job, shows(job, last.req), nil
	}
	err = g.look(ctx, last, job)
	return job, err == nil && !last.passed, err
}

// findEarlier returns the jobs behind one, oldest first.
func (g *Gateway) findEarlier(ctx context.Context, last *amending) (earlier []*amending, _ error) {
	seen := map[uint64]bool{0: true}
	reach := func(id uint64, change *reprisev1.AmendJobRequest) {
		if !seen[id] {
			req := proto.CloneOf(change)
			req.Job, req.Revision = id, nil
			seen[id], earlier = true, append(earlier, &amending{req: req})
		}
	}
	// A retry shows the members of the array before it as its own. That one may be on hold for its own sake.
	for later := last; later.job != nil && !seen[later.job.Spec.Array.RetryOf]; later = earlier[len(earlier)-1] {
		if reach(later.job.Spec.Array.RetryOf, later.req); !later.req.GetHold() {
			earlier[len(earlier)-1].req.Hold = nil
		}
		if err := g.lookAtEarlier(ctx, last.job.Owner, earlier[len(earlier)-1:]); err != nil {
			return nil, err
		}
	}
	// The evidence of a job on hold needs all that it has waited for.
	for level := append([]*amending{last}, earlier...); len(level) > 0; {
		known := len(earlier)
		for _, later := range level {
			if later.job != nil && later.req.GetHold() {
				for _, id := range append([]uint64{later.job.Spec.Array.RetryOf}, later.job.Spec.After...) {
					reach(id, &reprisev1.AmendJobRequest{Hold: new(true)})
				}
			}
		}
		level = earlier[known:]
		if err := g.lookAtEarlier(ctx, last.job.Owner, level); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(earlier, func(a, b *amending) int { return cmp.Compare(a.req.Job, b.req.Job) })
	return earlier, nil
}

// lookAtEarlier looks side by side. It passes over a job that is another's, or that the caller may not change, and leaves it nil.
func (g *Gateway) lookAtEarlier(ctx context.Context, owner string, earlier []*amending) error {
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelLookups)
	for _, a := range earlier {
		looks.Go(func() error {
			if a.job, a.next, a.passed = nil, nil, false; ctx.Err() != nil {
				return ctx.Err()
			}
			job, err := g.job(ctx, a.req.Job)
			if err == nil && job.Owner == owner {
				if job.Expired {
					a.req.Hold = nil
				}
				err = g.look(ctx, a, job)
			}
			if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
				return nil
			}
			return err
		})
	}
	return looks.Wait()
}

// saveAmendments pays for them all at once, so that no rate cuts a change short. No change costs more than its caller can ever have.
func (g *Gateway) saveAmendments(ctx context.Context, jobs []*amending, save controlSaver) error {
	var offers [][]*journalpb.Control
	var changes, bytes, allChanges, allBytes int
	for _, a := range jobs {
		if a.next == nil {
			continue
		} else if len(offers) == 0 || changes >= studyChanges || bytes >= studyBytes {
			offers, changes, bytes = append(offers, nil), 0, 0
		}
		cost, size := 1+costOf(a.next), proto.Size(a.next)
		changes, bytes, allChanges, allBytes = changes+cost, bytes+size, allChanges+cost, allBytes+size
		a.saved, offers[len(offers)-1] = a.next, append(offers[len(offers)-1], &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: a.next}})
	}
	err := g.door.spend(access.CallerOf(ctx), controls, min(allChanges, studyChanges)-1, min(allBytes, 2*studyBytes)) // The request has paid for one.
	for i := 0; i < len(offers) && err == nil; i++ {
		err = save(ctx, offers[i]...)
	}
	return err
}

// shows reports whether a job has a change.
func shows(job *reprisev1.Job, change *reprisev1.AmendJobRequest) bool {
	return changesNothing(grid.AmendmentOf(job, change), job)
}
