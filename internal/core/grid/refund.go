package grid

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A project lists what faults have refunded, by job. The amounts are blind, and the faults are overlay.
// A booking that the quota would have refused without those refunds makes its job an heir of their faults.

func refundIndex(project *journalpb.GridProject, j model.JobID) (int, bool) {
	return slices.BinarySearchFunc(project.Refunds, uint64(j), func(r *journalpb.GridRefund, j uint64) int { return cmp.Compare(r.Job, j) })
}

// refundForFault refunds what is left of a window that a fault has interrupted.
func (g *Grid) refundForFault(r *reservation) {
	if g.refundInName(r.fault, r.part.job, r.payment, r.After(g.now()).Length()) > 0 {
		r.charged = 0
	}
}

// refundInName refunds time that a fault has cost a job, and returns how much.
func (g *Grid) refundInName(fault uint64, j *job, paid payment, lost model.Time) int64 {
	amount := g.refund(j, paid, lost)
	project := g.payerOf(j, paid)
	if amount == 0 || g.laterPeriod(project, paid.chargedSince) != 0 {
		return amount
	}
	i, listed := refundIndex(project, j.id)
	if !listed {
		project.Refunds = slices.Insert(project.Refunds, i, &journalpb.GridRefund{Job: uint64(j.id)})
	}
	refund := project.Refunds[i]
	project.Refunded, refund.Amount = project.Refunded+amount, refund.Amount+amount
	refund.Faults = withFault(refund.Faults, fault)
	if g.Rules().PoolsOldRefunds() {
		poolOldestRefund(project)
	} else if len(project.Refunds) > maxRefunds && g.Rules().CountsBytes() {
		project.Refunded -= project.Refunds[0].Amount
		project.Refunds = project.Refunds[1:]
	}
	return amount
}

// poolOldestRefund keeps a project's list short. A pool belongs to no job, so it comes first. The grid may forget its faults.
func poolOldestRefund(project *journalpb.GridProject) {
	pools, _ := refundIndex(project, 1)
	if len(project.Refunds)-pools <= maxRefunds {
		return
	}
	oldest := project.Refunds[pools]
	if pools < refundPools {
		oldest.Job = 0
		return
	}
	pool := project.Refunds[oldest.Job%refundPools]
	pool.Amount += oldest.Amount
	for _, fault := range oldest.Faults {
		pool.Faults = withFault(pool.Faults, fault)
	}
	project.Refunds = slices.Delete(project.Refunds, pools, pools+1)
}

// othersRefunds returns how much of a project's room a job that takes no freed time must leave alone.
func othersRefunds(project *journalpb.GridProject, j model.JobID) int64 {
	if i, listed := refundIndex(project, j); listed {
		return project.Refunded - project.Refunds[i].Amount
	}
	return project.Refunded
}

// drawRefunds accounts for a charge that has just been made. It draws on the job's own refunds
// first, and on others' only as far as the quota has no other room.
func (g *Grid) drawRefunds(project *journalpb.GridProject, r *reservation) {
	j, due := r.part.job, r.charged
	draw := func(i int, most int64) {
		refund := project.Refunds[i]
		amount := min(refund.Amount, most)
		due, refund.Amount, project.Refunded = due-amount, refund.Amount-amount, project.Refunded-amount
		for _, fault := range refund.Faults {
			if refund.Job == 0 {
				g.bequeath(j, fault)
			} else {
				g.widenScope(fault, j, r.device, true)
			}
		}
		if refund.Amount <= 0 {
			project.Refunds = slices.Delete(project.Refunds, i, i+1)
		}
	}
	if i, listed := refundIndex(project, j.id); listed {
		draw(i, due)
	}
	for !j.apart && len(project.Refunds) > 0 {
		lacking := min(due, project.Refunded-(project.Quota.Allowance-project.Used))
		if lacking <= 0 {
			return
		}
		draw(len(project.Refunds)-1, lacking)
	}
}
