package reshape

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

var balancing = &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Balance{Balance: &reprisev1.BalanceReplicas{}}}

func inZone(zone string, nodes ...string) *reprisev1.ChangeTopologyRequest {
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Zone{Zone: &reprisev1.SetZone{Zone: zone, Nodes: nodes}}}
}

func ledFrom(zone string) *reprisev1.ChangeTopologyRequest {
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_LeaderZone{LeaderZone: zone}}
}

func (g *grid) wantMinorities(after string) {
	g.Helper()
	for i, config := range g.topology.Lanes {
		for zone, n := range zones.Count(g.topology, config.Replicas) {
			if 2*n >= len(config.Replicas) {
				g.Fatalf("after %s, lane %d has %d of %d replicas in %s: %v", after, i, n, len(config.Replicas), zone, g.topology)
			}
		}
	}
}

func TestNoChangeGivesAZoneAMajority(t *testing.T) {
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 0))
		// The racks are uneven, and listed one after another.
		var racks []string
		for rack := range 3 + r.IntN(3) {
			for range 3 + r.IntN(1+r.IntN(6)) {
				racks = append(racks, fmt.Sprint("rack-", rack))
			}
		}
		lanes, replicas := 1+r.IntN(8), 3+2*r.IntN(2)
		g := newGrid(t, len(racks), lanes)
		g.topology, g.voters = lane.FirstTopology(g.topology.Nodes, lanes, replicas, rules.Latest()), nil
		g.settle()
		for i, rack := range racks {
			g.change(inZone(rack, name(journal(i+1))), "")
		}
		if seed%2 == 0 {
			g.topology, g.voters = lane.FirstTopology(g.topology.Nodes, lanes, replicas, rules.Latest(), g.topology.Zones...), nil
			g.settle()
			g.wantMinorities("the founding")
		}
		for _, request := range []*reprisev1.ChangeTopologyRequest{
			balancing,
			{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(lanes + 3)}},
			{Change: &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{
				Node: name(journal(1 + r.IntN(len(racks)))), Successor: name(journal(1 + r.IntN(len(racks)))),
			}}},
			balancing,
		} {
			g.change(request, "")
			g.wantMinorities(request.String())
		}
	}
}

func TestLeadersStayInThePreferredZone(t *testing.T) {
	g := newGrid(t, 9, 5)
	for i := range 9 {
		g.change(inZone(fmt.Sprint("rack-", i%3), name(journal(i+1))), "")
	}
	g.change(inZone("no rack", "journal-1"), "needs a name like rack-1")
	g.change(inZone(fmt.Sprintf("%064d", 0), "journal-1"), "needs a name like rack-1")
	g.change(inZone("rack-1", "journal-10"), "not a journal node")
	g.change(ledFrom("rack-9"), "no journal node is in that zone")
	g.step(ledFrom("rack-2"))
	g.change(balancing, "")
	g.change(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: 8}}, "")
	leads := map[string]int{}
	for _, config := range g.topology.Lanes {
		leads[name(config.Replicas[0])]++
	}
	if got := fmt.Sprint(leads); got != "map[journal-3:3 journal-6:3 journal-9:3]" {
		t.Errorf("the nodes lead so many lanes: %s", got)
	}
}
