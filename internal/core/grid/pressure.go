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
	slowed      []*journalpb.GridPressure_Owner
}

func (p *pressure) save() *journalpb.GridPressure {
	if p.passesUntil == 0 && len(p.slowed) == 0 {
		return nil
	}
	return &journalpb.GridPressure{Passes: slices.Clone(p.passes), PassesUntil: int64(p.passesUntil), Slowed: slices.Clone(p.slowed)}
}

func loadPressure(saved *journalpb.GridPressure) pressure {
	return pressure{saved.GetPasses(), model.Time(saved.GetPassesUntil()), saved.GetSlowed()}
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
	return g.lastJob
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
	g.pressOwners(o)
}

// pressOwners has the new jobs of those owners begin slowly.
func (g *Grid) pressOwners(o *journalpb.Overload) {
	p := &g.pressure
	p.slowed = slices.DeleteFunc(p.slowed, func(owner *journalpb.GridPressure_Owner) bool { return model.Time(owner.Until) <= g.now() })
	for _, name := range o.GetOwners() {
		at, found := p.findSlowed(name)
		if !found {
			p.slowed = slices.Insert(p.slowed, at, nil)
			g.slowRecentJobs(name)
		}
		p.slowed[at] = &journalpb.GridPressure_Owner{Name: name, Until: int64(g.now() + pressureLife), Millicores: o.NewcomerMillicores}
	}
}

func (g *Grid) slowRecentJobs(owner string) {
	for id := g.lastJob; id > 0 && id+recentJobs > g.lastJob; id-- {
		if j := g.job(id); j != nil && j.info.Owner == owner && j.live() && !j.stopped && g.now()-model.Time(j.info.SubmittedAt.AsTime().UnixNano()) < recentSpan {
			g.slow(0, newcomerMillicores, j.parts...)
		}
	}
}

func (p *pressure) findSlowed(name string) (at int, found bool) {
	return slices.BinarySearchFunc(p.slowed, name, func(owner *journalpb.GridPressure_Owner, name string) int { return strings.Compare(owner.Name, name) })
}

// easeIn has a job begin slowly if its owner is short of cores. All the fuel that it earned before a
// worker's ceiling reached it would have to be run, however long that took.
func (g *Grid) easeIn(j *job) {
	if at, found := g.pressure.findSlowed(j.info.Owner); found && g.now() < model.Time(g.pressure.slowed[at].Until) {
		g.slow(0, min(cmp.Or(g.pressure.slowed[at].Millicores, newcomerMillicores), newcomerMillicores), j.parts...)
	}
}

func (g *Grid) slow(worker model.NodeID, millicores uint32, parts ...*part) {
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Slow{Slow: &journalpb.Slow{Worker: uint32(worker), Millicores: millicores}}}, parts...)
}
