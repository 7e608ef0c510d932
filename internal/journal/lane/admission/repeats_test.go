package admission

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// A gateway answers with any state of the job from that epoch on, though the caller may have seen a later one.
func TestAQuickRepeatIsAnsweredWithThePresentEpoch(t *testing.T) {
	r := newRig(model.ControlLane, 0)
	r.submit(1, "ada", "first")
	for range 20 {
		r.seal(0)
	}
	r.submit(2, "ada", "first")
	if reply := actortest.Take[*meshpb.OfferReply](r.env)[0]; model.Epoch(reply.Epoch) < r.writer.Epoch {
		t.Errorf("a repeat in epoch %d is answered with epoch %d", r.writer.Epoch, reply.Epoch)
	}
}
