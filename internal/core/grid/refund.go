package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A project lists what faults have refunded. The amounts and their jobs are blind, and the faults are overlay.
// A booking that the quota would have refused without those refunds makes its job an heir of their faults.

// refundForFault refunds what is left of a window that a fault has interrupted.
func (g *Grid) refundForFault(r *reservation) {
	amount := g.refund(r, r.After(g.now()).Length())
	if amount == 0 {
		return
	}
	project, job := g.projectOf(r.part.job), uint64(r.part.job.id)
	r.charged, project.Refunded = 0, project.Refunded+amount
	if n := len(project.Refunds); n > 0 && project.Refunds[n-1].Job == job && project.Refunds[n-1].Fault == r.fault {
		project.Refunds[n-1].Amount += amount
	} else {
		project.Refunds = append(project.Refunds, &journalpb.GridRefund{Amount: amount, Job: job, Fault: r.fault})
	}
}

// othersRefunds returns how much of a project's room a job that takes no freed time must leave alone.
func othersRefunds(project *journalpb.GridProject, j model.JobID) (amount int64) {
	for _, refund := range project.Refunds {
		if refund.Job != uint64(j) {
			amount += refund.Amount
		}
	}
	return amount
}

// drawRefunds accounts for a charge that has just been made. It draws on the job's own refunds
// first, and on others' only as far as the quota has no other room.
func (g *Grid) drawRefunds(project *journalpb.GridProject, r *reservation) {
	j := r.part.job
	if project.Refunded == 0 {
		return
	}
	draw := func(refund *journalpb.GridRefund, most int64) (amount int64) {
		if amount = min(refund.Amount, max(most, 0)); amount > 0 {
			refund.Amount, project.Refunded = refund.Amount-amount, project.Refunded-amount
			g.widenScope(refund.Fault, j, r.device, true)
		}
		return amount
	}
	due := r.charged
	for _, refund := range project.Refunds {
		if refund.Job == uint64(j.id) {
			due -= draw(refund, due)
		}
	}
	for _, refund := range project.Refunds {
		if !j.apart {
			due -= draw(refund, min(due, project.Refunded-(project.Quota.Allowance-project.Used)))
		}
	}
	project.Refunds = slices.DeleteFunc(project.Refunds, func(refund *journalpb.GridRefund) bool { return refund.Amount == 0 })
}
