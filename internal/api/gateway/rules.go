package gateway

import "github.com/reprise-grid/reprise/internal/core/rules"

// Rules returns those in force, as far as this node has heard.
func (g *Gateway) Rules() rules.Set { return rules.InForce(g.uplink.Topology()) }
