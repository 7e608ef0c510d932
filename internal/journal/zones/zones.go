// Package zones knows which nodes may fail together, and keeps a lane's replicas and a shard's copies apart.
//
// A node that has no zone may be in any. So in a cluster without zones every node is as good as another.
package zones

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

var wellNamed = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._-]*$`)

// CheckName refuses what cannot name a zone.
func CheckName(zone string) error {
	if utf8.RuneCountInString(zone) > 63 || !wellNamed.MatchString(zone) {
		return fmt.Errorf(`the zone %.80q needs a name like rack-1, of up to 63 letters, digits, ".", "_" and "-"`, zone)
	}
	return nil
}

// Of returns a node's zone, or "".
func Of(topology *journalpb.Topology, node uint32) string {
	for _, zone := range topology.GetZones() {
		if _, found := slices.BinarySearch(zone.Nodes, node); found {
			return zone.Name
		}
	}
	return ""
}

// OfWorker is Of for a node that may have been started in a zone, which then holds.
func OfWorker(topology *journalpb.Topology, node uint32, said string) string {
	if said != "" && CheckName(said) == nil {
		return said
	}
	return Of(topology, node)
}

// Assign moves nodes to a zone, or with "", to none.
func Assign(topology *journalpb.Topology, name string, nodes ...uint32) {
	if name != "" && !slices.ContainsFunc(topology.Zones, func(z *journalpb.Zone) bool { return z.Name == name }) {
		topology.Zones = append(topology.Zones, &journalpb.Zone{Name: name})
		slices.SortFunc(topology.Zones, func(a, b *journalpb.Zone) int { return cmp.Compare(a.Name, b.Name) })
	}
	for _, zone := range topology.Zones {
		if zone.Nodes = slices.DeleteFunc(zone.Nodes, func(id uint32) bool { return slices.Contains(nodes, id) }); zone.Name == name {
			zone.Nodes = slices.Compact(slices.Sorted(slices.Values(append(zone.Nodes, nodes...))))
		}
	}
	topology.Zones = slices.DeleteFunc(topology.Zones, func(z *journalpb.Zone) bool { return len(z.Nodes) == 0 })
}

// Tally counts nodes by zone.
type Tally map[string]int

// Count tallies some nodes of a topology.
func Count(topology *journalpb.Topology, nodes []uint32) Tally {
	tally := Tally{}
	for _, node := range nodes {
		tally[Of(topology, node)]++
	}
	return tally
}

// With returns how many of the nodes may fail together with another in that zone.
func (t Tally) With(zone string) int {
	most := 0
	for name, nodes := range t {
		if name != "" && (zone == "" || zone == name) {
			most = max(most, nodes)
		}
	}
	return most + t[""]
}

// Share returns how many of a lane's replicas one zone should have at most: a minority, if there is such a thing.
func Share(replicas int) int { return max(1, (replicas-1)/2) }

// Excess returns by how many replicas a zone would be over its share of a lane of that size, if it took one beside these.
func (t Tally) Excess(zone string, size int) int { return max(0, t.With(zone)+1-Share(size)) }

// Choose returns the best of the free nodes for one more replica of a lane that is to have that many, or 0. Every new replica goes where it says.
// It keeps each zone to a minority as far as it can, and then takes the idlest node, so that a small zone need not serve every lane.
func Choose(topology *journalpb.Topology, staying []uint32, size int, free []uint32, load map[uint32]int) uint32 {
	free = slices.DeleteFunc(slices.Clone(free), func(id uint32) bool { return slices.Contains(staying, id) })
	if len(free) == 0 {
		return 0
	}
	tally := Count(topology, staying)
	return slices.MinFunc(free, func(a, b uint32) int {
		ofA, ofB := Of(topology, a), Of(topology, b)
		return cmp.Or(tally.Excess(ofA, size)-tally.Excess(ofB, size), load[a]-load[b], tally.With(ofA)-tally.With(ofB))
	})
}

// Leaders returns those of a lane's replicas that should lead it: the ones in the preferred zone, or if there are none, all.
func Leaders(topology *journalpb.Topology, replicas []uint32) []uint32 {
	preferred := slices.DeleteFunc(slices.Clone(replicas), func(id uint32) bool { return Of(topology, id) != topology.LeaderZone })
	if topology.LeaderZone == "" || len(preferred) == 0 {
		return replicas
	}
	return preferred
}
