package lane

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// A worker that cannot reach some other lane cannot get its cells' crossings stamped there. To the
// worker that looks like the other lane's outage, so its own lane's leader asks that lane too.

const (
	// cutLife is how long a worker's word, or another lane's answer, holds.
	cutLife = 1500 * time.Millisecond
	// reconnectedIn is how long a lane must have answered here before it should answer a worker too.
	reconnectedIn = 3 * time.Second
)

type cuts struct {
	words map[model.NodeID]cutWord
	led   map[model.LaneID]ledSpan
}

type cutWord struct {
	lanes []uint32
	at    time.Duration
}

// ledSpan is a time in which a lane's leader has kept answering.
type ledSpan struct{ from, to time.Duration }

func (d *dataDuties) noteCut(node model.NodeID, m *meshpb.LanesUnreached) {
	if node.Role() == model.Worker {
		d.cuts.words[node] = cutWord{m.Lanes[:min(len(m.Lanes), model.MaxLanes)], d.env.Uptime()}
	}
}

func (d *dataDuties) noteLed(from actor.Addr, m *meshpb.Leader) {
	lane, ok := from.Port.Lane()
	if !ok || from.Node.Role() != model.Journal || m.Node != uint32(from.Node) {
		return
	}
	span, known := d.cuts.led[lane]
	if span.to = d.env.Uptime(); !known {
		span.from = span.to
	}
	d.cuts.led[lane] = span
}

// checkCuts is called at each tick.
func (d *dataDuties) checkCuts() {
	c, now := &d.cuts, d.env.Uptime()
	maps.DeleteFunc(c.words, func(_ model.NodeID, w cutWord) bool { return now-w.at > cutLife })
	maps.DeleteFunc(c.led, func(_ model.LaneID, span ledSpan) bool { return now-span.to > cutLife })
	var doubted []uint32
	for _, node := range slices.Sorted(maps.Keys(c.words)) {
		doubted = append(doubted, c.words[node].lanes...)
		if _, cut := c.cutFrom(node); cut {
			d.placement.Bar(node)
		}
	}
	slices.Sort(doubted)
	for _, lane := range slices.Compact(doubted) {
		if d.ticks%reportTicks == 0 && int(lane) < len(d.Topology.Lanes) {
			for _, node := range d.Topology.Lanes[lane].Replicas {
				d.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.LaneID(lane))}, &meshpb.WhoLeads{})
			}
		}
	}
}

// cutFrom returns a lane that has a leader, and that the worker cannot reach.
func (c *cuts) cutFrom(node model.NodeID) (lane uint32, cut bool) {
	word := c.words[node]
	for _, lane := range word.lanes {
		if span, led := c.led[model.LaneID(lane)]; led && word.at >= span.from+reconnectedIn {
			return lane, true
		}
	}
	return 0, false
}

func (c *cuts) problems() (problems []string) {
	for _, node := range slices.Sorted(maps.Keys(c.words)) {
		if lane, cut := c.cutFrom(node); cut {
			problems = append(problems, fmt.Sprintf("%s cannot reach lane %d, which has a leader; check its links to the lane's nodes", node, lane))
		}
	}
	return problems
}
