package sim

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// overloadWorkers has the workers of one seed in seven ask for random ceilings. Computing takes
// no simulated time, so they would never do so by themselves.
func (w *world) overloadWorkers() {
	if w.seed%7 != 6 {
		return
	}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		offer, ok := msg.(*meshpb.Offer)
		if !ok || w.healed || from.Node.Role() != model.Worker || to.Port != actor.LanePort(model.ControlLane) || w.rand.IntN(4) > 0 {
			return true
		}
		if job := pick(w.rand, w.client.jobs...).job; job.GetLanes() > 0 {
			overload := &journalpb.Overload{Ceilings: []*journalpb.Overload_Ceiling{{
				Cell: uint64(model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))), Millicores: pick[uint32](w.rand, 0, 1, 1, 100),
			}}}
			in := model.Input{
				Kind: model.KindControl, Source: model.SourceOf(from.Node, 0),
				Body: model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Overload{Overload: overload}}),
			}
			offer.Inputs = in.Append(slices.Clip(offer.Inputs))
		}
		return true
	})
}
