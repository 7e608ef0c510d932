package reshape

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// mostZoned bounds the nodes that one request puts in a zone.
const mostZoned = 10_000

// loads counts the lanes that each journal node replicates, and those that it should lead.
func (p *plan) loads() (replicas, leads map[uint32]int) {
	replicas, leads = map[uint32]int{}, map[uint32]int{}
	for _, lane := range p.next.Lanes {
		leads[lane.Replicas[0]]++
		for _, id := range lane.Replicas {
			replicas[id]++
		}
	}
	return replicas, leads
}

// candidates lists the journal nodes that could take a replica.
func (p *plan) candidates() (ids []uint32) {
	for _, node := range p.next.Nodes {
		if p.node(node.Id).GetUp() && fitDisk(p.node(node.Id)) && !slices.Contains(p.ailing, node.Id) && !slices.Contains(p.next.Drained, node.Id) && !p.leased(node.Id) {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// successor returns the node that should take a leaver's replica of a lane, or 0 if none can.
func (p *plan) successor(lane int, leaver uint32) uint32 {
	replicas := p.next.Lanes[lane].Replicas
	load, _ := p.loads()
	return zones.Choose(p.next, without(replicas, leaver), len(replicas), without(p.candidates(), leaver), load)
}

// exposure is positive if a lane would rest more on one zone with a node in a leaver's place, and negative if less.
func (p *plan) exposure(lane int, leaver, node uint32) int {
	replicas := p.next.Lanes[lane].Replicas
	staying := zones.Count(p.next, without(replicas, leaver))
	return staying.Excess(zones.Of(p.next, node), len(replicas)) - staying.Excess(zones.Of(p.next, leaver), len(replicas))
}

// replaced returns a lane's replicas with a node in a leaver's place.
func (p *plan) replaced(lane int, leaver, node uint32) []uint32 {
	target := slices.Clone(p.next.Lanes[lane].Replicas)
	target[slices.Index(target, leaver)] = node
	return p.ledFromZone(target)
}

// leaders returns those of some replicas that should lead. In the preferred zone, one that is down should not if another can.
func (p *plan) leaders(replicas []uint32) []uint32 {
	leaders := zones.Leaders(p.next, replicas)
	up := slices.DeleteFunc(slices.Clone(leaders), func(id uint32) bool { return p.silent(id) || p.node(id).GetDiskStuck() })
	if len(up) == 0 || !inLeaderZone(p.next, up[0]) {
		return leaders
	}
	return up
}

func inLeaderZone(topology *journalpb.Topology, id uint32) bool {
	return topology.LeaderZone != "" && zones.Of(topology, id) == topology.LeaderZone
}

// ledByIdlest puts first the replica that leads the fewest lanes, of those that should lead.
func (p *plan) ledByIdlest(replicas []uint32) []uint32 {
	_, leads := p.loads()
	leader := slices.MinFunc(p.leaders(replicas), func(a, b uint32) int { return leads[a] - leads[b] })
	return append([]uint32{leader}, without(replicas, leader)...)
}

// ledFromZone changes the leader only if it is not one of those that should lead.
func (p *plan) ledFromZone(replicas []uint32) []uint32 {
	if slices.Contains(p.leaders(replicas), replicas[0]) {
		return replicas
	}
	return p.ledByIdlest(replicas)
}

func (p *plan) setZone(set *reprisev1.SetZone) error {
	if len(set.Nodes) == 0 || len(set.Nodes) > mostZoned {
		return fmt.Errorf("name from 1 to %d nodes for the zone", mostZoned)
	}
	var ids []uint32
	for _, text := range set.Nodes {
		id, err := p.member(text)
		if err != nil {
			return err
		}
		ids = append(ids, uint32(id))
	}
	return p.assign(set.Zone, ids...)
}

func (p *plan) assign(zone string, ids ...uint32) error {
	if zones.Assign(p.next, zone, ids...); zone == "" {
		return nil
	}
	return zones.CheckName(zone)
}

// preferZone moves the lead of each lane that has a replica in that zone.
func (p *plan) preferZone(zone string) error {
	if zone != "" && !slices.ContainsFunc(p.next.Nodes, func(n *journalpb.JournalNode) bool { return zones.Of(p.next, n.Id) == zone }) {
		return errors.New("no journal node is in that zone; `reprise cluster` lists the zones")
	}
	for lane, config := range p.next.Lanes {
		config.Replicas = p.ledFromZone(config.Replicas)
		if first := config.Replicas[0]; zone != "" && zones.Of(p.next, first) == zone && p.node(first).GetUp() && findNode(p.status, p.lane(lane).GetLeader()).GetZone() != zone {
			p.await("lane %d has yet to hand its lead to %s", lane, name(first))
		}
	}
	p.next.LeaderZone = zone
	return nil
}

// moveWhere moves at most one replica of each lane to its successor, trying the busiest nodes first. It reports whether any was worth moving.
func (p *plan) moveWhere(worth func(exposure, relief int) bool) (moved bool) {
	for lane, config := range p.next.Lanes {
		load, _ := p.loads()
		for _, from := range slices.SortedStableFunc(slices.Values(config.Replicas), func(a, b uint32) int { return cmp.Compare(load[b], load[a]) }) {
			if to := p.successor(lane, from); to != 0 && worth(p.exposure(lane, from, to), load[from]-load[to]) {
				p.move(lane, p.ledFromZone(append(without(config.Replicas, from), to)))
				moved = true
				break
			}
		}
	}
	return moved
}

// mendZones takes a step for each lane that rests on one zone more than it must, and reports whether there is any. The lanes must be settled.
func (p *plan) mendZones() bool {
	return p.moveWhere(func(exposure, _ int) bool { return exposure < 0 })
}

func zonesOf(status *reprisev1.GetClusterResponse, lane *reprisev1.LaneStatus) zones.Tally {
	tally := zones.Tally{}
	for _, node := range lane.WantedReplicas {
		tally[findNode(status, node).GetZone()]++
	}
	return tally
}

// Crowded lists the lanes that have half or more of their replicas in one zone.
func Crowded(status *reprisev1.GetClusterResponse) (lanes []uint32) {
	for _, lane := range status.Lanes {
		if tally := zonesOf(status, lane); tally[""] == 0 && tally.With("") > zones.Share(len(lane.WantedReplicas)) {
			lanes = append(lanes, lane.Lane)
		}
	}
	return lanes
}

// MendsZones reports whether a balance would make some lane rest less on one zone. status must list the nodes.
func MendsZones(status *reprisev1.GetClusterResponse) bool {
	return slices.ContainsFunc(Crowded(status), func(id uint32) bool {
		replicas, tally := status.Lanes[id].WantedReplicas, zonesOf(status, status.Lanes[id])
		return slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool {
			return roleOf(node) == model.Journal && node.Up && !node.Drained && node.Zone != "" && !slices.Contains(replicas, node.Node) && tally[node.Zone]+1 < tally.With("")
		})
	})
}

// balance spreads each lane over the zones, then evens out replicas, and then leaders.
func (p *plan) balance() {
	if !p.awaitAllSettled() || p.mendZones() || p.moveWhere(func(exposure, relief int) bool { return exposure <= 0 && relief >= 2 }) {
		return
	}
	for _, config := range p.next.Lanes {
		config.Replicas = p.ledFromZone(config.Replicas)
		_, leads := p.loads()
		if better := p.ledByIdlest(config.Replicas); leads[config.Replicas[0]]-leads[better[0]] >= 2 {
			config.Replicas = better
		}
	}
}
