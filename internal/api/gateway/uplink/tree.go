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
	// Clients' messages wait while the gateway sends news. So a child that is behind gets catchUpJobs in each catchUpGap, which is far more than arise.
	catchUpJobs, catchUpGap = 512, 2 * time.Millisecond
)

type child struct {
	addr    actor.Addr
	expires time.Duration
	// resumesAfter, unless it is 0, is the epoch after which it has yet to be sent what it missed.
	resumesAfter uint64
}

// catchUp is the timer for the next turn of a child that is behind.
type catchUp actor.Addr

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

// watchJobs renews the subscription. While the source has failed or lags, the gateway of one grid host stands in for it, but
// only one that is well ahead of it. So a grid that is late everywhere, as under overload, makes nobody send more.
func (c *carrier) watchJobs() {
	feed, source := c.uplink.Jobs, sourceOf(c.router.Topology(), c.env.Self().Node)
	// What is still on its way would be sent twice, so the epoch is named only when something is known to be missing.
	watch := new(meshpb.WatchGrid)
	stale := max(time.Duration(c.env.Now()-c.sourceTime), c.env.Uptime()-c.sourceAt) >= staleAfter
	if feed.missing() || source != c.source {
		watch.Epoch = feed.Epoch()
	}
	c.source = source
	c.env.Send(source, watch)
	others := slices.DeleteFunc(slices.Clone(c.router.Replicas(model.ControlLane)), func(node uint32) bool { return model.NodeID(node) == source.Node })
	if !stale && !feed.missing() || len(others) == 0 {
		return
	}
	watch = &meshpb.WatchGrid{IfPastTime: int64(c.sourceTime + model.Time(staleAfter/2))}
	if c.env.Uptime()-c.standInAt >= staleAfter/2 || feed.missing() {
		c.standIn, watch.Epoch = c.standIn+1, feed.Epoch()
	}
	c.env.Send(actor.Addr{Node: model.NodeID(others[(int(c.env.Self().Node)+c.standIn)%len(others)]), Port: actor.PortGateway}, watch)
}

func (c *carrier) adoptChild(addr actor.Addr, watch *meshpb.WatchGrid) {
	now, latest := c.env.Uptime(), c.uplink.Jobs.latest()
	if watch.IfPastTime != 0 && latest.Time <= watch.IfPastTime {
		return
	}
	c.children = slices.DeleteFunc(c.children, func(known child) bool { return now > known.expires })
	known := c.childAt(addr)
	if known == nil {
		c.children = append(c.children, child{addr: addr})
		if known = c.childAt(addr); watch.Epoch == 0 && latest.Epoch != 0 {
			c.env.Send(addr, latest)
		}
	}
	if known.expires = now + childLease; watch.Epoch != 0 {
		underWay := known.resumesAfter != 0
		if known.resumesAfter = watch.Epoch; !underWay {
			c.sendMissed(addr)
		}
	}
}

func (c *carrier) childAt(addr actor.Addr) *child {
	if at := slices.IndexFunc(c.children, func(known child) bool { return known.addr == addr }); at >= 0 {
		return &c.children[at]
	}
	return nil
}

// sendMissed gives a child that is behind one turn.
func (c *carrier) sendMissed(addr actor.Addr) {
	behind := c.childAt(addr)
	if behind == nil || behind.resumesAfter == 0 {
		return
	}
	missed, _, _ := c.uplink.Jobs.After(behind.resumesAfter)
	jobs := 0
	for _, update := range missed {
		if jobs >= catchUpJobs {
			c.env.After(catchUpGap, catchUp(addr))
			return
		}
		c.env.Send(addr, update)
		behind.resumesAfter, jobs = update.Epoch, jobs+max(1, len(update.Jobs))
	}
	behind.resumesAfter = 0
	if latest := c.uplink.Jobs.latest(); latest.Epoch != 0 {
		c.env.Send(addr, latest)
	}
}

func (c *carrier) takeUpdate(from actor.Addr, update *meshpb.GridUpdate) {
	if from == c.source && model.Time(update.Time) > c.sourceTime {
		c.sourceTime, c.sourceAt = model.Time(update.Time), c.env.Uptime()
	}
	if !c.uplink.Jobs.add(update) {
		return
	}
	if from != c.source {
		c.standInAt = c.env.Uptime()
	}
	for _, child := range c.children {
		if c.env.Uptime() <= child.expires && child.resumesAfter == 0 {
			c.env.Send(child.addr, update)
		}
	}
}
