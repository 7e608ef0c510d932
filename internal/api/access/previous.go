package access

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
)

// AllowPrevious sees each message from a node of an earlier release, which knows those semantics.
//
// After the switch, such a node stops at the first seal, marker or checkpoint of the new rules. A journal node without a
// replica meets none, and would serve clients under the old ones. So it is heard only as far as it needs to be
// named in the status, and to come to what stops it. A worker does nothing before it has a copy to run.
func (m *Members) AllowPrevious(from model.NodeID, semantics uint32, msg proto.Message) error {
	if m.predatesOldest() {
		return m.allowUnfinalized(msg)
	}
	if from.Role() != model.Journal || rules.InForce(m.Topology()).Version() <= semantics {
		return nil
	}
	switch msg.(type) {
	case *reprisev1.NodeStatus, *meshpb.NodeStatuses, *meshpb.GetTopology, *journalpb.Topology, *meshpb.ReplicaMessage, *meshpb.WatchMarkers:
		return nil
	}
	return upgrade.TooOld(from.String())
}

// predatesOldest reports whether the latest topology that this node knows has rules that it does not serve.
func (m *Members) predatesOldest() bool { return m.Topology().Semantics < rules.Oldest().Version() }

// allowUnfinalized keeps a node out of a cluster whose upgrade to the earlier release was never finalized. It would write what those
// rules lack, and as the leader, make the switch that ends all the others. Its topology may only be stale, so it can still hear of a later one.
func (m *Members) allowUnfinalized(msg proto.Message) error {
	switch msg.(type) {
	case *reprisev1.NodeStatus, *meshpb.GetNodeStatuses, *meshpb.NodeStatuses, *meshpb.StatusNoted, *meshpb.GetTopology, *journalpb.Topology:
		return nil
	}
	m.metUnfinalized.Store(true)
	return upgrade.ErrUnfinalized
}

// Unfinalized reports whether this node keeps out of such a cluster.
func (m *Members) Unfinalized() bool { return m.metUnfinalized.Load() && m.predatesOldest() }
