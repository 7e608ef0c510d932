package grid

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// These are part of the semantics.
const (
	// pressureLife is how long word of load holds, unless it is renewed.
	pressureLife = model.Time(3 * time.Second)
	// A lane that is to give up silentPasses turns has fallen silent.
	silentPasses = 1 << 31
	// A job that begins slowly does so at newcomerMillicores.
	newcomerMillicores = 200
	// Word of an owner also reaches those of the last recentJobs that began within recentSpan.
	recentJobs = 256
	recentSpan = model.Time(250 * time.Millisecond)
)

// pressure is what the grid has lately been told of the cluster's load. The grid works out none
// of it: what depended on who is alive would let a fault change outsiders.
type pressure struct {
	passes      []uint32
	passesUntil model.Time
	// The new jobs of slowed owners begin slowly, backlogged ones get no new windows, and the plans of full ones start nothing.
	slowed, backlogged, full pressedOwners
}

// pressedOwners are in order of name.
type pressedOwners []*journalpb.GridPressure_Owner

func (p pressedOwners) find(name string) (at int, found bool) {
	return slices.BinarySearchFunc(p, name, func(owner *journalpb.GridPressure_Owner, name string) int { return strings.Compare(owner.Name, name) })
}

// inForce returns nil if there is no word of an owner, or that has lapsed.
func (p pressedOwners) inForce(name string, now model.Time) *journalpb.GridPressure_Owner {
	if at, found := p.find(name); found && now < model.Time(p[at].Until) {
		return p[at]
	}
	return nil
}

// renew returns those of the names that are new.
func (p *pressedOwners) renew(names []string, now model.Time, millicores uint32) (added []string) {
	*p = slices.DeleteFunc(*p, func(owner *journalpb.GridPressure_Owner) bool { return model.Time(owner.Until) <= now })
	for _, name := range names {
		at, found := p.find(name)
		if !found {
			*p, added = slices.Insert(*p, at, nil), append(added, name)
		}
		(*p)[at] = &journalpb.GridPressure_Owner{Name: name, Until: int64(now + pressureLife), Millicores: millicores}
	}
	return added
}

func (p *pressure) save() *journalpb.GridPressure {
	if p.passesUntil == 0 && len(p.slowed)+len(p.backlogged)+len(p.full) == 0 {
		return nil
	}
	return &journalpb.GridPressure{
		Passes: slices.Clone(p.passes), PassesUntil: int64(p.passesUntil), Slowed: slices.Clone(p.slowed), Backlogged: slices.Clone(p.backlogged),
		Full: slices.Clone(p.full),
	}
}

func loadPressure(saved *journalpb.GridPressure) pressure {
	return pressure{saved.GetPasses(), model.Time(saved.GetPassesUntil()), saved.GetSlowed(), saved.GetBacklogged(), saved.GetFull()}
}

func (g *Grid) steer(s *journalpb.Steer) reprisev1.Reason {
	if !g.Rules().SteersJobs() {
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	}
	g.pressure.passes, g.pressure.passesUntil = s.GetPasses(), g.now()+pressureLife
	return accepted
}

// nextJob numbers a job. The number decides its lanes, so a lane is passed over by skipping one.
func (g *Grid) nextJob(parts int) model.JobID {
	p, lanes := &g.pressure, g.seal.Lanes
	g.lastJob++
	if g.now() >= p.passesUntil || parts >= lanes {
		return g.lastJob
	}
	for range lanes - 1 {
		at := int(model.CellOf(g.lastJob, 0, lanes).Lane()) - 1
		if at >= len(p.passes) || p.passes[at] == 0 {
			break
		}
		p.passes[at]--
		g.lastJob++
	}
	for skip := 0; skip < lanes && g.Rules().SteersEveryPart(); skip++ {
		if job := g.lastJob + model.JobID(skip); !p.meetsSilentLane(job, parts, lanes) {
			g.lastJob = job
			break
		}
	}
	return g.lastJob
}

func (p *pressure) meetsSilentLane(job model.JobID, parts, lanes int) bool {
	for part := range parts {
		if at := int(model.CellOf(job, part, lanes).Lane()) - 1; at < len(p.passes) && p.passes[at] >= silentPasses {
			return true
		}
	}
	return false
}

// overload passes a worker's ceilings on to the parts that it names.
func (g *Grid) overload(worker model.NodeID, o *journalpb.Overload) {
	if !g.Rules().PacesCells() {
		return
	}
	for _, ceiling := range o.Ceilings {
		if p := g.parts[model.CellID(ceiling.Cell)]; p != nil && !p.job.stopped {
			g.slow(worker, ceiling.Millicores, p)
		}
	}
	g.brake(o.Braked, true)
	g.brake(o.Released, false)
	for _, owner := range g.pressure.slowed.renew(o.Owners, g.now(), o.NewcomerMillicores) {
		g.slowRecentJobs(owner)
	}
	g.withholdWindows(o.Backlogged)
	g.pressure.full.renew(o.Full, g.now(), 0)
}

func (g *Grid) brake(cells []uint64, on bool) {
	for _, id := range cells {
		if p := g.parts[model.CellID(id)]; p != nil && !p.job.stopped && g.Rules().BrakesSenders() {
			g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Brake{Brake: on}}, p)
		}
	}
}

func (g *Grid) slowRecentJobs(owner string) {
	g.jobs.Descend(g.lastJob, func(id model.JobID, j *job) bool {
		if id+recentJobs <= g.lastJob {
			return false
		}
		if j.info.Owner == owner && j.live() && !j.stopped && g.now()-model.Time(j.info.SubmittedAt.AsTime().UnixNano()) < recentSpan {
			g.slow(0, newcomerMillicores, j.parts...)
		}
		return true
	})
}

// easeIn has a job begin slowly if its owner is short of cores. All the fuel that it earned before a
// worker's ceiling reached it would have to be run, however long that took.
func (g *Grid) easeIn(j *job) {
	if owner := g.pressure.slowed.inForce(j.info.Owner, g.now()); owner != nil {
		g.slow(0, min(cmp.Or(owner.Millicores, newcomerMillicores), newcomerMillicores), j.parts...)
	}
}

func (g *Grid) slow(worker model.NodeID, millicores uint32, parts ...*part) {
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: uint32(worker), Millicores: millicores}}}, parts...)
}
