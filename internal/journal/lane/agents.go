package lane

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// keepsRules refuses an agent that would run its devices on old news. It stops, and shows the reason.
func (l *leader) keepsRules(node model.NodeID, in *model.Input) error {
	if in.Kind != model.KindControl || node.Role() != model.Agent {
		return nil
	}
	// The topology is ahead of the seals, and so has the rules under which the input takes effect.
	inForce, _ := rules.For(max(l.Topology.GetSemantics(), l.ledger.Topology.GetSemantics()))
	var control journalpb.Control
	if !inForce.LeasesWindows() || proto.Unmarshal(in.Body, &control) == nil && control.Leased {
		return nil
	}
	return fmt.Errorf("%s is too old for semantics %d, under which an agent must stop starting commands when it has no news; "+
		"build it with this cluster's release or a later one", node, inForce.Version())
}
