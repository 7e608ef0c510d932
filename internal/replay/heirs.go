package replay

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// heirs finds the jobs that inherit a fault without being named in its scope. A job lists only its last faults, and its heirs get
// only those. So this follows the one fault along the same paths, as if the lists had no end.
type heirs struct {
	// inScope reports whether a job has the fault by now, be it listed or not.
	inScope func(model.JobID) bool
	// bequests says, for each array that has started, whether it had the fault then. Its members inherit that, and nothing later.
	bequests map[model.JobID]bool
}

// noteArray takes any job, as it is after an epoch.
func (h *heirs) noteArray(job *reprisev1.Job) {
	id := model.JobID(job.Id)
	if _, started := h.bequests[id]; !started && job.Spec.GetArray() != nil && job.Members != nil {
		h.bequests[id] = h.inScope(id)
	}
}

// includes reports whether a job that has just been made inherits the fault.
func (h *heirs) includes(job *reprisev1.Job) bool {
	if job.Parent != 0 {
		return h.bequests[model.JobID(job.Parent)]
	}
	sources := append(slices.Clip(job.Spec.GetAfter()), job.Spec.GetArray().GetRetryOf())
	// The scope must name any heir whose list has room.
	return grid.OmitsFaults(job) && slices.ContainsFunc(sources, func(id uint64) bool { return h.inScope(model.JobID(id)) })
}

// oldestFirst sorts jobs so that each comes after its sources and its array.
func oldestFirst(jobs []*reprisev1.Job) []*reprisev1.Job {
	return slices.SortedFunc(slices.Values(jobs), func(a, b *reprisev1.Job) int { return cmp.Compare(a.Id, b.Id) })
}
