package uplink

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// Every gateway hears of every changed job. If the grid hosts told each one, an outage would fill
// their links and hold up the markers. So they tell only the first few, which pass it down a tree.
const (
	directGateways = 5
	// The tree hangs from the last of those, since the first usually hold the control lane.
	treeRoots  = 2
	treeFanout = 2
	childLease = 4 * renewEvery
)

type child struct {
	addr    actor.Addr
	expires time.Duration
}

// parentOf returns the gateway that passes updates to a node's, or 0 if the grid hosts do.
func parentOf(topology *journalpb.Topology, node model.NodeID) model.NodeID {
	at := slices.IndexFunc(topology.Nodes, func(n *journalpb.JournalNode) bool { return model.NodeID(n.Id) == node })
	if at < directGateways || slices.Contains(topology.Lanes[model.ControlLane].Replicas, uint32(node)) {
		return 0
	}
	return model.NodeID(topology.Nodes[directGateways-treeRoots+(at-directGateways)/treeFanout].Id)
}

// watchJobs renews the subscription. A parent resends nothing and may fail, so a
// gateway that is behind watches every grid host too, and the fastest sets the pace.
func (c *carrier) watchJobs() {
	watch := &meshpb.WatchGrid{Epoch: c.uplink.Jobs.Epoch()}
	if parent := parentOf(c.router.Topology(), c.env.Self().Node); parent != 0 {
		c.env.Send(actor.Addr{Node: parent, Port: actor.PortGateway}, watch)
		if !c.uplink.Jobs.behind() {
			return
		}
	}
	for _, replica := range c.router.Replicas(model.ControlLane) {
		c.env.Send(actor.Addr{Node: model.NodeID(replica), Port: actor.PortGrid}, watch)
	}
}

func (c *carrier) adoptChild(addr actor.Addr) {
	now := c.env.Uptime()
	c.children = slices.DeleteFunc(c.children, func(known child) bool { return known.addr == addr || now > known.expires })
	c.children = append(c.children, child{addr, now + childLease})
}

func (c *carrier) takeUpdate(update *meshpb.GridUpdate) {
	if !c.uplink.Jobs.add(update) {
		return
	}
	for _, child := range c.children {
		if c.env.Uptime() <= child.expires {
			c.env.Send(child.addr, update)
		}
	}
}
