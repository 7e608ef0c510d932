package sim

import (
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// checkDivergences demands that only a copy with bad memory is outvoted, and that every epoch's crossings balance.
func (w *world) checkDivergences(recorded []*journalpb.Divergence) {
	for _, d := range recorded {
		if d.Unbalanced {
			w.violated(Replay, "lane %d diverged in epochs %d to %d: their stamps are not the crossings that were sent", d.Lane, d.FromEpoch, d.ThroughEpoch)
		} else if node := model.NodeID(d.Worker); !w.corrupted[node] {
			w.violated(Replay, "lane %d diverged in epochs %d to %d, and %s was outvoted though its memory is sound", d.Lane, d.FromEpoch, d.ThroughEpoch, node)
		}
	}
}

// checkAgreement demands that the journal's own run of the cells gives every stamp, and that no job suffers for a wrong copy.
func (w *world) checkAgreement(p *past) {
	sent := map[string]bool{}
	for _, in := range p.crossings {
		sent[string(in.Append(nil))] = true
	}
	for _, inputs := range p.inputs {
		for _, in := range inputs {
			if in.Followed = false; in.Kind == model.KindCrossing && !sent[string(in.Append(nil))] {
				w.violated(Containment, "%s never sent crossing %d to %s in epoch %d, yet it is stamped", model.CellID(in.Source), in.Seq, in.Cell, in.Epoch)
			}
		}
	}
	actedOn := func(a *reprisev1.Affected) bool { return a.Action != reprisev1.Action_ACTION_UNSPECIFIED }
	for _, f := range p.faults {
		if f.Reason == reprisev1.Reason_REASON_DIVERGENCE && slices.ContainsFunc(f.Affected, actedOn) {
			w.violated(Containment, "fault %d acted on jobs for a wrong copy: %s", f.Id, f.Detail)
		}
	}
}

// checkFollowed covers the one bit of a stamp that is the leader's word, and so is not held against what was sent.
func (w *world) checkFollowed(entry []byte) {
	promised := map[model.CellID]bool{}
	for in := range model.Inputs(entry) {
		if in.BetweenParts() {
			delete(promised, in.Cell)
		}
		if in.Followed {
			promised[in.Cell] = true
		}
	}
	if len(promised) > 0 {
		w.violated(Replay, "crossings to %v are marked as followed, and their entry has no later one", slices.Sorted(maps.Keys(promised)))
	}
}
