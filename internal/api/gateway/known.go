package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const liveJobs = 1 << 16

// knownJobs remembers what is needed to route to a job and to allow access. Only whether
// it has ended can go stale: a job's lanes never change, and sharing only grows.
type knownJobs struct {
	mu sync.Mutex
	// Few ended jobs are kept, or they would go on filling the node's memory for hours.
	live, ended *uplink.Recent[uint64, *outline]
}

// outline is a job without its arguments and result, which can be large.
type outline struct {
	owner          string
	sharedWith     []string
	parts, lanes   int
	start          model.Epoch
	end            uint64
	submitted      time.Time
	refused, ended bool
	serves, links  bool
	services       []uint64
	// mayBeScript is also set if the arguments were left out.
	mayBeScript bool
}

func (o *outline) visibleTo(caller access.Caller) bool {
	return grid.Visible(&reprisev1.Job{Owner: o.owner, Spec: &reprisev1.JobSpec{SharedWith: o.sharedWith}}, caller.Viewer())
}

// takesFrom reports whether a job is known to take the messages of a caller who may see it.
// Messages write a script's record, and its owner's resume unpickles what that holds. Not even an operator may
// resume it in their own name: their sessions have other addresses, so its last message to another job could be delivered twice.
func (o *outline) takesFrom(caller access.Caller) bool {
	return o != nil && (!o.mayBeScript || caller.User == o.owner)
}

func newKnownJobs() *knownJobs {
	return &knownJobs{live: uplink.NewRecent[uint64, *outline](liveJobs), ended: uplink.NewRecent[uint64, *outline](1 << 12)}
}

func (k *knownJobs) note(job *reprisev1.Job) *outline {
	o := &outline{
		owner: job.Owner, sharedWith: job.Spec.GetSharedWith(), parts: max(1, int(job.Spec.GetParts())), lanes: int(job.Lanes),
		start: model.Epoch(job.StartEpoch), end: job.EndEpoch, refused: job.State == reprisev1.JobState_JOB_STATE_REFUSED,
		submitted: job.SubmittedAt.AsTime(), ended: final(job), serves: job.Spec.GetServes() != "", links: len(job.Spec.GetLinks()) > 0, services: job.Services,
		mayBeScript: job.ArgsOmitted || record.ManifestOf(job.Spec) != nil,
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if o.ended {
		k.live.Delete(job.Id)
		k.ended.Put(job.Id, o)
	} else if later, ended := k.ended.Get(job.Id); ended {
		o.ended = later.ended
	} else {
		k.live.Put(job.Id, o)
	}
	return o
}

// get returns a job that is known to be the caller's to use, or nil.
func (k *knownJobs) get(caller access.Caller, id uint64) *outline {
	k.mu.Lock()
	o, ok := k.live.Get(id)
	if !ok {
		o, ok = k.ended.Get(id)
	}
	k.mu.Unlock()
	if !ok || !o.visibleTo(caller) || caller.Job != 0 && caller.Job != id {
		return nil
	}
	return o
}

// follow learns of jobs submitted at other nodes, so that a client that fails over finds them known.
func (k *knownJobs) follow(ctx context.Context, feed *uplink.Feed) {
	for epoch := uint64(0); ; {
		updates, whole, more := feed.After(epoch)
		if !whole { // Any of them may have ended.
			k.mu.Lock()
			k.live = uplink.NewRecent[uint64, *outline](liveJobs)
			k.mu.Unlock()
		}
		for _, update := range updates {
			epoch = update.Epoch
			for _, job := range update.Jobs {
				k.note(job)
			}
		}
		select {
		case <-more:
		case <-ctx.Done():
			return
		}
	}
}

// outline returns a job that the caller may use.
func (g *Gateway) outline(ctx context.Context, id uint64) (*outline, error) {
	if o := g.known.get(access.CallerOf(ctx), id); o != nil {
		return o, nil
	}
	job, err := g.job(ctx, id)
	if err != nil {
		return nil, err
	}
	return g.known.note(job), nil
}
