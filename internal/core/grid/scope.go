package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// fault is a fault with its scope. All of it is overlay.
type fault struct {
	// info's lists only grow, so snapshots can share them.
	info    *reprisev1.Fault
	changed bool
	// keepUntil is when the scope was last able to grow. It is forgotten a retention later.
	keepUntil model.Time
	// started is for the notices of an agent's restart. It is set only while those are made.
	started *journalpb.Started

	// These index info's lists.
	scope          map[uint64]bool
	exposedJobs    map[uint64]bool
	exposedDevices map[string]bool
	exposedShares  map[string]bool
}

func setOf[T comparable](values ...T) map[T]bool {
	set := make(map[T]bool, len(values))
	for _, v := range values {
		set[v] = true
	}
	return set
}

func (g *Grid) addFault(info *reprisev1.Fault, keepUntil model.Time) *fault {
	f := &fault{
		info: info, keepUntil: keepUntil, scope: setOf(slices.Concat(info.Joined, info.Heirs)...),
		exposedJobs: setOf(info.ExposedJobs...), exposedDevices: setOf(info.ExposedDevices...), exposedShares: setOf(info.ExposedShares...),
	}
	for _, a := range info.Affected {
		f.scope[a.Job] = true
	}
	g.faults.Set(info.Id, f)
	return f
}

func (g *Grid) newFault(id uint64, reason reprisev1.Reason, detail string) *fault {
	f := g.addFault(&reprisev1.Fault{
		Id: id, Epoch: uint64(g.Epoch()), At: timestamp(g.now()), Reason: reason, Detail: shorten(detail, maxDetail),
	}, g.now())
	g.touchFault(f)
	countReason(&g.meters.Faults, reason)
	return f
}

func (g *Grid) touchFault(f *fault) {
	if !f.changed {
		f.changed = true
		g.out.faults = append(g.out.faults, f)
	}
}

func (f *fault) record() *reprisev1.Record {
	return &reprisev1.Record{Kind: &reprisev1.Record_Fault{Fault: f.snapshot()}}
}

// snapshot returns the fault as it is now, in time that does not follow its size.
func (f *fault) snapshot() *reprisev1.Fault {
	i := f.info
	return &reprisev1.Fault{
		Id: i.Id, Epoch: i.Epoch, At: i.At, Reason: i.Reason, Detail: i.Detail, Revoked: i.Revoked, FreedRoom: i.FreedRoom,
		ExpectedEnd: i.ExpectedEnd, EndedAt: i.EndedAt,
		Devices: slices.Clip(i.Devices), Affected: slices.Clip(i.Affected), Joined: slices.Clip(i.Joined), Heirs: slices.Clip(i.Heirs),
		ExposedDevices: slices.Clip(i.ExposedDevices), ExposedJobs: slices.Clip(i.ExposedJobs), ExposedShares: slices.Clip(i.ExposedShares),
	}
}

func (g *Grid) enterScope(f *fault, j *job) {
	f.scope[uint64(j.id)] = true
	g.touchFault(f)
	g.nameFault(f.info.Id, j)
	g.expose(f, j)
}

// expose adds a job's project, the devices that it holds or is queued for, and the jobs that it is linked with to a fault's exposure.
func (g *Grid) expose(f *fault, j *job) {
	for _, p := range j.parts {
		if g.Rules().FollowsOutages() {
			for _, h := range p.devices {
				g.exposeDevice(f, h.device)
			}
			continue
		}
		for _, r := range p.held.All() {
			g.exposeDevice(f, r.device)
		}
	}
	g.exposeQueue(f, j)
	for _, linked := range [...][]model.JobID{j.links, j.callers.Keys()} {
		for _, id := range linked {
			if id := uint64(id); !f.exposedJobs[id] {
				f.exposedJobs[id] = true
				f.info.ExposedJobs = append(f.info.ExposedJobs, id)
			}
		}
	}
}

// nameFault adds a fault to those that a job lists, and passes it on to the plans that depend on the job.
func (g *Grid) nameFault(id uint64, j *job) {
	if j.info.Parent != 0 && g.Rules().CoversMembers() && slices.Contains(j.info.Faults, id) {
		return // It has that one from its array.
	}
	g.preserveJob(j)
	j.info.Faults = append(j.info.Faults[max(len(j.info.Faults)+1-maxJobFaults, 0):], id)
	g.touchJob(j)
	g.reachPlans(id, j)
}

func (g *Grid) exposeQueue(f *fault, j *job) {
	if j.live() && g.Rules().QueuesFairly() && !f.exposedShares[j.project] {
		f.exposedShares[j.project] = true
		f.info.ExposedShares = append(f.info.ExposedShares, j.project)
	}
	var last *line
	for _, p := range j.parts {
		p.waiters.Scan(func(_ uint64, w *waiter) bool {
			if w.line != last {
				last = w.line
				for d := range last.devices {
					g.exposeDevice(f, d)
				}
			}
			return true
		})
	}
}

func (g *Grid) exposeDevice(f *fault, d *device) {
	if d.exposedTo == f {
		return
	}
	if d.exposedTo = f; !f.exposedDevices[d.name] {
		f.exposedDevices[d.name] = true
		f.info.ExposedDevices = append(f.info.ExposedDevices, d.name)
		g.touchFault(f)
	}
}

// widenScope logs that a job has met an earlier fault, on a device or, with
// none, as a replacement. It must come before the fault has any effect on the
// job. It reports whether the fault is known.
func (g *Grid) widenScope(id uint64, j *job, d *device, heir bool) bool {
	f, known := g.faults.Get(id)
	if !known {
		return false
	}
	var met string
	if d != nil {
		met = d.name
		g.exposeDevice(f, d)
	}
	if f.scope[uint64(j.id)] {
		return true
	}
	if heir {
		f.info.Heirs = append(f.info.Heirs, j.info.Id)
	} else {
		f.info.Joined = append(f.info.Joined, j.info.Id)
	}
	g.enterScope(f, j)
	g.record(&reprisev1.Record{Kind: &reprisev1.Record_Scope{Scope: &reprisev1.ScopeChange{Fault: id, Job: j.info.Id, Heir: heir, Device: met}}})
	return true
}

// joinFaults puts a job in the scope of each fault that keeps a device down.
func (g *Grid) joinFaults(j *job, d *device) {
	for _, id := range d.down {
		g.widenScope(id, j, d, false)
	}
}

// inherit makes a new job an heir of the faults that terminated the job that it replaces.
func (g *Grid) inherit(j *job) (heir bool) {
	replaced := g.job(model.JobID(j.info.Spec.Replaces))
	if replaced == nil || replaced.info.Owner != j.info.Owner {
		return false
	}
	for _, id := range replaced.terminatedBy {
		heir = g.widenScope(id, j, nil, true) || heir
	}
	return heir
}

// exposeHeir follows the start of a job that inherited faults while it waited, and so had no parts or links.
func (g *Grid) exposeHeir(j *job) {
	for _, id := range j.info.Faults {
		if f, known := g.faults.Get(id); known {
			g.touchFault(f)
			g.expose(f, j)
		}
	}
}

func (g *Grid) keepFault(id uint64, until model.Time) {
	if f, known := g.faults.Get(id); known {
		f.keepUntil = max(f.keepUntil, until)
	}
}

// faultRetention returns how long a fault is kept after its scope could last grow. No decision depends on that.
func (g *Grid) faultRetention() model.Time {
	if g.faults.Len() > manyFaults && g.Rules().CountsBytes() {
		return minRetention
	}
	return retention
}

func (g *Grid) forgetFaults() {
	kept := g.faultRetention()
	g.keepLosses()
	for _, d := range g.devices.Values() {
		for _, id := range d.down {
			g.keepFault(id, g.now())
		}
		for _, o := range d.outages {
			g.keepFault(o.fault, g.now())
		}
	}
	for _, project := range g.projects.Values() {
		if project.Refunded > 0 {
			g.turnPeriod(project)
		}
		pools, _ := refundIndex(project, 1)
		for _, refund := range project.Refunds[pools:] {
			for _, id := range refund.Faults {
				g.keepFault(id, g.now())
			}
		}
	}
	for _, f := range g.faults.Values() {
		if f.keepUntil+kept <= g.now() && !g.canLeaveHeirs(f) {
			g.faults.Delete(f.info.Id)
		}
	}
}
