package catalog

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/search"
)

// detailedBytes is the most that a list with details has of one job's arguments and result, and about the most of all settings.
const detailedBytes = 512 << 10

func (v *view) answer(query *journalpb.Query, answer *journalpb.Answer) {
	viewer := query.GetViewer()
	v.projects = query.GetProjects()
	switch kind := query.GetKind().(type) {
	case *journalpb.Query_Job:
		if job := v.job(kind.Job); job != nil && grid.Visible(job, viewer, v.projects...) {
			answer.Jobs = append(answer.Jobs, v.Whole(job))
		}
	case *journalpb.Query_RequestIds:
		for _, name := range kind.RequestIds.GetNames() {
			if job := v.byRequest(viewer, name); job != nil {
				answer.Jobs = append(answer.Jobs, job)
			}
		}
	case *journalpb.Query_Jobs:
		v.listJobs(viewer, kind.Jobs, answer)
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

// tablesOf returns an index of a reader, and the same of each of their projects.
func (v *view) tablesOf(reader string, index func(string) uint64) (tables []uint64) {
	for _, name := range grid.NamesOf(reader, v.projects) {
		tables = append(tables, index(name))
	}
	return tables
}

func (v *view) listJobs(viewer string, request *reprisev1.ListJobsRequest, answer *journalpb.Answer) {
	var page grid.Page[*reprisev1.Job]
	owner, settingsBytes := request.GetOwner(), 0
	wanted := func(job *reprisev1.Job) bool {
		return grid.Visible(job, viewer, v.projects...) && (owner == "" || owner == job.Owner) && (!request.GetLiveOnly() || !ended(job))
	}
	add := func(job *reprisev1.Job) bool {
		if !wanted(job) || v.isStale(job) {
			return true
		} else if request.GetDetails() {
			if whole := v.Whole(job); grid.Bulk(whole) <= detailedBytes {
				job = whole
			}
			settingsBytes += v.addSettings(job, answer)
		}
		return page.Add(job, request.GetLimit()) && settingsBytes < detailedBytes
	}
	searches := len(request.GetWhere()) > 0 || request.GetDetails()
	switch reader := cmp.Or(viewer, owner); {
	case searches || reader != owner && v.sharesAnyStudy(reader):
		query, _ := search.Parse(request.GetWhere(), time.Unix(0, answer.Time)) // The gateway has checked it. A bad one finds nothing.
		found := query.In(v)
		if reader != "" {
			found.ReadBy(grid.NamesOf(reader, v.projects), func(study uint64) bool { return v.sharesStudy(study, reader) })
		}
		answer.NextBefore = v.search(found, request.GetBefore(), request.GetLiveOnly(), add)
		for !searches && answer.NextBefore != 0 {
			answer.NextBefore = v.search(found, answer.NextBefore, request.GetLiveOnly(), add)
		}
	case request.GetLiveOnly():
		v.live.descend(reader, v.projects, request.GetBefore()-1, add)
	default:
		tables := []uint64{jobsTable}
		if reader != "" {
			tables = v.tablesOf(reader, jobsOf)
		}
		for id, value := range v.descendingAll(tables, v.unsavedJobs(wanted), request.GetBefore()) {
			if job := v.listedJob(id, value); job == nil || !add(job) { // It is nil if the view has failed.
				break
			}
		}
	}
	if answer.Jobs = page.Items; settingsBytes >= detailedBytes {
		answer.NextBefore = page.Items[len(page.Items)-1].Id
	}
}

// addSettings gives an answer those that a job names, and returns how many bytes that has added.
func (v *view) addSettings(job *reprisev1.Job, answer *journalpb.Answer) (bytes int) {
	for _, use := range job.Devices {
		if id := use.SettingsId; id != 0 && answer.Settings[id] == "" {
			if answer.Settings == nil {
				answer.Settings = map[uint64]string{}
			}
			answer.Settings[id] = v.Settings(id)
			bytes += len(answer.Settings[id])
		}
	}
	return bytes
}
