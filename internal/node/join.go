package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	askWait  = 500 * time.Millisecond
	askAgain = 100 * time.Millisecond
)

// members starts from the topology on the node's disk, or else the founding one. The node refuses what they revoke.
func (o *Options) members(fs disk.FS) *access.Members {
	members := access.NewMembers(o.founding.Topology())
	// A journal node stops at the same error. For any other, the file is only a hint.
	if saved, err := server.LoadTopology(fs); err != nil {
		o.Log.Warn("cannot use the saved topology", "error", err)
	} else {
		members.Adopt(saved)
	}
	o.keys.goBy(members)
	return members
}

// keepIn saves topologies, so that a restart finds the cluster whichever journal nodes it has by then.
func (o *Options) keepIn(fs disk.FS) func(*journalpb.Topology) {
	return func(topology *journalpb.Topology) {
		o.identity.NoteTopology(topology)
		if err := server.SaveTopology(fs, topology); err != nil {
			o.Log.Warn("cannot save the topology", "error", err)
		}
	}
}

// seeds are the journal nodes that the configuration names.
func (o *Options) seeds() []model.NodeID { return slices.Sorted(maps.Keys(o.Cluster.MeshAddresses())) }

// configured are the workers and agents that it names.
func (o *Options) configured() (nodes []model.NodeID) {
	for i := range o.Cluster.Workers {
		nodes = append(nodes, model.NodeOf(model.Worker, i+1))
	}
	for _, agent := range o.Cluster.Agents {
		nodes = append(nodes, config.ID(agent.Name))
	}
	return nodes
}

func findJournal(topology *journalpb.Topology, id model.NodeID) *journalpb.JournalNode {
	if at := slices.IndexFunc(topology.Nodes, func(n *journalpb.JournalNode) bool { return n.Id == uint32(id) }); at >= 0 {
		return topology.Nodes[at]
	}
	return nil
}

// join waits until the topology lists this journal node, which tells it where to listen, or the context ends.
// Until then it dials its peers, as a worker would.
func (o *Options) join(ctx context.Context, credentials *pki.Credentials, members *access.Members) error {
	if members.Removed(o.ID) {
		return monitor.ErrRemoved
	}
	o.Log.Info("waiting to be added to the cluster; `reprise cluster add-journal` does that")
	mesh, err := live.Start(o.meshConfig(credentials, members))
	if err != nil {
		return err
	}
	defer mesh.Close()
	for ; ctx.Err() == nil; history.Sleep(ctx, askAgain) {
		for _, peer := range o.seeds() {
			if peer == o.ID {
				continue
			}
			noted := askPeer(ctx, mesh, peer)
			if noted.GetRemoved() {
				return monitor.ErrRemoved
			}
			if members.Adopt(noted.GetTopology()); findJournal(members.Topology(), o.ID) != nil {
				return nil
			}
		}
	}
	return nil
}

// askPeer sends an empty status, which is answered with the topology. It returns nil if no answer comes.
func askPeer(ctx context.Context, mesh *live.Node, peer model.NodeID) *meshpb.StatusNoted {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	answer, _ := mesh.Call(ctx, actor.Addr{Node: peer, Port: actor.PortMonitor}, &reprisev1.NodeStatus{})
	noted, _ := answer.(*meshpb.StatusNoted)
	return noted
}
