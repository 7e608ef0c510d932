package grid

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A window at a stated time is charged to the quota's period in which it starts. Until that period comes, the charge is an advance.

// Advances are kept by the hour in which their windows start. It is part of the semantics.
const advanceGrain = model.Time(time.Hour)

// laterPeriod returns the start of a project's period in which some time lies, or 0 unless that is still to come.
func (g *Grid) laterPeriod(project *journalpb.GridProject, at int64) int64 {
	if period := project.Quota.Period; period > 0 && at-at%period > int64(g.now()) {
		return at - at%period
	}
	return 0
}

// periodOf is laterPeriod for the one that a window is charged to.
func (g *Grid) periodOf(project *journalpb.GridProject, r *reservation) int64 {
	if r.kind != statedTime {
		return 0
	}
	return g.laterPeriod(project, int64(r.Start))
}

func advanceIndex(project *journalpb.GridProject, at int64) (int, bool) {
	return slices.BinarySearchFunc(project.Advances, at, func(a *journalpb.GridAdvance, at int64) int { return cmp.Compare(a.At, at) })
}

// advanced returns what has been charged to a later period.
func advanced(project *journalpb.GridProject, period int64) (used int64) {
	i, _ := advanceIndex(project, period)
	for _, a := range project.Advances[i:] {
		if a.At-period >= project.Quota.Period {
			break
		}
		used += a.Used
	}
	return used
}

// addAdvance charges a later period, or with a negative amount refunds it.
func addAdvance(project *journalpb.GridProject, period, amount int64) {
	i, listed := advanceIndex(project, period)
	if !listed {
		project.Advances = slices.Insert(project.Advances, i, &journalpb.GridAdvance{At: period})
	}
	a := project.Advances[i]
	if a.Used, a.Counted = a.Used+amount, false; a.Used <= 0 {
		project.Advances = slices.Delete(project.Advances, i, i+1)
	}
}

// chargeAhead charges a window to a later period, and returns the time of that advance.
func chargeAhead(project *journalpb.GridProject, r *reservation, period, amount int64) int64 {
	at := max(period, int64(r.Start-r.Start%advanceGrain))
	addAdvance(project, at, amount)
	return at
}

// refundStated takes back what a project has paid for stated times that are still to come, as its period is about to change.
func (g *Grid) refundStated(project *journalpb.GridProject) (refunded []*reservation) {
	for _, d := range g.devices.Values() {
		for item := range d.held.From(g.now()) {
			if r := item.Value; r.kind == statedTime && r.Start > g.now() && r.charged > 0 && g.payerOf(r.part.job, r.payment) == project {
				g.preserve(r.part)
				g.refund(r.part.job, r.payment, model.Time(r.charged))
				refunded = append(refunded, r)
			}
		}
	}
	return refunded
}

// recharge charges those windows to their new periods, whatever the quota has left.
func (g *Grid) recharge(project *journalpb.GridProject, refunded []*reservation) {
	for _, r := range refunded {
		g.turnPeriod(project)
		if period := g.periodOf(project, r); period != 0 {
			r.chargedSince = chargeAhead(project, r, period, r.charged)
		} else {
			project.Used, r.chargedSince = project.Used+r.charged, project.Since
		}
	}
}

// dueAdvances returns those that lie in the present period, which counts from some time.
func (g *Grid) dueAdvances(project *journalpb.GridProject, since int64) []*journalpb.GridAdvance {
	from, _ := advanceIndex(project, since)
	to := from
	for to < len(project.Advances) && g.laterPeriod(project, project.Advances[to].At) == 0 {
		to++
	}
	return project.Advances[from:to]
}

// deferAdvances takes out of a project's count the advances that a changed period has put in a later one.
func (g *Grid) deferAdvances(project *journalpb.GridProject) {
	for _, a := range project.Advances {
		if a.Counted && g.laterPeriod(project, a.At) != 0 {
			project.Used, a.Counted = max(project.Used-a.Used, 0), false
		}
	}
}
