package grid

import (
	"cmp"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	defaultListLimit = 1000
	maxListLimit     = 100_000
)

// ListLimit returns how many items a list holds when that many were asked for.
func ListLimit(asked uint32) int { return int(min(cmp.Or(asked, defaultListLimit), maxListLimit)) }

// newestBefore returns the highest id that a page may start at. An id of 0 wraps around to the highest of all.
func newestBefore(id uint64) uint64 { return id - 1 }

// Query answers a question about the state at the latest seal, and changes
// nothing. The caller may keep the answer, and must not change it.
func (g *Grid) Query(q *journalpb.Query) *journalpb.Answer {
	answer := &journalpb.Answer{Epoch: uint64(g.Epoch()), LastJob: uint64(g.lastJob), HorizonEpoch: g.horizonEpoch()}
	v := g.viewerOf(q)
	if answer.Projects = v.projects; q.GetPlainToken() {
		g.describeLeaver(v, answer)
	}
	switch kind := q.GetKind().(type) {
	case *journalpb.Query_Job:
		if j := g.job(model.JobID(kind.Job)); j != nil && v.sees(j) {
			answer.Jobs = append(answer.Jobs, g.describe(j))
		}
	case *journalpb.Query_RequestId:
		answer.Jobs = g.findRequest(v.name, kind.RequestId)
	case *journalpb.Query_RequestIds:
		for _, name := range kind.RequestIds.GetNames() {
			if id, known := g.requests[keyOf(name.Owner, name.RequestId)]; known && q.Viewer == "" {
				answer.Jobs = append(answer.Jobs, &reprisev1.Job{Id: uint64(id), Owner: name.Owner, RequestId: name.RequestId})
			}
		}
	case *journalpb.Query_Jobs:
		answer.Jobs = g.listJobs(v, kind.Jobs)
	case *journalpb.Query_Devices:
		answer.Devices = g.listDevices()
	case *journalpb.Query_Reservations:
		answer.Reservations = g.listReservations(v, kind.Reservations)
	case *journalpb.Query_Faults:
		answer.Faults = g.listFaults(v, kind.Faults)
	case *journalpb.Query_Horizon:
		answer.Horizon = g.horizon
	case *journalpb.Query_Tokens:
		if v.name == "" {
			g.tokens.Answer(q, answer)
		}
	case *journalpb.Query_AgentOf:
		if devices := g.devicesOf(kind.AgentOf); len(devices) > 0 {
			answer.Agent = uint32(devices[0].agent.node)
		} else if a := g.agentOfProvider(kind.AgentOf); a != nil && g.Rules().ClosesProviders() {
			answer.Agent = uint32(a.node)
		}
	case *journalpb.Query_Agents:
		answer.Agents = map[uint32]string{}
		for _, a := range g.Agents() {
			answer.Agents[uint32(a.Node)] = a.Provider
		}
	case *journalpb.Query_Standing:
		answer.Standing = g.versions.Standing(kind.Standing.GetTarget(), kind.Standing.GetName())
	case *journalpb.Query_Usage:
		answer.Usage = g.listUsage(v)
	case *journalpb.Query_Shares:
		answer.Shares, answer.Allotments = g.listShares(v.name)
	case *journalpb.Query_PlacementsOf:
		answer.Placements = g.pool.Placements(kind.PlacementsOf)
	case *journalpb.Query_WaitingAmong:
		for _, id := range kind.WaitingAmong.GetJobs() {
			if j := g.job(model.JobID(id)); j != nil && j.info.State == reprisev1.JobState_JOB_STATE_RUNNING && v.sees(j) {
				info := &reprisev1.Job{Id: id}
				if g.describeWait(j, info); info.WaitingFor != "" {
					answer.Jobs = append(answer.Jobs, info)
				}
			}
		}
	case *journalpb.Query_OwnersOf:
		for _, id := range kind.OwnersOf.GetJobs() {
			if j := g.job(model.JobID(id)); j != nil && v.sees(j) {
				answer.Jobs = append(answer.Jobs, &reprisev1.Job{Id: id, Owner: j.info.Owner})
			}
		}
	case *journalpb.Query_Cancelling:
		g.jobs.Descend(g.lastJob, func(_ model.JobID, j *job) bool {
			answer.Cancelling = j.info.State == reprisev1.JobState_JOB_STATE_CANCELLING && v.sees(j)
			return !answer.Cancelling
		})
	case *journalpb.Query_EndedAmong:
		answer.Ended = &journalpb.JobList{Jobs: slices.DeleteFunc(slices.Clone(kind.EndedAmong.GetJobs()), func(id uint64) bool {
			j := g.job(model.JobID(id))
			return model.JobID(id) > g.lastJob || j != nil && j.open()
		})}
	}
	return answer
}

// findRequest gives only the id of a job that the grid has forgotten.
func (g *Grid) findRequest(owner, requestID string) []*reprisev1.Job {
	id, known := g.requests[keyOf(owner, requestID)]
	if !known {
		return nil
	}
	if j := g.job(id); j != nil {
		return []*reprisev1.Job{g.describe(j)}
	}
	return []*reprisev1.Job{{Id: uint64(id), Owner: owner, RequestId: requestID}}
}

// listJobs serves watchers who have missed changes, and replay. The API's lists come from the catalog.
func (g *Grid) listJobs(v viewer, q *reprisev1.ListJobsRequest) []*reprisev1.Job {
	var page Page[*reprisev1.Job]
	g.jobs.Descend(model.JobID(newestBefore(q.GetBefore())), func(_ model.JobID, j *job) bool {
		wanted := v.sees(j) && (q.GetOwner() == "" || q.GetOwner() == j.info.Owner) && (j.open() || !q.GetLiveOnly())
		return !wanted || page.Add(g.describe(j), q.GetLimit())
	})
	return page.Items
}

func (g *Grid) describe(j *job) *reprisev1.Job {
	info := j.snapshot()
	if info.State == reprisev1.JobState_JOB_STATE_RUNNING {
		g.describeWait(j, info)
	}
	return info
}

func (g *Grid) listFaults(v viewer, q *reprisev1.ListFaultsRequest) (faults []*reprisev1.Fault) {
	visible := func(id uint64) bool {
		j := g.job(model.JobID(id))
		return v.name == "" || j != nil && v.sees(j)
	}
	if q.GetJob() != 0 && !visible(q.GetJob()) {
		return nil
	}
	g.faults.Descend(cmp.Or(q.GetFault(), newestBefore(q.GetBefore())), func(id uint64, f *fault) bool {
		if id < q.GetFault() {
			return false
		}
		if q.GetJob() != 0 && !f.scope[q.GetJob()] {
			return true
		}
		if v.name == "" {
			faults = append(faults, f.snapshot())
		} else if shown := RedactFault(f.snapshot(), visible); shown != nil {
			faults = append(faults, shown)
		}
		return len(faults) < ListLimit(q.GetLimit())
	})
	return faults
}

func (g *Grid) listUsage(v viewer) (list []*journalpb.Usage) {
	for _, project := range g.projects.Values() {
		if name := project.Quota.Project; v.name != "" && name != v.name && !slices.Contains(v.projects, name) {
			continue
		}
		usage := &journalpb.Usage{Quota: project.Quota}
		usage.Used, _ = g.usage(project)
		if period := project.Quota.Period; period > 0 {
			start := int64(g.now()) / period * period
			usage.PeriodEnd = start + min(period, math.MaxInt64-start)
		}
		list = append(list, usage)
	}
	return list
}
