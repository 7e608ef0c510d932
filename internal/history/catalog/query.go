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
			answer.Jobs = append(answer.Jobs, v.whole(job))
		}
	case *journalpb.Query_RequestIds:
		for _, name := range kind.RequestIds.GetNames() {
			if job := v.byRequest(viewer, name); job != nil {
				answer.Jobs = append(answer.Jobs, job)
			}
		}
	case *journalpb.Query_Jobs:
		answer.Jobs = v.listJobs(viewer, kind.Jobs)
	case *journalpb.Query_Faults:
		answer.Faults = v.listFaults(viewer, kind.Faults)
	}
}

func (v *view) submittedAs(owner, requestID string) *reprisev1.Job {
	table := submittedAs(owner, requestID)
	for id := range v.descending(table, v.requests[table], 0) {
		if job := v.job(id); job != nil && job.Owner == owner && job.RequestId == requestID {
			return job
		}
	}
	return nil
}

func (v *view) unsavedJobs(wanted func(*reprisev1.Job) bool) (ids []uint64) {
	for id, job := range v.jobs {
		if wanted(job) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (v *view) listJobs(viewer string, request *reprisev1.ListJobsRequest) []*reprisev1.Job {
	var page grid.Page[*reprisev1.Job]
	owner := request.GetOwner()
	wanted := func(job *reprisev1.Job) bool { return grid.Visible(job, viewer) && (owner == "" || owner == job.Owner) }
	add := func(job *reprisev1.Job) bool {
		return !wanted(job) || v.isStale(job) || page.Add(job, request.GetLimit())
	}
	reader, table := cmp.Or(viewer, owner), uint64(jobsTable)
	if request.GetLiveOnly() {
		v.live.descend(reader, request.GetBefore()-1, add)
		return page.Items
	}
	if reader != "" {
		table = jobsOf(reader)
	}
	for id, value := range v.descending(table, v.unsavedJobs(wanted), request.GetBefore()) {
		if job := v.listedJob(id, value); job == nil || !add(job) { // It is nil if the view has failed.
			break
		}
	}
	return page.Items
}

func (v *view) listFaults(viewer string, request *reprisev1.ListFaultsRequest) []*reprisev1.Fault {
	visible := func(id uint64) bool {
		job := v.job(id)
		return job != nil && grid.Visible(job, viewer)
	}
	job := request.GetJob()
	if job != 0 && !visible(job) {
		return nil
	}
	table, unsaved := uint64(faultsTable), slices.Collect(maps.Keys(v.faults))
	if job != 0 {
		table = faultsOfJob(job)
	} else if viewer != "" {
		table, unsaved = faultsOf(viewer), append(unsaved, v.newlyShared(viewer)...)
	}
	ids := v.descending(table, unsaved, request.GetBefore())
	if request.GetFault() != 0 {
		ids = maps.All(map[uint64][]byte{request.GetFault(): nil})
	}
	var page grid.Page[*reprisev1.Fault]
	for id := range ids {
		fault := v.fault(id)
		if fault == nil || job != 0 && !slices.Contains(scope(fault), job) {
			continue
		}
		if viewer != "" {
			fault = grid.RedactFault(fault, visible)
		}
		if fault != nil && !page.Add(fault, request.GetLimit()) {
			break
		}
	}
	return page.Items
}

// newlyShared returns the saved faults of jobs that may have been shared with a reader since the last save.
func (v *view) newlyShared(reader string) (faults []uint64) {
	for job := range v.reshared {
		if slices.Contains(v.jobs[job].Spec.GetSharedWith(), reader) {
			for id := range v.descending(faultsOfJob(job), nil, 0) {
				faults = append(faults, id)
			}
		}
	}
	return faults
}
