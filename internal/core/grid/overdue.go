package grid

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/queue"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A request could also wait for ever if its project's later ones spent each period's quota before its device came free. So the earmark
// of an overdue request saves its quota too.

// leastOverdue is part of the semantics.
const leastOverdue = model.Time(time.Hour)

// overdue reports whether a request has waited for an hour, and for as long as it needs.
func (g *Grid) overdue(w *waiter) bool { return w.Since <= g.now()-max(w.Least, leastOverdue) }

func (w *waiter) leastCost() model.Time { return w.Least * model.Time(len(w.books)) }

// savedQuota returns what a project needs in the present period for the earmarks of its overdue requests, but for one.
func (g *Grid) savedQuota(project *journalpb.GridProject, but *waiter) (saved model.Time) {
	for _, d := range g.allDevices() {
		e := d.earmark
		if e != nil && e.waiter != but && e.waiter.part.job.project == project.Quota.Project && g.overdue(e.waiter) && g.laterPeriod(project, int64(e.Start)) == 0 {
			saved += e.waiter.Least
		}
	}
	return saved
}

// savesQuotaFrom reports whether it has given an earmark to an overdue request that comes before another, and that the quota would not cover after it.
func (g *Grid) savesQuotaFrom(next *waiter) bool {
	if g.projectOf(next.part.job) == nil {
		return false
	}
	left := g.quotaLeft(next.part.job.project, next)
	w := waiterOf(next.Leader(left, func(r *queue.Request) bool {
		w := waiterOf(r)
		return w.leastCost() > left-next.Length*model.Time(len(next.books)) && w.earmark == nil && g.overdue(w) && w.Before(&next.Request) && g.affordsTurn(w)
	}))
	return w != nil && g.earmarkEarliest(w)
}
