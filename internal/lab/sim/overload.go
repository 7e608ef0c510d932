package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func (w *world) overloads() bool { return w.seed%7 == 6 }

// overloadWorkers has the workers of one seed in seven ask for random ceilings, rations and brakes. Computing takes
// no simulated time, so they would never do so by themselves.
func (w *world) overloadWorkers() {
	if !w.overloads() {
		return
	}
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		if _, ok := msg.(*meshpb.Hello); ok && !w.healed && len(w.client.jobs) > 0 && w.rand.IntN(4) == 0 {
			if j := pick(w.rand, w.client.jobs...); j.job.GetLanes() > 0 {
				millicores := pick[uint32](w.rand, 0, 1, 1, 100)
				for _, worker := range w.workers {
					if w.rand.IntN(4) > 0 {
						askCeiling(worker, to.Node, j.job, millicores)
						askRation(worker, to.Node, j.job, float64(millicores))
						j.overloadedAt = w.net.Now()
					}
				}
			}
		}
		if hello, ok := msg.(*meshpb.Hello); ok {
			hello.Floods = slices.Compact(slices.Sorted(slices.Values(append(w.latelyOverloaded(to), hello.Floods...))))
		}
		return true
	})
}

// latelyOverloaded returns the parts in a lane of the jobs that overloadWorkers has just picked.
func (w *world) latelyOverloaded(lane actor.Addr) (cells []uint64) {
	for _, j := range w.client.jobs {
		for part := 0; j.overloadedAt != 0 && w.net.Now()-j.overloadedAt < time.Second && part < int(max(1, j.job.Spec.GetParts())); part++ {
			if cell := model.CellOf(model.JobID(j.job.Id), part, int(j.job.Lanes)); actor.LanePort(cell.Lane()) == lane.Port {
				cells = append(cells, uint64(cell))
			}
		}
	}
	return cells
}

// heldByRation reports whether a message's lane is answering its tries with a ration that overloadWorkers has asked for.
func (w *world) heldByRation(m *sentInput) bool {
	// A worker's word holds for 2 s, and then the ration has to grow.
	const answeredWithin, askedWithin = 5 * actEvery, 4 * time.Second
	now := w.net.Now()
	return now-m.rationedAt <= answeredWithin && slices.ContainsFunc(w.client.jobs, func(j *clientJob) bool {
		return j.overloadedAt != 0 && now-j.overloadedAt <= askedWithin && m.Cell == model.CellOf(model.JobID(j.job.Id), 0, int(j.job.Lanes))
	})
}

// askCeiling has a worker ask a journal node to slow a job's first part.
func askCeiling(worker *simnet.Node, leader model.NodeID, job *reprisev1.Job, millicores uint32) {
	cell := model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
	worker.Post(actor.Addr{Node: leader, Port: actor.LanePort(cell.Lane())},
		&journalpb.Overload{Ceilings: []*journalpb.Overload_Ceiling{{Cell: uint64(cell), Millicores: millicores}}})
}

// askRation has a worker tell a journal node that a job's first part can take only so many messages a second, for lack of cores.
func askRation(worker *simnet.Node, leader model.NodeID, job *reprisev1.Job, perS float64) {
	cell := model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
	worker.Post(actor.Addr{Node: leader, Port: actor.LanePort(cell.Lane())},
		&meshpb.Backlogs{Cells: []*meshpb.Backlogs_Cell{{Cell: uint64(cell), PerS: perS, ShortOfCores: true, Behind: true, Owner: job.Owner}}})
}
