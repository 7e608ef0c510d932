package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// auditedWithin is how long after an epoch is chained its wrong sends may take to be logged.
const auditedWithin = 3 * time.Second

// awaitAudits reports whether the cluster has settled again after that time.
func (w *world) awaitAudits() bool {
	if !w.corrupted {
		return true
	}
	w.net.Run(auditedWithin)
	return w.settle()
}

// noteStart keeps the epochs of the checkpoints from which each worker's copies of a shard have started.
func (w *world) noteStart(to actor.Addr, msg any) {
	if m, ok := msg.(*meshpb.FoundCheckpoint); ok {
		if w.starts == nil {
			w.starts = map[actor.Addr][]model.Epoch{}
		}
		w.starts[to] = append(w.starts[to], model.Epoch(m.Checkpoint.GetEpoch()))
	}
}

// forgot reports whether two workers' copies of a cell had started after an epoch by the time
// that it was blamed, and have not gone back, so that neither could say what it sent there.
func (w *world) forgot(cell model.CellID, epoch, blamedIn model.Epoch) bool {
	copies := 0
	for _, n := range w.workers {
		starts := w.starts[actor.Addr{Node: n.ID(), Port: actor.ShardPort(cell.Lane(), cell.Shard())}]
		if slices.ContainsFunc(starts, func(from model.Epoch) bool { return epoch <= from && from <= blamedIn }) && starts[len(starts)-1] >= epoch {
			copies++
		}
	}
	return copies >= 2 || w.forgetsEpochs
}

// wrongStamps returns those that the journal's own run of their senders does not give.
func (p *past) wrongStamps() (wrong []model.Input) {
	type sending struct {
		epoch model.Epoch
		mark  uint64
	}
	sent := map[sending]bool{}
	for _, in := range p.crossings {
		sent[sending{in.Epoch, in.Mark()}] = true
	}
	for _, inputs := range p.inputs {
		for _, in := range inputs {
			if in.Kind == model.KindCrossing && !sent[sending{in.Epoch, in.Mark()}] {
				wrong = append(wrong, in.Input)
			}
		}
	}
	return wrong
}

// accusations returns what replicas have reported as wrong.
func (p *past) accusations() (sends []*journalpb.WrongSend) {
	for _, in := range p.inputs[0] {
		sends = append(sends, in.accusations()...)
	}
	return sends
}

func (in *placed) accusations() []*journalpb.WrongSend {
	if in.Kind != model.KindControl {
		return nil
	}
	return must[journalpb.Control](in.Body).GetDivergence().GetSends()
}

// distrusts reports whether a job is marked for a mismatch in that epoch or later, and is in the scope of the fault that says so.
func (p *past) distrusts(job model.JobID, epoch model.Epoch) bool {
	mismatch := p.mismatches[job]
	return model.Epoch(mismatch.GetEpoch()) >= epoch && slices.ContainsFunc(p.faults, func(f *reprisev1.Fault) bool {
		return f.Id == mismatch.Fault && slices.ContainsFunc(f.Affected, func(a *reprisev1.Affected) bool { return a.Job == uint64(job) })
	})
}

// isBroken reports whether a job has had a wrong crossing stamped, or a wrong command reported, or a stamp that nobody could check.
func (p *past) isBroken(job model.JobID) bool {
	return slices.ContainsFunc(p.wrongStamps(), func(in model.Input) bool { return model.CellID(in.Source).Job() == job }) ||
		slices.ContainsFunc(p.accusations(), func(s *journalpb.WrongSend) bool {
			return (s.Kind == journalpb.WrongSend_KIND_COMMAND || s.Unchecked) && model.CellID(s.Cell).Job() == job
		})
}

// checkMismatches demands that both ends of every wrong stamp are marked, and that no right one is accused.
func (w *world) checkMismatches(p *past) {
	wrong := p.wrongStamps()
	for _, in := range wrong {
		for _, cell := range []model.CellID{model.CellID(in.Source), in.Cell} {
			if cell != model.Grid && !p.distrusts(cell.Job(), in.Epoch) {
				w.violated(Containment, "%s never sent crossing %d to %s in epoch %d, and no fault says so of %s",
					model.CellID(in.Source), in.Seq, in.Cell, in.Epoch, cell)
			}
		}
	}
	for _, in := range p.inputs[0] {
		for _, s := range in.accusations() {
			if s.Unchecked && !w.forgot(model.CellID(s.Cell), model.Epoch(s.Epoch), in.in) {
				w.violated(Containment, "%s is blamed for an unchecked stamp, though a copy could vouch for it: %v", model.CellID(s.Cell), s)
			}
		}
	}
	for _, s := range p.accusations() {
		certain := s.Kind == journalpb.WrongSend_KIND_CROSSING && !s.Unchecked
		if !w.corrupted || certain && !slices.ContainsFunc(wrong, func(in model.Input) bool {
			return in.Source == s.Cell && uint64(in.Cell) == s.To && uint64(in.Epoch) == s.Epoch
		}) {
			w.violated(Containment, "the copies of %s diverged, says a replica, but this was right: %v", model.CellID(s.Cell), s)
		}
	}
}
