package access_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestARemovedNodeMayOnlyAskWhetherItIsRemoved(t *testing.T) {
	for _, role := range []model.Role{model.Journal, model.Worker, model.Agent} {
		node := pki.Identity{Node: model.NodeOf(role, 1)}
		members := access.NewMembers(&journalpb.Topology{Version: 1})
		allowed := func(port actor.Port, msg proto.Message) bool { return members.Allow(node, port, msg) == nil }
		if !allowed(actor.PortMain, &meshpb.GetTopology{}) {
			t.Fatalf("%s is refused as a member", node.Node)
		}
		members.Adopt(&journalpb.Topology{Version: 3, Removed: []uint32{uint32(node.Node)}})
		members.Adopt(&journalpb.Topology{Version: 2})
		if allowed(actor.PortMain, &meshpb.GetTopology{}) || allowed(actor.PortMain, &reprisev1.NodeStatus{}) || !allowed(actor.PortMonitor, &reprisev1.NodeStatus{}) {
			t.Errorf("%s is let in after its removal, or cannot find out", node.Node)
		}
	}
}
