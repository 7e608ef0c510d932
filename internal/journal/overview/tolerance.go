package overview

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

func (s survey) zoneNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.zoned)), func(zone string) bool { return zone == "" })
}

// zonesInUse also has those whose nodes are all drained, but have yet to give up their replicas or copies.
func (s survey) zonesInUse() []string {
	names := s.zoneNames()
	for _, lane := range s.Lanes {
		nodes, _ := s.voters(lane)
		for _, shard := range lane.Shards {
			nodes = append(nodes, s.copies(shard)...)
		}
		names = slices.AppendSeq(names, maps.Keys(s.tally(nodes)))
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(zone string) bool { return zone == "" })
}

// voters returns those of a lane that work, and how many make its majority.
func (s survey) voters(lane *reprisev1.LaneStatus) (working []string, majority int) {
	all := 0
	for _, r := range lane.Replicas {
		if r.Learner {
			continue
		}
		if all++; r.Healthy && s.nodes[r.Node].GetUp() && len(reshape.CutLinks(s.GetClusterResponse, r.Node, working)) == 0 {
			working = append(working, r.Node)
		}
	}
	return working, all/2 + 1
}

func (s survey) copies(shard *reprisev1.ShardStatus) []string {
	return reshape.CurrentCopies(s.GetClusterResponse, shard)
}

func (s survey) tolerance() *reprisev1.Tolerance {
	t := &reprisev1.Tolerance{Journals: math.MaxInt32, Workers: placement.Copies - placement.Quorum}
	for _, zone := range s.zonesInUse() {
		t.Zones = append(t.Zones, &reprisev1.ZoneStatus{Zone: zone})
	}
	for _, lane := range s.Lanes {
		working, majority := s.voters(lane)
		needs := func(nodes []string, needed int) {
			t.Journals = min(t.Journals, int32(len(nodes)-needed))
			for _, zone := range s.vital(t.Zones, nodes, needed) {
				zone.MajorityOfLanes = slices.Compact(append(zone.MajorityOfLanes, lane.Lane))
			}
		}
		if needs(working, majority); lane.Lane == uint32(model.ControlLane) {
			needs(slices.DeleteFunc(working, func(node string) bool { return reshape.GridLag(s.nodes[node]) > 0 }), min(majority, placement.Quorum))
		}
		for _, shard := range lane.Shards {
			copies := s.copies(shard)
			t.Workers = min(t.Workers, int32(len(copies)-placement.Quorum))
			for _, zone := range s.vital(t.Zones, copies, placement.Quorum) {
				zone.CopiesOfLanes = slices.Compact(append(zone.CopiesOfLanes, lane.Lane))
			}
		}
	}
	risks := zoneRisks(t.Zones)
	t.AnyZone = len(t.Zones) > 0 && len(risks) == 0
	t.Summary = summary(t, risks)
	return t
}

// vital returns the zones without which fewer than that many of some nodes would be left.
func (s survey) vital(all []*reprisev1.ZoneStatus, nodes []string, needed int) []*reprisev1.ZoneStatus {
	tally := s.tally(nodes)
	return slices.DeleteFunc(slices.Clone(all), func(zone *reprisev1.ZoneStatus) bool { return len(nodes)-tally.With(zone.Zone) >= needed })
}

func zoneRisks(all []*reprisev1.ZoneStatus) (risks []string) {
	for _, zone := range all {
		if len(zone.MajorityOfLanes) > 0 {
			risks = append(risks, fmt.Sprintf("Losing zone %s would stop %s.", zone.Zone, LaneList(zone.MajorityOfLanes)))
		} else if len(zone.CopiesOfLanes) > 0 {
			risks = append(risks, fmt.Sprintf("Losing zone %s would pause jobs in %s.", zone.Zone, LaneList(zone.CopiesOfLanes)))
		}
	}
	if len(risks) > mostAlike {
		risks = append(risks[:mostAlike], fmt.Sprintf("The cluster also depends on %s.", count(len(risks)-mostAlike, "other zone")))
	}
	return risks
}

func summary(t *reprisev1.Tolerance, risks []string) string {
	switch {
	case t.Journals < 0:
		return "The cluster can lose nothing more: some lane already has too few working replicas."
	case t.Workers < 0:
		return fmt.Sprintf("The cluster would survive the loss of %s, but some jobs already wait for a second copy.", count(int(t.Journals), "journal node"))
	}
	journals, workers := count(int(t.Journals), "journal node"), count(int(t.Workers), "worker")
	var survives string
	switch {
	case t.AnyZone:
		survives = fmt.Sprintf("would survive the loss of any one zone, or of any %s and %s.", journals, workers)
	case t.Journals > 0 && t.Workers > 0:
		survives = fmt.Sprintf("would survive the loss of any %s and %s.", journals, workers)
	case t.Journals > 0:
		survives = fmt.Sprintf("would survive the loss of any %s. Losing a worker could pause jobs.", journals)
	case t.Workers > 0:
		survives = fmt.Sprintf("would survive the loss of any %s. Losing a journal node could stop a lane.", workers)
	default:
		survives = "may survive no further loss: that of a journal node could stop a lane, and that of a worker could pause jobs."
	}
	return strings.Join(append([]string{"The cluster " + survives}, risks...), "\n")
}
