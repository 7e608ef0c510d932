package overview

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// outage is some nodes that are down, probably for one reason.
type outage struct {
	zone           string
	nodes, effects []string
}

// causes puts each problem under the outage of a node that it names, or of a lane's majority. The others stand for themselves.
func (s survey) causes() (groups []*reprisev1.ProblemGroup) {
	outages := s.outages()
	of, told := map[string]*outage{}, map[string]bool{}
	for _, o := range outages {
		for _, name := range o.nodes {
			of[name], told[reshape.NodeProblems(s.nodes[name])[0]] = o, true
			if handover := s.nodes[name].Handover; handover != "" {
				o.effects = append(o.effects, name+" "+handover)
			}
		}
	}
	for _, lane := range s.Lanes {
		down := slices.DeleteFunc(slices.Clone(lane.WantedReplicas), func(name string) bool { return of[name] == nil })
		if len(down) > 0 && 2*len(down) >= len(lane.WantedReplicas) {
			of[LaneList([]uint32{lane.Lane})] = of[down[0]]
		}
	}
	var others []string
	for _, problem := range s.Problems {
		named := subjects.FindAllString(problem, -1)
		switch at := slices.IndexFunc(named, func(name string) bool { return of[name] != nil }); {
		case told[problem]:
		case at >= 0:
			of[named[at]].effects = append(of[named[at]].effects, problem)
		default:
			others = append(others, problem)
		}
	}
	for _, o := range outages {
		groups = append(groups, &reprisev1.ProblemGroup{Cause: s.describe(o), Effects: Fold(o.effects)})
	}
	for _, problem := range Fold(others) {
		groups = append(groups, &reprisev1.ProblemGroup{Cause: problem})
	}
	return groups
}

// outages has one for each zone of which most is down, and then one for the other nodes of each role, or if they are few, for each.
func (s survey) outages() (outages []*outage) {
	isDown := func(name string) bool {
		own := reshape.NodeProblems(s.nodes[name])
		return !s.nodes[name].Up && len(own) > 0 && slices.Contains(s.Problems, own[0])
	}
	byKey := map[any]*outage{}
	for _, zone := range s.zoneNames() {
		if all, up := len(s.zoned[zone]), len(slices.DeleteFunc(slices.Clone(s.zoned[zone]), isDown)); all-up > max(1, up) {
			byKey[zone] = &outage{zone: zone}
			outages = append(outages, byKey[zone])
		}
	}
	down := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *reprisev1.NodeStatus) bool { return !isDown(node.Node) })
	scattered := map[any]int{}
	for _, node := range down {
		if byKey[node.Zone] == nil {
			scattered[Role(node)]++
		}
	}
	for _, node := range down {
		var key any = node
		if byKey[node.Zone] != nil {
			key = node.Zone
		} else if scattered[Role(node)] > mostAlike {
			key = Role(node)
		}
		if byKey[key] == nil {
			byKey[key] = new(outage)
			outages = append(outages, byKey[key])
		}
		byKey[key].nodes = append(byKey[key].nodes, node.Node)
	}
	return outages
}

func (s survey) describe(o *outage) string {
	switch {
	case o.zone == "" && len(o.nodes) == 1:
		return reshape.NodeProblems(s.nodes[o.nodes[0]])[0]
	case o.zone == "":
		return fmt.Sprintf("%d nodes are down or cut off (%s); start them, or remove them with `reprise cluster remove`", len(o.nodes), NodeList(o.nodes))
	}
	extent := "zone"
	if slices.ContainsFunc(s.zoned[o.zone], func(name string) bool { return s.nodes[name].Up }) {
		extent = "most of zone"
	}
	return fmt.Sprintf("%s %s is down or cut off (%s); check its power and its network", extent, o.zone, NodeList(o.nodes))
}
