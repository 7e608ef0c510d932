package grid

import (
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
	g.firstProjects = nil
	project, known := g.projects.Get(q.Project)
	switch {
	case q.Allowance < 0:
		g.projects.Delete(q.Project)
	case known:
		g.turnPeriod(project)
		project.Quota = q
	default:
		g.projects.Set(q.Project, &journalpb.GridProject{Quota: q, Since: int64(g.now())})
	}
	return accepted
}

// usage returns what a project has booked in the present period, and since when that counts.
func (g *Grid) usage(project *journalpb.GridProject) (used, since int64) {
	if period := project.Quota.Period; period > 0 {
		if start := int64(g.now()) / period * period; start > project.Since {
			return 0, start
		}
	}
	return project.Used, project.Since
}

// turnPeriod starts a project's usage again if a new period has begun.
func (g *Grid) turnPeriod(project *journalpb.GridProject) {
	if used, since := g.usage(project); since != project.Since {
		project.Used, project.Since, project.Refunds, project.Refunded = used, since, nil, 0
	}
}

// charge pays for a window, less a length that is paid for already, and reports whether it could.
func (g *Grid) charge(r *reservation, paid model.Time) bool {
	affordable := g.affords(r.part.job, r.Length()-paid)
	if affordable {
		g.pay(r, paid)
	}
	return affordable
}

func (g *Grid) affords(j *job, length model.Time) bool {
	g.choosePayer(j)
	project, due := g.projectOf(j), int64(length-j.prepaid)
	if project == nil || due <= 0 {
		return true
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
	if project, due := g.projectOf(j), int64(length-prepaid); project != nil && due > 0 {
		g.turnPeriod(project)
		project.Used += due
		r.payment = j.payment(due, project.Since)
		g.drawRefunds(project, r)
	}
}

// refund returns time to the period that paid for it, unless that is over, and returns how much.
func (g *Grid) refund(j *job, paid payment, freed model.Time) (amount int64) {
	project := g.payerOf(j, paid)
	if project != nil && g.Rules().SharesFreedTime() {
		g.turnPeriod(project)
	}
	if project != nil && project.Since == paid.chargedSince {
		amount = min(paid.charged, int64(freed), project.Used)
		project.Used -= amount
	}
	return amount
}
