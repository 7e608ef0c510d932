package grid

import "github.com/reprise-grid/reprise/api/reprisev1"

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
		if reached[key] {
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
				members = append(members, &hit{job: member, action: reprisev1.Action_ACTION_TERMINATE, through: origin.job.id})
			}
		}
		delete(g.groups, origin.job.groupKey()) // All are terminated now, so no later fault need visit them.
	}
	if len(members) > 0 {
		g.strikeMore(f, members)
	}
}
