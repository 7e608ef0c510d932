package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func (v *view) answer(query *journalpb.Query, answer *journalpb.Answer) {
	viewer := query.GetViewer()
	switch kind := query.GetKind().(type) {
	case *journalpb.Query_Job:
		if job := v.job(kind.Job); job != nil && grid.Visible(job, viewer) {
			answer.Jobs = append(answer.Jobs, job)
		}
	case *journalpb.Query_RequestId:
		for id := range v.descending(requestTable(viewer, kind.RequestId), maps.Keys(v.jobs), 0) {
			if job := v.job(id); job != nil && job.Owner == viewer && job.RequestId == kind.RequestId {
				answer.Jobs = append(answer.Jobs, job)
				break
			}
		}
	case *journalpb.Query_Jobs:
		answer.Jobs = v.listJobs(viewer, kind.Jobs)
	case *journalpb.Query_Faults:
		answer.Faults = v.listFaults(viewer, kind.Faults)
	}
}

func (v *view) listJobs(viewer string, request *reprisev1.ListJobsRequest) (jobs []*reprisev1.Job) {
	owner := request.GetOwner()
	table := uint64(jobsTable)
	if reader := cmp.Or(viewer, owner); reader != "" {
		table = readerTable(reader)
	}
	for id := range v.descending(table, maps.Keys(v.jobs), request.GetBefore()) {
		job := v.job(id)
		if job == nil {
			break // The view has failed.
		}
		live := job.State < reprisev1.JobState_JOB_STATE_SUCCEEDED
		if grid.Visible(job, viewer) && (owner == "" || owner == job.Owner) && (live || !request.GetLiveOnly()) {
			if jobs = append(jobs, job); len(jobs) == grid.ListLimit(request.GetLimit()) {
				break
			}
		}
	}
	return jobs
}

func (v *view) listFaults(viewer string, request *reprisev1.ListFaultsRequest) (faults []*reprisev1.Fault) {
	visible := func(id uint64) bool {
		job := v.job(id)
		return job != nil && grid.Visible(job, viewer)
	}
	ids := v.descending(faultsTable, maps.Keys(v.faults), request.GetBefore())
	if request.GetFault() != 0 {
		ids = slices.Values([]uint64{request.GetFault()})
	}
	job := request.GetJob()
	if job != 0 && !visible(job) {
		return nil
	}
	for id := range ids {
		fault := v.fault(id)
		if fault == nil || (job != 0 && !inScope(fault, job)) {
			continue
		}
		if viewer != "" {
			fault = grid.RedactFault(fault, visible)
		}
		if fault != nil {
			if faults = append(faults, fault); len(faults) == grid.ListLimit(request.GetLimit()) {
				break
			}
		}
	}
	return faults
}

func inScope(fault *reprisev1.Fault, job uint64) bool {
	return slices.Contains(fault.Joined, job) || slices.Contains(fault.Heirs, job) ||
		slices.ContainsFunc(fault.Affected, func(a *reprisev1.Affected) bool { return a.Job == job })
}
