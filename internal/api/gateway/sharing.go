package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// Owning a job lasts, but sharing can be undone, and members leave projects. So what rests on either is checked again.

// sharingLease is how soon.
const sharingLease = time.Second

var errUnshared = errors.New("the job is no longer shared with you; ask its owner")

// right is what a caller may do with a job.
type right int

const (
	noRight right = iota
	mayRead
	mayControl
)

func (o *outline) rightOf(caller access.Caller, projects []string) right {
	switch {
	case caller.Operator || caller.User == o.owner || grid.Named(o.sharedWith, caller.User, projects):
		return mayControl
	case grid.Named(o.readableBy, caller.User, projects):
		return mayRead
	}
	return noRight
}

func isProject(name string) bool { return strings.HasPrefix(name, grid.ProjectPrefix) }

// rightTo asks for the caller's projects only if they matter.
func (g *Gateway) rightTo(ctx context.Context, o *outline) (right, error) {
	caller := access.CallerOf(ctx)
	if own := o.rightOf(caller, nil); own == mayControl || !slices.ContainsFunc(o.sharedWith, isProject) && !slices.ContainsFunc(o.readableBy, isProject) {
		return own, nil
	}
	projects, err := g.projects(ctx)
	return o.rightOf(caller, projects), err
}

// mustControl refuses a caller who may only read a job.
func (g *Gateway) mustControl(ctx context.Context, id uint64, o *outline) error {
	right, err := g.rightTo(ctx, o)
	if err == nil && right < mayControl { // This node may not have heard of the latest amendment.
		var job *reprisev1.Job
		if job, err = g.job(ctx, id); err == nil {
			right, err = g.rightTo(ctx, g.known.note(job))
		}
	}
	if err == nil && right < mayControl {
		return refuse(connect.CodePermissionDenied, "job %d is shared with %s only for reading; ask %s", id, access.CallerOf(ctx).User, o.owner)
	}
	return err
}

// membership is a researcher's projects, as the grid gave them to a question that was asked at some time.
type membership struct {
	projects []string
	asked    time.Time
}

// member is what the grid's answer about projects depends on.
type member struct {
	viewer string
	plain  bool
}

func memberOf(ctx context.Context) member {
	return member{access.CallerOf(ctx).Viewer(), access.HasPlainToken(ctx)}
}

type memberships = lru.Cache[member, membership]

func newMemberships() *memberships {
	known, _ := lru.New[member, membership](1 << 14) // The size is positive.
	return known
}

// projects returns those of the caller.
func (g *Gateway) projects(ctx context.Context) ([]string, error) {
	if known, _ := g.memberships.Get(memberOf(ctx)); time.Since(known.asked) < sharingLease {
		return known.projects, nil
	}
	answer, err := g.query(ctx, &journalpb.Query{})
	return answer.GetProjects(), err
}

// reliance has the jobs of others that a call has been let in to, and ends the call once its caller may no longer see one.
type reliance struct {
	call context.Context
	end  context.CancelCauseFunc
	mu   sync.Mutex
	jobs map[uint64]bool
	// lease is set once there are any jobs.
	lease *time.Timer
}

type relianceKey struct{}

// newCall begins a request, or one call of a batch.
func newCall(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	r := new(reliance)
	r.call, r.end = context.WithCancelCause(context.WithValue(ctx, relianceKey{}, r))
	return r.call, r.close
}

func (r *reliance) close(cause error) {
	r.end(cause)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lease != nil {
		r.lease.Stop()
	}
}

// judgingEachItem is for a stream that serves any number of jobs, and so outlasts the sharing of one. It must judge each item as that leaves.
func judgingEachItem(ctx context.Context) context.Context {
	return context.WithValue(ctx, relianceKey{}, nil)
}

// relyOn lets a call in to a job, and logs that if the job is another's.
func (g *Gateway) relyOn(ctx context.Context, id uint64, owner string) {
	noteRead(ctx, id, owner)
	g.endIfUnshared(ctx, id, owner)
}

// endIfUnshared has a call ended once its caller may no longer see a job.
func (g *Gateway) endIfUnshared(ctx context.Context, id uint64, owner string) {
	if caller := access.CallerOf(ctx); caller.Operator || caller.User == owner {
		return
	}
	r, _ := ctx.Value(relianceKey{}).(*reliance)
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.jobs == nil {
		r.jobs = map[uint64]bool{}
		r.lease = time.AfterFunc(sharingLease, func() { g.recheck(context.WithoutCancel(ctx), r) })
	}
	r.jobs[id] = true
}

// recheck passes over a failure to ask, since a node that cannot reach the grid ends all requests when their tokens lapse.
func (g *Gateway) recheck(ctx context.Context, r *reliance) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(r.call, stop)()
	for ; ctx.Err() == nil; history.Sleep(ctx, sharingLease) {
		if !g.stillShared(ctx, r) {
			return
		}
	}
}

// stillShared ends the call if it reports false.
func (g *Gateway) stillShared(ctx context.Context, r *reliance) bool {
	r.mu.Lock()
	ids := slices.Collect(maps.Keys(r.jobs))
	r.mu.Unlock()
	if len(ids) == 0 {
		return true
	}
	_, err := g.outlines(ctx, ids, func(err error) bool { return connect.CodeOf(err) != connect.CodeNotFound })
	if err != nil {
		r.end(errUnshared)
	}
	return err == nil
}

// untilUnshared has send fail at a reply of a job that is no longer shared with the caller, so that no cursor passes it.
func (g *Gateway) untilUnshared(ctx context.Context, send func(*reprisev1.RepliesResponse) error) func(*reprisev1.RepliesResponse) error {
	check := func(id uint64) error {
		err := g.mayStillHear(ctx, id)
		if connect.CodeOf(err) == connect.CodeNotFound {
			return refuse(connect.CodeNotFound, "a reply of job %d is held back: %w", id, errUnshared)
		}
		return err
	}
	return func(response *reprisev1.RepliesResponse) error {
		var unknown []uint64
		for i, r := range response.Replies {
			if i > 0 && r.Job == response.Replies[i-1].Job {
				continue
			} else if g.known.current(access.CallerOf(ctx), r.Job) == nil {
				unknown = append(unknown, r.Job)
			} else if err := check(r.Job); err != nil {
				return err
			}
		}
		if len(unknown) > 0 {
			lookups, failed := errgroup.WithContext(ctx)
			lookups.SetLimit(parallelLookups)
			slices.Sort(unknown)
			for _, id := range slices.Compact(unknown) {
				lookups.Go(func() error {
					if err := failed.Err(); err != nil {
						return err
					}
					return check(id)
				})
			}
			if err := lookups.Wait(); err != nil {
				return err
			}
		}
		return send(response)
	}
}

// writtenUnshared returns a job that the caller may not see, if one of the sessions is known to have written to it, and otherwise nil.
func (g *Gateway) writtenUnshared(ctx context.Context, sessions map[uint64]bool, id uint64) (*outline, error) {
	job, err := g.outline(access.SeeingAll(ctx), id)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	h := g.newHearing(nil)
	for session := range sessions {
		s := &search{hearing: h, session: session, job: id, trails: map[uint64]*trail{}}
		if _, err := s.meet(ctx, []uint64{id}, 0); errors.Is(err, errHeard) {
			return job, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// mayStillHear judges a reply as any other use of its job, but a service is heard without being shared.
func (g *Gateway) mayStillHear(ctx context.Context, id uint64) (err error) {
	caller, o := access.CallerOf(ctx), g.known.peek(id)
	if o != nil && (caller.Operator || o.owner == caller.User) { // The rest are logged as their right is checked.
		noteRead(ctx, id, o.owner)
	}
	if caller.Operator {
		return nil
	} else if o == nil {
		o, err = g.outline(access.SeeingAll(ctx), id)
	}
	if err == nil && !o.serves && o.owner != caller.User {
		_, err = g.knownOutline(ctx, id)
	}
	return err
}
