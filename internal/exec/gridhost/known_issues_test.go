package gridhost

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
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

// The operator's drain has been called off, and the network then delivers a copy of it.
func TestALateCopyOfADrainUndoesNoResume(t *testing.T) {
	knownbug.Fails(t, "the agent is STATE_DRAINING")
	w := newWatched()
	for _, lasts := range []time.Duration{time.Minute, 0, time.Minute} {
		w.drain(lasts)
		w.pass(copies.TickEvery, nil)
	}
	if state := w.grid.Agent(model.SourceNode(incarnation)).State; state != reprisev1.Holding_STATE_HOLDING {
		t.Errorf("the agent is %v", state)
	}
}
