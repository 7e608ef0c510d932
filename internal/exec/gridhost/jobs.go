package gridhost

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// keepUpdates is how far back, in logical time, a gateway can resume watching jobs.
// With more than keepBulk in memory, it is less.
const keepUpdates, keepBulk = 30 * time.Second, 48 << 20

// jobUpdates pushes changed jobs to gateways.
type jobUpdates struct {
	// since is the epoch of the latest update.
	since    model.Epoch
	recent   []jobUpdate
	bulk     int
	watchers []jobWatcher
	// asked is the latest request, until it is answered.
	asked jobWatch
}

type jobWatch struct {
	from actor.Addr
	have model.Epoch
}

type jobUpdate struct {
	at   model.Time
	msg  *meshpb.GridUpdate
	bulk int
}

type jobWatcher struct {
	addr    actor.Addr
	expires time.Duration
}

func (j *jobUpdates) add(env actor.Env, seal model.Seal, outcome *grid.Outcome) {
	for len(j.recent) > 0 && (seal.Time-j.recent[0].at > model.Time(keepUpdates) || j.bulk > keepBulk) {
		j.bulk -= j.recent[0].bulk
		j.recent[0] = jobUpdate{}
		j.recent = j.recent[1:]
	}
	if len(outcome.Jobs)+len(outcome.Amendments) == 0 && !outcome.TokensChanged {
		return
	}
	msg := &meshpb.GridUpdate{
		Since: uint64(j.since), Epoch: uint64(seal.Epoch), Jobs: outcome.Jobs, TokensChanged: outcome.TokensChanged,
		Time: int64(seal.Time),
	}
	for _, amendment := range outcome.Amendments {
		msg.Amended = append(msg.Amended, amendment.Job)
	}
	bulk := 0
	for _, job := range outcome.Jobs {
		bulk += grid.StateBytes(job)
	}
	j.since, j.recent, j.bulk = seal.Epoch, append(j.recent, jobUpdate{seal.Time, msg, bulk}), j.bulk+bulk
	j.watchers = slices.DeleteFunc(j.watchers, func(w jobWatcher) bool { return env.Uptime() > w.expires })
	for _, w := range j.watchers {
		env.Send(w.addr, msg)
	}
}

func (h *Host) watchJobs() {
	if asked := h.jobs.asked; asked.from.Node != 0 && !h.unvouched && h.subscriber.Restored() {
		h.jobs.asked = jobWatch{}
		h.jobs.watch(h.env, asked.from, asked.have, h.seal)
	}
}

func (j *jobUpdates) watch(env actor.Env, from actor.Addr, have model.Epoch, now model.Seal) {
	j.watchers = slices.DeleteFunc(j.watchers, func(w jobWatcher) bool { return w.addr == from })
	j.watchers = append(j.watchers, jobWatcher{from, env.Uptime() + watchLease})
	for _, update := range j.recent {
		if have > 0 && update.msg.Epoch > uint64(have) {
			env.Send(from, update.msg)
		}
	}
	env.Send(from, &meshpb.GridUpdate{Since: uint64(j.since), Epoch: uint64(now.Epoch), Time: int64(now.Time)})
}
