package gridhost

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// queryLife is how long a query waits for a majority. Its sender has given up by then.
const queryLife = 3 * time.Second

// queries holds questions until the grid is known to be current, so that a
// replica that is behind or cut off never answers.
type queries struct {
	waiting []query
	// token is that of the latest barrier. Queries that came since then have the next.
	token uint64
}

type query struct {
	from    actor.Addr
	query   *journalpb.Query
	token   uint64
	expires time.Duration
	// index is the barrier's, once it has passed.
	index uint64
	// epoch is the one that covers the index, once the feed has reached it.
	epoch model.Epoch
}

func (q *queries) add(env actor.Env, from actor.Addr, msg *journalpb.Query) {
	q.waiting = append(q.waiting, query{from: from, query: msg, token: q.token + 1, expires: env.Uptime() + queryLife})
}

func (q *queries) passed(m lane.BarrierPassed) {
	for i := range q.waiting {
		if w := &q.waiting[i]; w.index == 0 && w.token <= m.Token {
			w.index = m.Index
		}
	}
}

// answerQueries is called between feed messages only.
func (h *Host) answerQueries() {
	q := &h.queries
	if len(q.waiting) == 0 {
		return
	}
	if q.waiting[len(q.waiting)-1].token > q.token {
		q.token++
		h.env.Send(actor.Addr{Node: h.env.Self().Node, Port: actor.LanePort(model.ControlLane)}, lane.ReadBarrier{Token: q.token})
	}
	for i := range q.waiting {
		if w := &q.waiting[i]; w.epoch == 0 && w.index != 0 && w.index < h.follower.Next() {
			// Inputs take effect at their seal.
			if w.epoch = h.seal.Epoch; h.unsealed {
				w.epoch++
			}
		}
	}
	now := h.env.Uptime()
	q.waiting = slices.DeleteFunc(q.waiting, func(w query) bool {
		ready := w.epoch != 0 && w.epoch <= h.seal.Epoch
		if ready {
			h.env.Send(w.from, &meshpb.GridAnswer{Answer: h.grid.Query(w.query)})
		}
		return ready || now > w.expires
	})
}
