package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func (w *world) cutsOneSide() bool { return w.seed%29 == 17 && !w.reshapes() }

// cutOneSideForGood parts one journal node from the workers, the agents or both. It is the
// run's only fault and is never mended, so the cluster must get round it to finish.
func (w *world) cutOneSideForGood() {
	w.calm, w.linger = true, time.Duration(grid.LongSilence)
	node, sends, hears := pick(w.rand, w.journals...).ID(), false, false
	switch w.rand.IntN(3) {
	case 1:
		sends = true
	case 2:
		hears = true
	}
	others := pick(w.rand, w.workers, w.agents, w.machines()[len(w.journals):])
	w.net.After(w.between(0, faultsFor-time.Second), func() {
		w.result.Coverage.Faults++
		w.log.Info("fault", "at", w.net.Now(), "kind", "cut off from one side", "node", node, "from", len(others))
		for _, other := range others {
			if !sends {
				w.net.Cut(node, other.ID())
			}
			if !hears {
				w.net.Cut(other.ID(), node)
			}
		}
	})
}

// checkSilences demands that no device was taken down for silence, in a run in which most replicas always heard its agent.
func (w *world) checkSilences(p *past) {
	for _, in := range p.inputs[model.ControlLane] {
		var control journalpb.Control
		if w.calm && in.Kind == model.KindControl && proto.Unmarshal(in.Body, &control) == nil &&
			control.GetDevicesDown().GetReason() == reprisev1.Reason_REASON_AGENT_SILENT {
			w.violated(Containment, "devices were taken down for silence, though their agent was heard: %s", control.GetDevicesDown().Detail)
		}
	}
}
