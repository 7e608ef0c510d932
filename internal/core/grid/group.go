package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// reachGroups has hits terminate the jobs in the groups of those whose policy is abort_owner. Rules that sweep
// a group only once leave to sweepGroups the members that are not among the hits. Earlier ones add them here.
func (g *Grid) reachGroups(hits []*hit) []*hit {
	for _, h := range hits {
		h.job.hit = h
	}
	reached := map[groupKey]bool{}
	for _, origin := range hits {
		if origin.job.policy != reprisev1.OnFault_ON_FAULT_ABORT_OWNER {
			continue
		}
		key := origin.job.groupKey()
		if origin.aborts = true; reached[key] {
			continue
		}
		if reached[key] = true; g.groups[key] == nil || g.Rules().SweepsGroupsOnce() {
			continue
		}
		for _, member := range g.groups[key].Values() {
			if member.hit == nil {
				hits = append(hits, &hit{job: member, action: reprisev1.Action_ACTION_TERMINATE, through: origin.job.id})
			}
		}
	}
	for i := 0; i < len(hits) && len(reached) > 0; i++ {
		if j := hits[i].job; j.info.Spec.Serves == "" && reached[j.groupKey()] {
			hits[i].action = reprisev1.Action_ACTION_TERMINATE
		}
	}
	return hits
}

// sweepGroups terminates what is left of the groups that a fault's hits have reached. Which members are left
// depends on earlier faults, but only for jobs in their scopes, and no other job's record names them.
func (g *Grid) sweepGroups(f *fault, hits []*hit) {
	if !g.Rules().SweepsGroupsOnce() {
		return
	}
	var members []*hit
	for _, origin := range hits {
		shed := !origin.own && len(origin.lost) == 0
		if shed || origin.job.policy != reprisev1.OnFault_ON_FAULT_ABORT_OWNER || g.groups[origin.job.groupKey()] == nil {
			continue
		}
		for _, member := range g.groups[origin.job.groupKey()].Values() {
			if len(member.terminatedBy) == 0 {
				members = append(members, &hit{job: member, action: reprisev1.Action_ACTION_TERMINATE, through: origin.job.id, aborts: true})
			}
		}
		delete(g.groups, origin.job.groupKey()) // All are terminated now, so no later fault need visit them.
	}
	if len(members) > 0 {
		g.strikeMore(f, members)
	}
}

// abortFor returns the request that a job's parts are to hand back, or nil. Plans are blind state, so no fault ends one but through a request.
// The notice may not show whether the owner has any, since another fault can decide that.
func (g *Grid) abortFor(f *fault, h *hit) *journalpb.Abort {
	if !h.aborts || !g.Rules().AbortsPlans() {
		return nil
	}
	return &journalpb.Abort{Fault: f.info.Id, LastJob: uint64(g.lastJob)}
}

// abortPlans ends the arrays and waiting jobs that a job's group had at a fault, and terminates the jobs that they have started since.
// It spares schedules: each of their times takes an id, so the fault would renumber outsiders.
func (g *Grid) abortPlans(origin *job, fault uint64, last model.JobID) {
	var hits []*hit
	reach := func(j *job) {
		hits = append(hits, &hit{job: j, action: reprisev1.Action_ACTION_TERMINATE, through: origin.id})
	}
	for id, p := range g.plans.all.Scan {
		if id <= last && !p.Closed && p.job.groupKey() == origin.groupKey() && p.spec().Schedule == nil && p.spec().Serves == "" {
			p.Closed = true
			reach(p.job)
		}
	}
	closed := hits
	if group := g.groups[origin.groupKey()]; group != nil {
		for id, member := range group.Scan {
			if id <= last && len(member.terminatedBy) == 0 {
				reach(member)
			}
		}
	}
	if f, known := g.faults.Get(fault); known && len(hits) > 0 {
		g.strikeMore(f, hits)
	}
	for _, h := range slices.Backward(closed) { // Dependents come first, so that each gives this reason.
		g.review(h.job.plan)
	}
}
