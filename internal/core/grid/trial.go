package grid

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// PlannedStart names a job that a plan has started.
type PlannedStart struct{ plan, job model.JobID }

// PlannedStarts returns those of an outcome's epoch.
func PlannedStarts(epoch model.Epoch, jobs []*reprisev1.Job) (starts []PlannedStart) {
	for _, j := range jobs {
		if j.StartEpoch == uint64(epoch) && !j.Unstarted && (j.Parent != 0 || len(j.Spec.GetAfter()) > 0) {
			starts = append(starts, PlannedStart{model.JobID(cmp.Or(j.Parent, j.Id)), model.JobID(j.Id)})
		}
	}
	slices.SortFunc(starts, func(a, b PlannedStart) int { return cmp.Compare(a.job, b.job) })
	return starts
}

// Prescribe makes plans start the jobs that they did in another run, epoch by epoch, whatever they wait for. This serves trials, and is not saved.
func (g *Grid) Prescribe(starts map[model.Epoch][]PlannedStart) { g.plans.prescribed = starts }

func (g *Grid) startPrescribed() {
	for _, start := range g.plans.prescribed[g.Epoch()] {
		p, open := g.plans.all.Get(start.plan)
		if !open {
			continue
		}
		if id := uint64(start.job); p.spec().Array != nil && int(p.NextItem) == len(p.items) {
			p.Again = slices.Insert(slices.DeleteFunc(p.Again, func(other uint64) bool { return other == id }), 0, id)
		}
		g.startFrom(p, start.job, g.submissionOf(p, start.job))
	}
}
