package reshape

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// The machine joined before semantics 7, when no topology named its token. It still has that, and draws a new key.
func TestAMachineThatJoinedBeforeTheSwitchStaysOutOnceItIsRemoved(t *testing.T) {
	knownbug.Fails(t, "it has joined again")
	topology := Join(&journalpb.Topology{}, nil, []Joiner{{model.Worker, []byte("first"), ""}})
	topology.Removed = []uint32{topology.Joined[0].Node}
	if id := JoinedAs(Join(topology, nil, []Joiner{{model.Worker, []byte("second"), "rack"}}), []byte("second")); id != 0 {
		t.Errorf("it has joined again, as %v", id)
	}
}
