package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const liveJobs, amendedJobs = 1 << 16, 1 << 14

// knownJobs remembers what is needed to route to a job and to allow access. Only whether
// it has ended and whom it is shared with can go stale.
type knownJobs struct {
	mu    sync.Mutex
	live  *simplelru.LRU[uint64, *outline]
	ended endedJobs
	// amended has the epoch of each job's last amendment, of all from the epoch amendedFrom through the epoch followed.
	amended     map[uint64]uint64
	amendedFrom uint64
	followed    atomic.Uint64
	// stalled says that the feed has brought nothing for seconds.
	stalled atomic.Bool
	doubts  doubts
	// amendments rises when the node hears of one.
	amendments atomic.Uint64
}

// outline is a job without its arguments and result, which can be large.
type outline struct {
	owner          string
	sharedWith     []string
	readableBy     []string
	revision       uint64
	parts, lanes   int
	start          model.Epoch
	end            uint64
	submitted      time.Time
	refused, ended bool
	serves, links  bool
	services       []uint64
	// mayBeScript is also set if the arguments were left out.
	mayBeScript bool
	// These are as in a Job.
	unstarted       bool
	filesOf, parent uint64
	// It shows every amendment before the epoch asOf.
	asOf uint64
}

// takesFrom reports whether a job is known to take a caller's messages.
// Messages write a script's record, and its owner's resume unpickles what that holds. Not even an operator may
// resume it in their own name: their sessions have other addresses, so its last message to another job could be delivered twice.
func (o *outline) takesFrom(caller access.Caller) bool {
	return o != nil && (caller.User == o.owner || !o.mayBeScript && o.rightOf(caller, nil) == mayControl)
}

func newKnownJobs() *knownJobs {
	live, _ := simplelru.NewLRU[uint64, *outline](liveJobs, nil) // The size is positive.
	return &knownJobs{live: live, ended: newEndedJobs(), amended: map[uint64]uint64{}}
}

func (k *knownJobs) note(job *reprisev1.Job) *outline { return k.noteAsOf(job, 0) }

func (k *knownJobs) noteAsOf(job *reprisev1.Job, epoch uint64) *outline {
	o := &outline{
		owner: job.Owner, sharedWith: job.Spec.GetSharedWith(), parts: max(1, int(job.Spec.GetParts())), lanes: int(job.Lanes),
		start: model.Epoch(job.StartEpoch), end: job.EndEpoch, refused: job.State == reprisev1.JobState_JOB_STATE_REFUSED,
		submitted: job.SubmittedAt.AsTime(), ended: final(job), serves: job.Spec.GetServes() != "", links: len(job.Spec.GetLinks()) > 0, services: job.Services,
		mayBeScript: job.ArgsOmitted || record.ManifestOf(job.Spec) != nil, readableBy: job.Spec.GetReadableBy(), revision: job.Revision,
		unstarted: job.Unstarted, filesOf: job.FilesOf, parent: job.Parent, asOf: epoch,
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if o.revision > 0 {
		if earlier := k.last(job.Id); earlier == nil || earlier.revision < o.revision {
			k.amendments.Add(1)
		}
	}
	if o.ended {
		k.live.Remove(job.Id)
		k.ended.put(job.Id, o)
	} else if later := k.ended.get(job.Id); later != nil {
		o.ended = later.ended
	} else if later, live := k.live.Get(job.Id); !live || later.revision <= o.revision && (later.unstarted || !o.unstarted) {
		k.live.Add(job.Id, o)
	}
	return o
}

// peek returns a job as it was last heard of, or nil.
func (k *knownJobs) peek(id uint64) *outline {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.last(id)
}

func (k *knownJobs) last(id uint64) *outline {
	o, ok := k.live.Get(id)
	if !ok {
		o = k.ended.get(id)
	}
	return o
}

// current returns a job if the caller's right can be judged by it, or nil.
func (k *knownJobs) current(caller access.Caller, id uint64) *outline {
	o := k.peek(id)
	if o == nil || o.unstarted && !o.ended || caller.Job != 0 && caller.Job != id || !caller.Operator && caller.User != o.owner && (k.outdated(id, o) || k.stalled.Load() || k.inDoubt(id, o)) {
		return nil
	}
	return o
}

func (k *knownJobs) inDoubt(id uint64, o *outline) bool {
	return k.doubts.present.Load().covers(id, o.parent)
}

// outdated reports whether an ended job may have been amended since its outline. The feed may tell only that it was, and not how.
func (k *knownJobs) outdated(id uint64, o *outline) bool {
	if !o.ended {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return o.asOf < k.amendedFrom || o.asOf <= max(k.amended[id], k.amended[o.parent])
}

// get returns a job that the caller is known to see without being in any project, or nil.
func (k *knownJobs) get(caller access.Caller, id uint64) *outline {
	if o := k.current(caller, id); o != nil && o.rightOf(caller, nil) > noRight {
		return o
	}
	return nil
}

// follow learns of jobs submitted at other nodes, so that a client that fails over finds them known.
func (k *knownJobs) follow(ctx context.Context, feed *uplink.Feed) {
	ticker := time.NewTicker(sharingLease)
	defer ticker.Stop()
	for {
		updates, whole, more := feed.After(k.followed.Load())
		for i, update := range updates {
			k.take(update, i == 0 && !whole)
		}
		k.stalled.Store(feed.Stalled() != nil)
		select {
		case <-more:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// hasFollowed reports whether every change up to an epoch has been taken. The feed has no update for an epoch without one.
func (k *knownJobs) hasFollowed(feed *uplink.Feed, epoch uint64) bool {
	if feed.Epoch() < epoch {
		return false
	}
	updates, _, _ := feed.After(k.followed.Load())
	return len(updates) == 0 || updates[0].Epoch > epoch
}

func (k *knownJobs) take(update *meshpb.GridUpdate, afterGap bool) {
	k.mu.Lock()
	if afterGap { // Any of them may have ended.
		k.live.Purge()
	}
	if afterGap || len(k.amended) >= amendedJobs {
		k.amended, k.amendedFrom = map[uint64]uint64{}, update.Epoch
	}
	asOf := update.Epoch + 1
	for _, id := range update.Amended { // The grid has forgotten these, perhaps only since it gave their states.
		k.amended[id], asOf = update.Epoch, update.Epoch
	}
	for _, job := range update.Jobs {
		if job.Revision > 0 && final(job) { // A slow look-up may yet bring an earlier revision.
			k.amended[job.Id] = update.Epoch
		}
	}
	if afterGap || len(update.Amended) > 0 {
		k.amendments.Add(1)
	}
	k.mu.Unlock()
	for _, job := range update.Jobs {
		k.noteAsOf(job, asOf)
	}
	k.followed.Store(update.Epoch)
}

// outline returns a job that the caller may see. Another's that has ended is looked up, so that its unsharing counts at once.
func (g *Gateway) outline(ctx context.Context, id uint64) (*outline, error) {
	caller := access.CallerOf(ctx)
	if o := g.known.peek(id); o != nil && o.ended && !caller.Operator && caller.User != o.owner {
		return g.freshOutline(ctx, id)
	}
	return g.knownOutline(ctx, id)
}

// knownOutline is outline for messages and replies, and goes by the feed for ended jobs too.
// Late ones mostly belong to such jobs, so with a look-up for each, a backlog would only grow.
func (g *Gateway) knownOutline(ctx context.Context, id uint64) (*outline, error) {
	if o := g.known.current(access.CallerOf(ctx), id); o != nil {
		if right, err := g.rightTo(ctx, o); err == nil && right > noRight {
			g.relyOn(ctx, id, o.owner)
			return o, nil
		}
	}
	return g.freshOutline(ctx, id)
}

func (g *Gateway) freshOutline(ctx context.Context, id uint64) (*outline, error) {
	followed := g.known.followed.Load()
	job, err := g.job(context.WithValue(ctx, routingKey{}, true), id)
	if err != nil {
		return nil, err
	}
	return g.known.noteAsOf(job, followed+1), nil
}
