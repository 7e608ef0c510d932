package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// setQuota sets a project's quota and keeps its usage, or with a negative allowance, removes it.
func (g *Grid) setQuota(q *journalpb.Quota, seen uint64) reprisev1.Reason {
	if q.Project == "" || len(q.Project) > maxName || q.Period < 0 {
		return reprisev1.Reason_REASON_MALFORMED
	}
	change := g.changeOf("", q.Project, seen, q)
	if g.overtaken(change, "") {
		return reprisev1.Reason_REASON_LATE
	}
	g.noteChange(change)
	g.memberships = nil
	project, known := g.projects.Get(q.Project)
	g.out.membersChanged = g.out.membersChanged || !known || q.Allowance < 0 || !slices.Equal(project.Quota.Members, q.Members)
	switch {
	case q.Allowance < 0:
		g.projects.Delete(q.Project)
	case known:
		g.turnPeriod(project)
		var refunded []*reservation
		if q.Period != project.Quota.Period && g.Rules().RechargesStatedTimes() {
			refunded = g.refundStated(project)
		}
		project.Quota = q
		g.deferAdvances(project)
		g.recharge(project, refunded)
	default:
		g.projects.Set(q.Project, &journalpb.GridProject{Quota: q, Since: int64(g.now())})
	}
	return accepted
}

// usage returns what a project has booked in the present period, and since when that counts.
func (g *Grid) usage(project *journalpb.GridProject) (used, since int64) {
	used, since = project.Used, project.Since
	if period := project.Quota.Period; period > 0 {
		if start := int64(g.now()) / period * period; start > since {
			used, since = 0, start
		}
	}
	for _, a := range g.dueAdvances(project, since) {
		if !a.Counted {
			used += a.Used
		}
	}
	return used, since
}

// turnPeriod starts a project's usage again if a new period has begun.
func (g *Grid) turnPeriod(project *journalpb.GridProject) {
	used, since := g.usage(project)
	if since != project.Since {
		over, _ := advanceIndex(project, since)
		project.Refunds, project.Refunded, project.Advances = nil, 0, project.Advances[over:]
	}
	project.Used, project.Since = used, since
	for _, a := range g.dueAdvances(project, since) {
		a.Counted = true
	}
}

// quotaLeft returns how much a project may still be charged in the present period for some request, or with nil for any.
func (g *Grid) quotaLeft(name string, w *waiter) model.Time {
	project, limited := g.projects.Get(name)
	if !limited {
		return never
	}
	used, _ := g.usage(project)
	return model.Time(project.Quota.Allowance-used) - g.savedQuota(project, w)
}

// quotaFor returns the longest turn that a request's project can pay for.
func (g *Grid) quotaFor(w *waiter) model.Time {
	j := w.part.job
	left := g.quotaLeft(j.project, w)
	if project := g.projectOf(j); project != nil && j.apart {
		if _, since := g.usage(project); since == project.Since {
			left -= model.Time(othersRefunds(project, j.id))
		}
	}
	return left / model.Time(len(w.books))
}

func (g *Grid) affordsTurn(w *waiter) bool { return g.quotaFor(w) >= w.Least }

// charge pays for a window, less a length that is paid for already, and reports whether it could.
func (g *Grid) charge(r *reservation, paid model.Time) bool {
	affordable := g.affords(r, r.Length()-paid)
	if affordable {
		g.pay(r, paid)
	}
	return affordable
}

func (g *Grid) affords(r *reservation, length model.Time) bool {
	j := r.part.job
	g.choosePayer(j)
	project, due := g.projectOf(j), int64(length-j.prepaid)
	if project == nil || due <= 0 {
		return true
	}
	if period := g.periodOf(project, r); period != 0 {
		return due <= project.Quota.Allowance-advanced(project, period)
	}
	if g.turnPeriod(project); j.apart {
		due += othersRefunds(project, j.id)
	}
	return due <= project.Quota.Allowance-project.Used
}

// pay charges for a window whatever the quota has left.
func (g *Grid) pay(r *reservation, paid model.Time) {
	j, length := r.part.job, max(r.Length()-paid, 0)
	g.choosePayer(j)
	prepaid := min(j.prepaid, length)
	j.prepaid -= prepaid
	project, due := g.projectOf(j), int64(length-prepaid)
	if project == nil || due <= 0 {
		return
	}
	if period := g.periodOf(project, r); period != 0 {
		r.payment = j.payment(due, chargeAhead(project, r, period, due))
		return
	}
	g.turnPeriod(project)
	project.Used += due
	r.payment = j.payment(due, project.Since)
	g.drawRefunds(project, r)
}

// refund returns time to the period that paid for it, unless that is over, and returns how much.
func (g *Grid) refund(j *job, paid payment, freed model.Time) (amount int64) {
	project := g.payerOf(j, paid)
	if project == nil {
		return 0
	}
	if g.Rules().SharesFreedTime() {
		g.turnPeriod(project)
	}
	switch i, wasAdvance := advanceIndex(project, paid.chargedSince); {
	case wasAdvance && !project.Advances[i].Counted:
		amount = min(paid.charged, int64(freed), project.Advances[i].Used)
		addAdvance(project, paid.chargedSince, -amount)
	case wasAdvance || project.Since == paid.chargedSince:
		amount = min(paid.charged, int64(freed), project.Used)
		if project.Used -= amount; wasAdvance {
			project.Advances[i].Used = max(project.Advances[i].Used-amount, 0)
		}
	}
	return amount
}
