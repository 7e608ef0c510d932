package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/zones"
)

// PutInZone is for a cluster that has yet to be created.
func (c *Cluster) PutInZone(zone, node string) {
	if c.Zones == nil {
		c.Zones = map[string][]string{}
	}
	c.Zones[zone] = append(c.Zones[zone], node)
}

// DealZones puts a new cluster's nodes of each kind in zone-1 to zone-N in turn.
func (c *Cluster) DealZones(n int) {
	counts := map[model.Role]int{model.Journal: len(c.Journals), model.Worker: c.Workers, model.Agent: len(c.Agents), model.Runner: c.FirstRunners}
	for _, role := range slices.Sorted(maps.Keys(counts)) {
		for i := 0; i < counts[role] && n > 0; i++ {
			c.PutInZone(fmt.Sprint("zone-", i%n+1), model.NodeOf(role, i+1).String())
		}
	}
}

// ZoneMates returns the zone that a node was founded in, and its nodes. A node without one is alone.
func (c *Cluster) ZoneMates(id model.NodeID) (zone string, nodes []model.NodeID) {
	for zone, names := range c.Zones {
		if slices.Contains(names, id.String()) {
			return zone, slices.DeleteFunc(c.Nodes(), func(other model.NodeID) bool { return !slices.Contains(names, other.String()) })
		}
	}
	return "", []model.NodeID{id}
}

func (c *Cluster) checkZones() error {
	seen := map[model.NodeID]bool{}
	for _, zone := range slices.Sorted(maps.Keys(c.Zones)) {
		if err := zones.CheckName(zone); err != nil {
			return err
		}
		for _, name := range c.Zones[zone] {
			id, err := model.ParseNode(name)
			founder := slices.ContainsFunc(c.Journals, func(j Journal) bool { return j.Name == name && !j.Added })
			if err != nil || seen[id] || id.Role() == model.Journal && !founder {
				return fmt.Errorf("the zone %s lists %q, which must name a founding node that is in no other zone", zone, name)
			}
			seen[id] = true
		}
	}
	return nil
}

func (c *Cluster) foundingZones() []*journalpb.Zone {
	topology := new(journalpb.Topology)
	for zone, names := range c.Zones {
		var ids []uint32
		for _, name := range names {
			ids = append(ids, uint32(ID(name)))
		}
		zones.Assign(topology, zone, ids...)
	}
	return topology.Zones
}
