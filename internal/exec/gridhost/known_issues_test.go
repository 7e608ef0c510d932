package gridhost

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// A newcomer evicts a holder that has been silent for a second.
func TestAHolderThatAFollowerHearsIsNotCalledSilent(t *testing.T) {
	knownbug.Fails(t, "it has been silent for")
	w, holder := newWatched(), model.SourceNode(incarnation)
	w.watchSchedule(actor.Addr{Node: holder}, w.seal.Epoch)
	w.pass(3*time.Second, func() { w.heardElsewhere(&meshpb.AgentHeard{Agent: uint32(holder)}) })
	w.standBy(seat, &meshpb.StandBy{Demands: incarnation})
	if silence := time.Duration(actortest.Take[*meshpb.Holder](w.env)[0].SilentFor); silence >= time.Second {
		t.Errorf("the leader says that it has been silent for %v", silence)
	}
}
