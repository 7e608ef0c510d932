package gridhost

import (
	"maps"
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

const (
	// A researcher's questions may take one part in queryShare of the grid's time, and queryBurst at a stretch.
	queryShare, queryBurst = 20, time.Millisecond
	// After queryTurn of answering anyone's, the grid looks for new inputs.
	queryTurn = 2 * time.Millisecond
)

// moreQueries wakes the host for questions that have had to wait.
type moreQueries struct{}

// queries holds questions until the grid is known to be current, so that a
// replica that is behind or cut off never answers.
type queries struct {
	waiting []query
	// token is that of the latest barrier. Queries that came since then have the next.
	token uint64
	// paidAt is when each researcher will have earned the time that their questions have taken.
	paidAt map[string]time.Duration
	// wakeAt is that of the last moreQueries.
	wakeAt time.Duration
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
		h.toOwnLane(lane.ReadBarrier{Token: q.token})
	}
	for i := range q.waiting {
		if w := &q.waiting[i]; w.epoch == 0 && w.index != 0 && w.index < h.subscriber.Next() {
			// Inputs take effect at their seal.
			if w.epoch = h.seal.Epoch; h.unsealed {
				w.epoch++
			}
		}
	}
	began := h.env.Uptime()
	now, postponed := began, false
	maps.DeleteFunc(q.paidAt, func(_ string, at time.Duration) bool { return at < now })
	q.waiting = slices.DeleteFunc(q.waiting, func(w query) bool {
		if w.epoch == 0 || w.epoch > h.seal.Epoch {
			return now > w.expires
		}
		viewer := w.query.GetViewer()
		if now-began > queryTurn || q.paidAt[viewer] > now+queryShare*queryBurst {
			postponed = true
			return now > w.expires
		}
		answer, before := h.grid.Query(w.query), now
		h.env.Send(w.from, &meshpb.GridAnswer{Answer: answer})
		if now = h.env.Uptime(); viewer != "" && now > before {
			if q.paidAt == nil {
				q.paidAt = map[string]time.Duration{}
			}
			// The thread may have been descheduled, which is not the researcher's doing.
			q.paidAt[viewer] = max(q.paidAt[viewer], before) + queryShare*min(now-before, 2*queryTurn)
		}
		return true
	})
	if postponed && q.wakeAt <= now {
		q.wakeAt = now + queryTurn
		h.env.After(queryTurn, moreQueries{})
	}
}
