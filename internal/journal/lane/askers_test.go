package lane

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestAFollowerRemembersNoSingleRequest(t *testing.T) {
	node, known := model.NodeOf(model.Journal, 2), askers{}
	lasting := actor.Addr{Node: node, Port: actor.LanePort(1023)}
	known.add(lasting)
	for request := range actor.Port(1000) {
		known.add(actor.Addr{Node: node, Port: request | actor.PortTemporary})
	}
	if len(known) != 1 || !known[lasting] {
		t.Errorf("it remembers %d askers, and the lasting one: %t", len(known), known[lasting])
	}
}
