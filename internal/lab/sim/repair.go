package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// One seed in repairedEvery loses journal machines one after another, and has an operator only to tell a lane after a power cut that nodes outside it are gone.
	repairedEvery = 31
	// It has mostLosses spares.
	mostLosses   = 3
	replaceAfter = 1500 * time.Millisecond
	// repairedWithin is how long after a machine's death its lanes must be whole again.
	repairedWithin = 30 * time.Second
)

func (w *world) repairs() bool {
	return w.seed%repairedEvery == 23 && !w.calm && !w.reshapes() && !w.grows() && !w.cutsOneSide() && !w.zoned() && w.seed%lossEvery != lossEvery-1 && !w.hampersAWorker()
}

// repair plays such a run. The operator's surveys stand in for those of the control lane's leader.
type repair struct {
	*world
	tender reshape.Tender
	// idle stands for a bug that leaves dead replicas where they are.
	idle bool
	// repairing holds until the last loss is mended.
	repairing bool
	// status is that of the latest survey that the control lane answered, which began at surveyedAt.
	status     *reprisev1.GetClusterResponse
	surveyedAt time.Duration
	// backups are the journal nodes' disks from before all replacements. One may be put back.
	backups []*disk.Mem
}

func newRepair(w *world) *repair {
	return &repair{world: w, tender: reshape.Tender{ReplaceAfter: replaceAfter}, repairing: true}
}

func (r *repair) watchSilence() {
	var heard []model.NodeID
	for _, m := range r.journals {
		if m.Up() && !m.Paused() {
			heard = append(heard, m.ID())
		}
	}
	r.tender.Watch(r.latestTopology(), heard, surveyEvery)
}

func (r *repair) tend(status *reprisev1.GetClusterResponse) {
	if r.status, r.surveyedAt = status, r.net.Now()-surveyEvery; r.idle || !r.tender.HasWork(r.operator.inForce) {
		return
	}
	if next, reason := r.tender.Step(r.operator.inForce, status, r.journal.ledgers[model.ControlLane].Seal.Time); next != nil {
		r.log.Info("repair", "at", r.net.Now(), "reason", reason)
		r.operator.toReplicas(0, &meshpb.SetTopology{Topology: next})
	}
}

// loseMachines begins the run's faults.
func (r *repair) loseMachines() {
	r.net.After(r.between(time.Second, 2*time.Second), func() {
		for _, m := range r.journals {
			r.backups = append(r.backups, m.Disk().Clone())
		}
		r.loseNext(pick(r.rand, 2, mostLosses))
	})
}

// loseNext takes a machine, amid another fault. Four or six replicas must also start without it after a power cut.
func (r *repair) loseNext(left int) {
	victim := model.NodeID(pick(r.rand, pick(r.rand, r.latestTopology().Lanes...).Replicas...))
	r.log.Info("fault", "at", r.net.Now(), "kind", "silent until replaced", "node", victim)
	r.result.Coverage.Faults++
	r.dark = append(r.dark, victim)
	if r.net.Node(victim).Crash(); r.replicas%2 == 0 && r.rand.IntN(2) == 0 {
		r.cutPower()
	} else {
		other := pick(r.rand, (*world).pause, (*world).isolate, (*world).slowSender, (*world).slowDisk, (*world).badNetwork)
		r.net.After(r.between(0, replaceAfter), func() {
			_, end := other(r.world)
			length := r.between(time.Millisecond, 2*time.Second)
			r.net.After(length, end)
			r.faultsEnd = max(r.faultsEnd, r.net.Now()+length)
		})
	}
	r.awaitWhole(r.net.Now()+repairedWithin, func() {
		r.result.Coverage.Changes++
		if r.rand.IntN(2) == 0 {
			r.net.Node(r.dark[0]).Start()
			r.dark = r.dark[1:]
		}
		if r.rand.IntN(2) == 0 {
			r.cutPower()
		}
		r.awaitWhole(r.net.Now()+repairedWithin, func() {
			if r.repairing = left > 1; r.repairing {
				r.loseNext(left - 1)
			}
		})
	})
}

// cutPower restarts all that are not lost, and each lane then waits for any lost one that is none of its replicas.
// Once in a run, a journal node returns with its disk from before all replacements.
func (r *repair) cutPower() {
	r.log.Info("fault", "at", r.net.Now(), "kind", "power cut")
	for _, n := range r.machines() {
		if n.Crash(); !r.absent(n.ID()) {
			r.net.After(r.between(0, 300*time.Millisecond), n.Start)
		}
	}
	if i := r.rand.IntN(2 * len(r.journals)); i < len(r.backups) {
		r.log.Info("fault", "at", r.net.Now(), "kind", "roll back", "node", r.journals[i].ID())
		r.journals[i].Disk().Restore(r.backups[i])
		r.backups = nil
	}
	r.demandWait(func(lane *journalpb.LaneConfig) []model.NodeID {
		return slices.DeleteFunc(slices.Clone(r.dark), func(node model.NodeID) bool { return slices.Contains(lane.Replicas, uint32(node)) })
	})
}

// awaitWhole runs a function once no passing fault is left, and every lane has only healthy voters, as many as it began with.
func (r *repair) awaitWhole(deadline time.Duration, then func()) {
	since := r.net.Now()
	r.net.After(replaceAfter, func() {
		short := func(lane *reprisev1.LaneStatus) bool {
			return len(lane.Replicas) != r.replicas || slices.ContainsFunc(lane.Replicas, func(s *reprisev1.ReplicaStatus) bool {
				return s.Learner || !s.Healthy || slices.ContainsFunc(r.dark, func(node model.NodeID) bool { return node.String() == s.Node })
			})
		}
		switch {
		case r.surveyedAt > since && !slices.ContainsFunc(r.status.Lanes, short) && r.net.Now() > r.faultsEnd:
			then()
		case r.net.Now() > deadline:
			r.violated(Progress, "the lanes are not whole %v after losing %v: %s", repairedWithin, r.dark, r.journal.describe())
		default:
			r.awaitWhole(deadline, then)
		}
	})
}
