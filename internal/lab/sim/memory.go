package sim

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// shortOfMemory reports whether this run's workers have room for only a few jobs.
func (w *world) shortOfMemory() bool { return w.seed%11 == 10 }

// workerMemory returns 0 for no limit.
func (w *world) workerMemory() int64 {
	switch {
	case w.shortOfMemory():
		return 248 << 10 // of which 120 KiB go to the one program that all of them run
	case w.bursts() && !w.unbudgeted:
		return burstMemory
	}
	return 0
}

// spillCounter is a worker's disk.
type spillCounter struct {
	disk.FS
	world *world
}

func (c spillCounter) Create(name string) (disk.File, error) {
	if name == spill.Name {
		c.world.result.Coverage.Spilled++
	}
	return c.FS.Create(name)
}

// checkEndings demands that a fault terminates a job only for the job's own failure, its devices, or its group.
func (w *world) checkEndings(p *past) {
	failed := map[model.JobID]bool{}
	for _, b := range p.blocks {
		for _, r := range b.records {
			if e := r.GetEscalation(); e.GetAction() == reprisev1.Action_ACTION_TERMINATE && e.Fault == 0 {
				failed[b.Cell.Job()] = true
			}
		}
	}
	for _, f := range p.faults {
		for _, a := range f.Affected {
			if a.Action == reprisev1.Action_ACTION_TERMINATE && a.ThroughJob == 0 && a.Revoked == 0 && !failed[model.JobID(a.Job)] {
				w.violated(Containment, "fault %d terminated job %d for no failure of its own: %s", f.Id, a.Job, f.Detail)
			}
		}
	}
}
