package uplink

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Every gateway hears of every changed job. A grid host that encoded those for other nodes would hold up its
// markers in an outage. So it tells only the gateway beside it, and those pass the news down a tree.
const (
	treeFanout = 2
	childLease = 4 * renewEvery
	// staleAfter is the age of its latest seal at which a source is taken to have stopped. An idle cluster
	// seals twice a second. The wall clock may be wrong, so a source that brings no later seal for as long has stopped too.
	staleAfter = 1600 * time.Millisecond
)

type child struct {
	addr    actor.Addr
	expires time.Duration
}

// sourceOf returns who passes updates to a node's gateway.
func sourceOf(topology *journalpb.Topology, node model.NodeID) actor.Addr {
	hosts := topology.Lanes[model.ControlLane].Replicas
	if slices.Contains(hosts, uint32(node)) {
		return actor.Addr{Node: node, Port: actor.PortGrid}
	}
	others := slices.DeleteFunc(slices.Clone(topology.Nodes), func(n *journalpb.JournalNode) bool { return slices.Contains(hosts, n.Id) })
	at := max(0, slices.IndexFunc(others, func(n *journalpb.JournalNode) bool { return model.NodeID(n.Id) == node }))
	if at < treeFanout {
		// The first replica usually leads, and has enough to do.
		return actor.Addr{Node: model.NodeID(hosts[(at+1)%len(hosts)]), Port: actor.PortGateway}
	}
	return actor.Addr{Node: model.NodeID(others[at/treeFanout-1].Id), Port: actor.PortGateway}
}

// watchJobs renews the subscription. The source may fail or lag, and a gateway resends nothing.
// The gateway then watches every grid host too, and the fastest sets the pace.
func (c *carrier) watchJobs() {
	watch := &meshpb.WatchGrid{Epoch: c.uplink.Jobs.Epoch()}
	c.source = sourceOf(c.router.Topology(), c.env.Self().Node)
	c.env.Send(c.source, watch)
	if max(time.Duration(c.env.Now()-c.sourceTime), c.env.Uptime()-c.sourceAt) < staleAfter && !c.uplink.Jobs.missing() {
		return
	}
	for _, replica := range c.router.Replicas(model.ControlLane) {
		if host := (actor.Addr{Node: model.NodeID(replica), Port: actor.PortGrid}); host != c.source {
			c.env.Send(host, watch)
		}
	}
}

func (c *carrier) adoptChild(addr actor.Addr) {
	now := c.env.Uptime()
	c.children = slices.DeleteFunc(c.children, func(known child) bool { return known.addr == addr || now > known.expires })
	c.children = append(c.children, child{addr, now + childLease})
}

func (c *carrier) takeUpdate(from actor.Addr, update *meshpb.GridUpdate) {
	if from == c.source && model.Time(update.Time) > c.sourceTime {
		c.sourceTime, c.sourceAt = model.Time(update.Time), c.env.Uptime()
	}
	if !c.uplink.Jobs.add(update) {
		return
	}
	for _, child := range c.children {
		if c.env.Uptime() <= child.expires {
			c.env.Send(child.addr, update)
		}
	}
}
