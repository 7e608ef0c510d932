package producer

import (
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestARequestThatFindsNoMajorityHasTheProducerLookForTheLane(t *testing.T) {
	g, _ := newGateway(t, 1)
	g.env.Clock += Patience + tickEvery
	g.Receive(g.env.Self(), tick{g.Producer})
	if asked := actortest.Take[*meshpb.GetTopology](g.env); !errors.Is(g.ended[0], ErrNoMajority) || len(asked) != 1 {
		t.Errorf("the request ended in %v, and the topology was asked for %d times", g.ended[0], len(asked))
	}
}
