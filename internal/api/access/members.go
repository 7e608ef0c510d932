package access

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// Members holds the latest topology that a node knows, and by it refuses the
// certificates of removed nodes. It is safe for concurrent use.
type Members struct {
	adopting sync.Mutex
	latest   atomic.Pointer[membership]
	// metUnfinalized says that a node of an earlier release has been refused while the topology had rules that this one does not serve.
	metUnfinalized atomic.Bool
}

type membership struct {
	topology *journalpb.Topology
	removed  map[model.NodeID]bool
	// joined has the nodes that joined by token, by their keys.
	joined map[string]model.NodeID
}

// NewMembers starts from a topology that may be out of date.
func NewMembers(topology *journalpb.Topology) *Members {
	m := new(Members)
	m.Adopt(topology)
	return m
}

// Adopt takes a topology if it is newer, and reports whether it was.
func (m *Members) Adopt(topology *journalpb.Topology) bool {
	m.adopting.Lock()
	defer m.adopting.Unlock()
	if known := m.latest.Load(); known != nil && topology.GetVersion() <= known.topology.Version {
		return false
	}
	next := &membership{topology, map[model.NodeID]bool{}, map[string]model.NodeID{}}
	for _, node := range topology.Joined {
		for _, key := range node.Keys {
			next.joined[string(key)] = model.NodeID(node.Node)
		}
	}
	for _, id := range topology.Removed {
		next.removed[model.NodeID(id)] = true
	}
	m.latest.Store(next)
	return true
}

// Topology returns the newest one adopted.
func (m *Members) Topology() *journalpb.Topology { return m.latest.Load().topology }

// Removed reports whether a node has been removed from the cluster.
func (m *Members) Removed(node model.NodeID) bool { return m.latest.Load().removed[node] }

// Joined reports whether a node has joined by token, and has that key.
func (m *Members) Joined(node model.NodeID, key []byte) bool {
	return m.latest.Load().joined[string(key)] == node
}

// Revoked reports whether a node's certificate that ends at that time has been revoked.
func (m *Members) Revoked(node model.NodeID, ends time.Time) bool {
	return slices.ContainsFunc(m.Topology().Revoked, func(r *journalpb.Revocation) bool { return r.Node == uint32(node) && ends.Unix() < r.EndingBefore })
}

// Allow is MeshPolicy for members. A removed node may only send its status, which is how it learns to stop.
func (m *Members) Allow(from pki.Identity, to actor.Port, msg proto.Message) error {
	if _, status := msg.(*reprisev1.NodeStatus); m.Removed(from.Node) && (!status || to != actor.PortMonitor) {
		return fmt.Errorf("%s has been removed from the cluster", from.Node)
	}
	return MeshPolicy(from, to, msg)
}
