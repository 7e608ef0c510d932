package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/ledger"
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
	answer := &journalpb.Answer{Epoch: uint64(g.Epoch()), LastJob: uint64(g.lastJob)}
	viewer := q.GetViewer()
	switch kind := q.GetKind().(type) {
	case *journalpb.Query_Job:
		if j := g.job(model.JobID(kind.Job)); j != nil && Visible(j.info, viewer) {
			answer.Jobs = append(answer.Jobs, g.describe(j))
		}
	case *journalpb.Query_RequestId:
		answer.Jobs = g.findRequest(viewer, kind.RequestId)
	case *journalpb.Query_Jobs:
		answer.Jobs = g.listJobs(viewer, kind.Jobs)
	case *journalpb.Query_Devices:
		answer.Devices = g.listDevices()
	case *journalpb.Query_Reservations:
		answer.Reservations = g.listReservations(viewer, kind.Reservations)
	case *journalpb.Query_Faults:
		answer.Faults = g.listFaults(viewer, kind.Faults)
	case *journalpb.Query_Tokens:
		if viewer == "" {
			answer.Tokens = g.tokens.Values()
		}
	case *journalpb.Query_AgentOf:
		if devices := g.devicesOf(kind.AgentOf); len(devices) > 0 {
			answer.Agent = uint32(devices[0].agent.node)
		}
	case *journalpb.Query_Usage:
		answer.Usage = g.listUsage(viewer)
	case *journalpb.Query_EndedAmong:
		answer.Ended = &journalpb.JobList{Jobs: slices.DeleteFunc(slices.Clone(kind.EndedAmong.GetJobs()), func(id uint64) bool {
			j := g.job(model.JobID(id))
			return model.JobID(id) > g.lastJob || j != nil && j.live()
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

func (g *Grid) listJobs(viewer string, q *reprisev1.ListJobsRequest) (jobs []*reprisev1.Job) {
	g.jobs.Descend(model.JobID(newestBefore(q.GetBefore())), func(_ model.JobID, j *job) bool {
		if Visible(j.info, viewer) && (q.GetOwner() == "" || q.GetOwner() == j.info.Owner) && (j.live() || !q.GetLiveOnly()) {
			jobs = append(jobs, g.describe(j))
		}
		return len(jobs) < ListLimit(q.GetLimit())
	})
	return jobs
}

func (g *Grid) describe(j *job) *reprisev1.Job {
	info := j.snapshot()
	if info.State == reprisev1.JobState_JOB_STATE_RUNNING {
		info.WaitingFor = g.waitingFor(j)
	}
	return info
}

// waitingFor says why a job that has asked for device time has none just now.
func (g *Grid) waitingFor(j *job) string {
	var next, stalled *reservation
	for _, r := range j.reservations() {
		if r.status == withheld {
			stalled = r
		} else if r.status == granted && (next == nil || r.Start < next.Start) {
			next = r
		}
	}
	switch {
	case next != nil && next.Start <= g.now():
		return ""
	case stalled != nil:
		return fmt.Sprintf("%s to come back from fault %d", stalled.device.name, stalled.fault)
	case next != nil:
		return g.describeQueue(next)
	case j.refusal == reprisev1.Reason_REASON_QUOTA:
		return fmt.Sprintf("quota: project %q has too little device time left", cmp.Or(j.info.Spec.Project, j.info.Owner))
	}
	return ""
}

func (g *Grid) describeQueue(r *reservation) string {
	text := fmt.Sprintf("its window on %s at %s", r.device.name, time.Unix(0, int64(r.Start)).UTC().Format(time.RFC3339Nano))
	ahead := 0
	r.device.held.Scan(func(_ model.Time, other *reservation) bool {
		if other != r {
			ahead++
		}
		return other != r
	})
	if ahead > 0 {
		text += fmt.Sprintf(", number %d in the queue", ahead+1)
	}
	wait := ledger.Span{Start: g.now(), End: r.Start}
	if slices.ContainsFunc(r.device.maintenance, func(m *journalpb.Maintenance) bool { return wait.Overlaps(spanOf(m)) }) {
		text += ", after maintenance"
	}
	return text
}

// reservations returns what a part holds, and then what it still waits for past its end.
func (p *part) reservations(all []*reservation) []*reservation {
	p.held.Scan(func(_ uint64, r *reservation) bool {
		all = append(all, r)
		return true
	})
	p.withheld.Scan(func(id uint64, r *reservation) bool {
		if _, held := p.held.Get(id); !held {
			all = append(all, r)
		}
		return true
	})
	return all
}

func (j *job) reservations() (all []*reservation) {
	for _, p := range j.parts {
		all = p.reservations(all)
	}
	return all
}

func (g *Grid) offeredDevices() []*device {
	return slices.DeleteFunc(g.devices.Values(), func(d *device) bool { return d.retired })
}

func (g *Grid) listDevices() (devices []*reprisev1.Device) {
	for _, d := range g.offeredDevices() {
		provider, _, _ := strings.Cut(d.name, "/")
		info := &reprisev1.Device{
			Name: d.name, Provider: provider, Domain: d.domain, Size: d.size,
			Down: len(d.down) > 0, Reservations: uint32(d.held.Len()),
		}
		if _, last, booked := d.held.Max(); booked {
			info.BookedUntil = timestamp(last.End)
		}
		devices = append(devices, info)
	}
	return devices
}

var statusNames = [...]string{voided: "revoked", granted: "granted", withheld: "waiting"}

// listReservations lists by device and then by start. Others' windows show as taken, but not by whom.
func (g *Grid) listReservations(viewer string, q *reprisev1.ListReservationsRequest) (list []*reprisev1.Reservation) {
	devices := g.offeredDevices()
	if q.GetDevice() != "" {
		devices = g.devicesOf(q.GetDevice())
	}
	ofJob := map[*device][]*reservation{}
	if j := g.job(model.JobID(q.GetJob())); j != nil && Visible(j.info, viewer) {
		for _, r := range j.reservations() {
			ofJob[r.device] = append(ofJob[r.device], r)
		}
	}
	for _, d := range devices {
		first, reservations := len(list), ofJob[d]
		if q.GetJob() == 0 {
			reservations = d.held.Values()
			list = g.appendMaintenance(list, d)
		}
		for _, r := range reservations {
			entry := &reprisev1.Reservation{
				Device: d.name, Start: timestamp(r.Start), End: timestamp(r.End), Borrowed: r.borrowed, State: statusNames[r.status],
			}
			if Visible(r.part.job.info, viewer) {
				entry.Job, entry.Part, entry.Id = r.part.job.info.Id, uint32(r.part.cell.Part()), r.id
			}
			list = append(list, entry)
		}
		slices.SortStableFunc(list[first:], func(a, b *reprisev1.Reservation) int { return a.Start.AsTime().Compare(b.Start.AsTime()) })
		if limit := ListLimit(q.GetLimit()); len(list) >= limit {
			return list[:limit]
		}
	}
	return list
}

func (g *Grid) appendMaintenance(list []*reprisev1.Reservation, d *device) []*reprisev1.Reservation {
	for _, m := range d.maintenance {
		if span := spanOf(m); span.End > g.now() {
			list = append(list, &reprisev1.Reservation{Device: d.name, Start: timestamp(span.Start), End: timestamp(span.End), State: "maintenance"})
		}
	}
	return list
}

func (g *Grid) listFaults(viewer string, q *reprisev1.ListFaultsRequest) (faults []*reprisev1.Fault) {
	visible := func(id uint64) bool {
		j := g.job(model.JobID(id))
		return viewer == "" || j != nil && Visible(j.info, viewer)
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
		if viewer == "" {
			faults = append(faults, f.snapshot())
		} else if shown := RedactFault(f.snapshot(), visible); shown != nil {
			faults = append(faults, shown)
		}
		return len(faults) < ListLimit(q.GetLimit())
	})
	return faults
}

func (g *Grid) listUsage(viewer string) (list []*journalpb.Usage) {
	for _, project := range g.projects.Values() {
		if viewer != "" && !g.mayCharge(viewer, project.Quota.Project) {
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
