package grid

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// escalate raises the fault of a process that passed its last supervisor.
func (g *Grid) escalate(id uint64, p *part, e *journalpb.Escalate) {
	j, reason, text := p.job, cmp.Or(e.Reason, reprisev1.Reason_REASON_PROGRAM_ERROR), shorten(e.Error, maxDetail)
	first := g.noteFailure(j, text)
	if first && j.policy == reprisev1.OnFault_ON_FAULT_ABORT_OWNER && g.Rules().AbortsPlans() {
		defer g.abortPlans(j, id, g.lastJob) // Whether or not the fault is raised, and after that.
	}
	if _, raised := g.faults.Get(id); raised || id == g.omitted {
		return
	}
	if first {
		g.strike(g.newFault(id, reason, text), g.reachGroups([]*hit{{job: j, action: reprisev1.Action_ACTION_TERMINATE, own: true}}))
	}
	// Part 0 decides the final state, so a job that fails before an order to end reaches it must say why.
	if p.cell.Part() == 0 && (j.info.Error == "" || !j.failed && g.Rules().FailsOnce()) {
		j.info.Reason, j.info.Error = reason, text
		g.touchJob(j)
	}
}

// noteFailure reports whether a failure is to raise a fault. It is blind: it goes by the requests, and not by what came of them.
func (g *Grid) noteFailure(j *job, text string) bool {
	if !g.Rules().FailsOnce() {
		return true
	}
	_, again := g.failures.Get(j.id)
	if !again {
		g.failures.Set(j.id, &journalpb.GridFailure{Job: uint64(j.id), Bytes: int64(len(text))})
	}
	return !again
}

// closeFailure returns what the error of a job that has ended adds to its weight. It is in the job and in its fault.
// If the fault must outlast the job, to name the heirs of its windows, the owner is charged for it.
func (g *Grid) closeFailure(j *job) (weight int64) {
	failure, failed := g.failures.Delete(j.id)
	if !failed {
		return 0
	}
	if failure.Until > 0 {
		g.leaveOver(j.account, faultBytes+failure.Bytes, model.Time(failure.Until)+retention)
	}
	return faultBytes + 2*failure.Bytes
}

// forgetFailures forgets the failures that terminated a job which has just been forgotten, unless they can still have heirs.
func (g *Grid) forgetFailures(j *job) {
	if !g.Rules().FailsOnce() {
		return
	}
	for _, id := range j.terminatedBy {
		f, known := g.faults.Get(id)
		if known && len(f.info.Devices) == 0 && f.keepUntil == model.Time(f.info.At.AsTime().UnixNano()) && !g.canLeaveHeirs(f) {
			g.faults.Delete(id)
		}
	}
}

// canLeaveHeirs reports whether a job that a fault terminated can still forfeit windows or be replaced.
// It begins with the last, which is usually the last to be forgotten.
func (g *Grid) canLeaveHeirs(f *fault) bool {
	for _, a := range slices.Backward(f.info.Affected) {
		if a.Action == reprisev1.Action_ACTION_TERMINATE && g.job(model.JobID(a.Job)) != nil {
			return true
		}
	}
	return false
}
