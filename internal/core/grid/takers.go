package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// News of lost device time or of an outvoted copy can come after a job's end, when others have taken its result.
// They become heirs all the same. Each of them ends after that job, so the grid keeps it at least as long.

// takers has, in order of id, the jobs that name each job as a source. Members are left out, since their array stands for them.
type takers map[model.JobID][]model.JobID

func (j *job) sources() []uint64 {
	if j.info.Parent != 0 {
		return nil
	} else if retried := j.info.Spec.Array.GetRetryOf(); retried != 0 {
		return append(slices.Clip(j.info.Spec.After), retried)
	}
	return j.info.Spec.After
}

func (t takers) add(j *job) {
	for _, id := range j.sources() {
		t[model.JobID(id)] = append(t[model.JobID(id)], j.id)
	}
}

func (t takers) remove(j *job) {
	for _, source := range j.sources() {
		id := model.JobID(source)
		if at, listed := slices.BinarySearch(t[id], j.id); listed && at == 0 { // The usual case, which must not move the rest.
			t[id] = t[id][1:]
		} else if listed {
			t[id] = slices.Delete(t[id], at, at+1)
		}
		if len(t[id]) == 0 {
			delete(t, id)
		}
	}
}

// reachTakers makes heirs of the jobs that have taken an ended job's result.
func (g *Grid) reachTakers(fault uint64, j *job) {
	if parent := g.job(model.JobID(j.info.Parent)); parent != nil {
		g.bequeath(parent, fault)
	}
	for _, id := range g.takers[j.id] {
		taker := g.job(id)
		if ended := taker.info.EndEpoch; ended != 0 && ended < j.info.EndEpoch { // It was cancelled or refused while it waited.
			continue
		}
		if g.bequeath(taker, fault); taker.info.Spec.Array != nil {
			g.reachMembers(fault, taker)
		}
	}
}

// reachMembers passes a fault to the members that an array has started, and to those that it will.
func (g *Grid) reachMembers(fault uint64, array *job) {
	if p := array.plan; p != nil && array.info.Members != nil && !slices.Contains(p.Faults, fault) {
		p.Faults = append(slices.Clip(p.Faults[max(len(p.Faults)+1-maxJobFaults, 0):]), fault)
	}
	g.jobs.Ascend(array.id+1, func(_ model.JobID, member *job) bool {
		if member.info.Parent == array.info.Id {
			g.bequeath(member, fault)
		}
		return member.info.Parent == array.info.Id
	})
}
