package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// maxFollowers is how many jobs may wait for one array, also through others, since the fault of each member reaches them all. It is part of the semantics.
const maxFollowers = 64

func pending(given *journalpb.Given) bool { return given.Sources == "" }

func bytesOf(given *journalpb.Given) int64 { return int64(len(given.Results) + len(given.Sources)) }

// awaited returns the jobs that a plan still waits for, each once.
func (p *plan) awaited() (ids []model.JobID) {
	for i, given := range p.Plan.Given {
		if pending(given) {
			ids = append(ids, model.JobID(p.spec().After[i]))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (p *plan) waits() bool { return p.Plan.AwaitsFiles || slices.ContainsFunc(p.Plan.Given, pending) }

// resolveAfter takes the results of the jobs that have ended since a gateway looked. The gateway has sent those of the earlier ones.
func (g *Grid) resolveAfter(p *plan) *refusal {
	for i, id := range p.spec().After {
		switch earlier := g.job(model.JobID(id)); {
		case !pending(p.Plan.Given[i]):
		case earlier == nil || earlier == p.job || !g.mayTake(p, earlier):
			return unreadable(id)
		case !earlier.open():
			p.Plan.Given[i] = study.GivenBy(earlier.info)
		}
		if p.GivenBytes += bytesOf(p.Plan.Given[i]); !pending(p.Plan.Given[i]) {
			p.job.info.ReleasedBy = id
		}
	}
	if at := p.firstFailed(); at >= 0 {
		p.job.info.ReleasedBy = p.spec().After[at]
	}
	return nil
}

func unreadable(id uint64) *refusal {
	return refuse(reprisev1.Reason_REASON_DEPENDENCY, "the result of job %d cannot be read; if that job is still shared with you, submit this one again", id)
}

// mayTake reports whether a plan's owner may read a job now.
func (g *Grid) mayTake(p *plan, from *job) bool {
	author := p.job.info.SubmittedBy
	return author.GetOperator() && author.ActingFor == "" || Visible(from.info, p.job.info.Owner, g.projectsFor(p.job)...)
}

// arraysBefore returns the arrays that a plan waits for, also through others. Each plan keeps its list, or every submission would walk all that it waits for.
func (ps *plans) arraysBefore(p *plan) []*plan {
	if p.traced {
		return p.arrays
	}
	seen := map[*plan]bool{}
	add := func(array *plan) {
		if !seen[array] {
			p.arrays, seen[array] = append(p.arrays, array), true
		}
	}
	for _, id := range p.awaited() {
		if earlier, open := ps.all.Get(id); open {
			if earlier.spec().Array != nil {
				add(earlier)
			}
			for _, array := range ps.arraysBefore(earlier) {
				add(array)
			}
		}
	}
	p.traced = true
	return p.arrays
}

// untrace forgets the lists that a plan has gone into. An empty one can only stay empty.
func (ps *plans) untrace(p *plan) {
	for _, later := range ps.dependents[p.job.id] {
		if len(later.arrays) > 0 {
			later.arrays, later.traced = nil, false
			ps.untrace(later)
		}
	}
}

// follow counts a new plan against each array that it waits for.
func (g *Grid) follow(p *plan) *refusal {
	arrays := g.plans.arraysBefore(p)
	if at := slices.IndexFunc(arrays, func(array *plan) bool { return g.followers(array) >= maxFollowers }); at >= 0 {
		return refuse(reprisev1.Reason_REASON_LIMIT, "%d jobs wait for one array already, which is the limit; submit this one once that has ended", maxFollowers)
	}
	for _, array := range arrays {
		array.Followers++
	}
	return nil
}

// followers counts the plans that wait for an array, also through others. Below the limit, it may include some that have ended.
func (g *Grid) followers(array *plan) int {
	if !g.Rules().CountsLiveFollowers() || array.Followers < maxFollowers {
		return int(array.Followers)
	}
	found, seen := []*plan{array}, map[*plan]bool{}
	for i := 0; i < len(found); i++ {
		for _, p := range g.plans.dependents[found[i].job.id] {
			if !seen[p] {
				found, seen[p] = append(found, p), true
			}
		}
	}
	return len(seen)
}

// firstFailed returns the place of a job whose failure keeps a plan from starting, or -1.
func (p *plan) firstFailed() int {
	return slices.IndexFunc(p.Plan.Given, func(given *journalpb.Given) bool { return given.Failed && !p.spec().AfterAny })
}

// hopeless says why a plan can never start, if so.
func (p *plan) hopeless() *refusal {
	if at := p.firstFailed(); at >= 0 {
		return refuse(reprisev1.Reason_REASON_DEPENDENCY, "it waited for job %d, which did not succeed", p.spec().After[at])
	}
	if p.GivenBytes > study.MaxResultBytes || slices.ContainsFunc(p.Plan.Given, func(given *journalpb.Given) bool { return !pending(given) && given.Results == "" }) {
		return refuse(reprisev1.Reason_REASON_DEPENDENCY, "the results that it waited for are over %d MiB together, or over its owner's share of the grid's memory; "+
			"return less, and save the rest as files", study.MaxResultBytes>>20)
	}
	return nil
}

// passOn tells the plans that wait for a job of its end.
func (g *Grid) passOn(j *job) {
	if dependents := g.plans.dependents[j.id]; dependents != nil {
		delete(g.plans.dependents, j.id)
		given := study.GivenBy(j.info)
		for _, p := range dependents {
			if p.job.plan != nil { // Otherwise it has just been refused with an earlier one.
				g.give(p, j, given)
			}
		}
	}
	g.plans.stopListening(j)
	if p, open := g.plans.all.Get(model.JobID(j.info.Parent)); open {
		g.endMember(p, j)
	} else if j.info.Parent != 0 {
		g.endLateMember(j)
	}
}

func (g *Grid) give(p *plan, from *job, given *journalpb.Given) {
	g.preserveJob(p.job)
	g.touchJob(p.job)
	if p.job.info.ReleasedBy = uint64(from.id); !g.mayTake(p, from) {
		g.endPlan(p, reprisev1.JobState_JOB_STATE_REFUSED, unreadable(uint64(from.id)))
		return
	}
	for i, id := range p.spec().After {
		if model.JobID(id) != from.id || !pending(p.Plan.Given[i]) {
			continue
		}
		if p.Plan.Given[i] = given; !g.grow(p, &p.GivenBytes, bytesOf(given)) {
			p.Plan.Given[i] = &journalpb.Given{Sources: given.Sources, Failed: given.Failed}
		}
	}
	g.review(p)
}

// grow charges for more of a plan's results, and reports whether there is room for them.
func (g *Grid) grow(p *plan, held *int64, bytes int64) bool {
	if *held+bytes > study.MaxResultBytes || !g.findRoom(p.job.id, p.job.account, planCopies*bytes) {
		return false
	}
	*held += bytes
	p.job.account.add(planCopies * bytes)
	g.drawFreed(p.job)
	return true
}

// reachPlans makes heirs of the plans that depend on a job which has entered a fault's scope. It cannot wait for that job's end, which the fault may put off.
func (g *Grid) reachPlans(fault uint64, j *job) {
	if j.info.EndEpoch != 0 && g.Rules().PassesOnLateFaults() {
		g.reachTakers(fault, j)
		return
	} else if g.plans.all.Len() == 0 {
		return
	}
	for _, p := range g.plans.dependents[j.id] {
		g.bequeath(p.job, fault)
	}
	if p, open := g.plans.all.Get(model.JobID(j.info.Parent)); open {
		g.bequeath(p.job, fault)
	}
}

// bequeath makes a job the heir of some faults. It leaves the list of one that the grid has forgotten to the catalog.
func (g *Grid) bequeath(j *job, faults ...uint64) {
	for _, id := range faults {
		if !g.widenScope(id, j, nil, true) && !slices.Contains(j.info.Faults, id) {
			g.nameFault(id, j)
			change := &reprisev1.ScopeChange{Fault: id, Job: j.info.Id, Heir: true}
			g.record(&reprisev1.Record{Kind: &reprisev1.Record_Scope{Scope: change}})
			g.out.lateHeirs = append(g.out.lateHeirs, change)
		}
	}
}
