package sim

import (
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// One seed in deadLaneEvery has no fault but a dead data lane, if it has another.
	deadLaneEvery = 23
	// The lane dies at laneDiesAt. From laneMissedAt it must get no new jobs, and by laneReturnsAt the others must have saved all that was sent until then,
	// but for what they are told to ration.
	laneDiesAt, laneMissedAt, laneReturnsAt = 3 * time.Second, 6 * time.Second, 8 * time.Second
)

const idler = "def main(args):\n    recv(kind = 'finish')\n"

func (w *world) losesALane() bool {
	return w.seed%deadLaneEvery == deadLaneEvery-3 && len(w.topology.Lanes) > 2 && !w.reshapes() && !w.grows() && w.workerMemory() == 0 && w.rules.SteersEveryPart()
}

// loseALane keeps the replicas of a data lane from hearing each other.
func (w *world) loseALane() {
	lanes := len(w.topology.Lanes) - 1
	dead := model.LaneID(1 + w.rand.IntN(lanes))
	w.faultsEnd, w.result.Coverage.Faults = laneReturnsAt, 1
	w.log.Info("fault", "at", laneDiesAt, "kind", "dead lane", "lane", dead, "for", laneReturnsAt-laneDiesAt)
	w.tamper = append(w.tamper, func(from, to actor.Addr, _ any) bool {
		within := from.Port == actor.LanePort(dead) && to.Port == from.Port && from.Node != to.Node
		return !within || w.net.Now() < laneDiesAt || w.net.Now() >= laneReturnsAt
	})
	w.net.After(laneMissedAt, func() {
		earlier, messages := len(w.client.jobs), w.client.messages
		for i := range 2 * lanes {
			spec := &reprisev1.JobSpec{Parts: uint32(1 + i%(lanes-1))}
			w.client.submitProgram(compileUnder(w.rules, "idler.star", []byte(idler)), spec)
		}
		jobs := w.client.jobs[earlier:]
		w.client.spared = append(w.client.spared, jobs...)
		w.net.After(laneReturnsAt-laneMissedAt, func() { w.checkAroundLane(dead, jobs, messages) })
	})
}

func (w *world) checkAroundLane(dead model.LaneID, jobs []*clientJob, messages []*sentInput) {
	for _, j := range jobs {
		for part := range int(j.submit.Spec.Parts) {
			if j.job == nil || model.CellOf(model.JobID(j.job.Id), part, int(j.job.Lanes)).Lane() == dead {
				w.violated(Progress, "part %d of %s waits for lane %d, which was dead when it was submitted", part, j.id, dead)
			}
		}
	}
	for _, m := range messages {
		if m.Cell.Lane() != dead && !m.acknowledged && !w.heldByRation(m) {
			w.violated(Progress, "a message to %s is not saved while another lane is dead", m.Cell)
		}
	}
}
