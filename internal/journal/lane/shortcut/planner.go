package shortcut

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

const (
	// Far is the least round trip to a lane's majority at which the hop is worth the packets.
	Far = 10 * time.Millisecond
	// mostLanes bounds those packets. The lanes that get most crossings are chosen.
	mostLanes = 8
	// A plan is told again each renewEvery, and holds for life.
	renewEvery, life = time.Second, 3 * time.Second
)

// Planner is a leader's. The zero value is ready for use.
type Planner struct {
	// traffic counts the crossings to each lane, and halves at each renewal.
	traffic map[model.LaneID]float64
	told    []*meshpb.Shortcut
	renewAt time.Duration
}

// Count takes each crossing that the leader offers.
func (p *Planner) Count(to model.LaneID) {
	if p.traffic != nil {
		p.traffic[to]++
	}
}

// Plan is called at each tick, with the time of the lane's fastest commit. It returns what is to be told now, or nil.
func (p *Planner) Plan(log *logbook.Log, fastest time.Duration, leaderOf func(model.LaneID) model.NodeID) *meshpb.Shortcuts {
	// Slow disks lengthen only the first, and a burst of load only the second.
	if fastest < Far || log.Raft.Distance() < Far || !rules.InForce(log.Topology).TakesShortcuts() {
		*p = Planner{}
		return nil
	}
	if p.traffic == nil {
		p.traffic = map[model.LaneID]float64{}
	}
	plan := p.choose(log, leaderOf)
	same := slices.EqualFunc(plan, p.told, func(a, b *meshpb.Shortcut) bool { return a.Lane == b.Lane && a.Node == b.Node })
	if now := log.Env.Uptime(); now >= p.renewAt {
		p.renewAt, same = now+renewEvery, same && len(plan) == 0
		p.forget()
	}
	if p.told = plan; same {
		return nil
	}
	return &meshpb.Shortcuts{To: plan}
}

// choose leaves out a leader that is no hop away: on the same node, or in the same zone.
func (p *Planner) choose(log *logbook.Log, leaderOf func(model.LaneID) model.NodeID) (plan []*meshpb.Shortcut) {
	self := log.Env.Self().Node
	zone := zones.Of(log.Topology, uint32(self))
	for lane := range p.traffic {
		node := leaderOf(lane)
		if lane != log.Lane && lane != model.ControlLane && node != 0 && node != self && (zone == "" || zone != zones.Of(log.Topology, uint32(node))) {
			plan = append(plan, &meshpb.Shortcut{Lane: uint32(lane), Node: uint32(node)})
		}
	}
	byLane := func(a, b *meshpb.Shortcut) int { return cmp.Compare(a.Lane, b.Lane) }
	slices.SortFunc(plan, func(a, b *meshpb.Shortcut) int {
		return cmp.Or(cmp.Compare(p.traffic[model.LaneID(b.Lane)], p.traffic[model.LaneID(a.Lane)]), byLane(a, b))
	})
	plan = plan[:min(len(plan), mostLanes)]
	slices.SortFunc(plan, byLane)
	return plan
}

// forget keeps a lane for ten renewals after a single crossing.
func (p *Planner) forget() {
	for lane := range p.traffic {
		p.traffic[lane] /= 2
	}
	maps.DeleteFunc(p.traffic, func(_ model.LaneID, count float64) bool { return count < 0.001 })
}
