package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Workers that have fallen behind cannot say that an owner's jobs crowd them. The hash chain shows it, so it clocks the starts of plans.

// maxUnverified is how many live jobs an owner's plans may have started in epochs that have no hash yet. It is part of the semantics.
const maxUnverified = 32

func (j *job) planned() bool { return j.info.Parent != 0 || len(j.info.Spec.After) > 0 }

func (g *Grid) outrunsWorkers(owner string) bool {
	started := g.plans.started[owner]
	return len(started) >= maxUnverified && model.Epoch(started[len(started)-maxUnverified]) > g.seal.Chained
}

// countStart notes that a job has got its parts, or has lost them.
func (g *Grid) countStart(j *job, live bool) {
	if !j.planned() {
		return
	} else if g.plans.started == nil {
		g.plans.started = map[string][]uint64{}
	}
	owner, started := j.info.Owner, g.plans.started[j.info.Owner]
	switch at, _ := slices.BinarySearch(started, j.info.StartEpoch); {
	case live:
		g.plans.started[owner] = slices.Insert(started, at, j.info.StartEpoch)
	case len(started) == 1:
		delete(g.plans.started, owner)
	default:
		g.plans.started[owner] = slices.Delete(started, at, at+1)
	}
}
