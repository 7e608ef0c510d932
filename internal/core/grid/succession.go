package grid

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// removeAgents leaves each agent's devices and windows as they are, for a successor to take before its silence is noticed.
func (g *Grid) removeAgents(removed *journalpb.RemovedAgents) reprisev1.Reason {
	if !g.Rules().FreesProviders() {
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	}
	for _, node := range removed.Nodes {
		if a, known := g.agents.Get(model.NodeID(node)); known && !a.gone() {
			a.incarnation = 0
			g.touchAgent(a)
		}
	}
	return accepted
}

// gone reports whether no process speaks for the agent any more.
func (a *agent) gone() bool { return a.incarnation == 0 }

// succeed gives a starting agent the devices of its provider's removed one, which makes its start a restart.
func (g *Grid) succeed(a *agent, provider string) {
	for _, before := range g.agents.Values() {
		if before == a || before.provider != provider {
			continue
		}
		for _, d := range before.devices {
			d.agent = a
			a.added = append(a.added, d.allHeld()...)
		}
		a.devices = append(a.devices, before.devices...)
		before.devices, before.added, before.provider = nil, nil, ""
	}
}
