package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// The input is the one that workers of the first release sent when they ran short.
func TestAJobThatIsTerminatedToMakeRoomIsNoticedAndStillReplays(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	shed := model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: 1}}})
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if offer, ok := msg.(*meshpb.Offer); ok && from.Node.Role() == model.Worker && to.Port == actor.LanePort(model.ControlLane) && w.net.Now() > faultsFor/2 {
			in := model.Input{Kind: model.KindControl, Source: model.SourceOf(from.Node, 0), Body: shed}
			offer.Inputs = in.Append(slices.Clip(offer.Inputs))
		}
		return true
	})
	violations := w.run().Violations
	if len(violations) != 1 || !slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "no failure of its own") }) {
		t.Errorf("violations: %v", violations)
	}
}
