package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// introduce names a window's agent to each part that may get its results before, or without, news
// of the window. Nothing is logged from an agent that was never named to a part, even once that has ended. It is never deferred.
func (g *Grid) introduce(r *reservation) {
	j, agent, parts := r.part.job, r.device.agent.node, []*part{r.part}
	if r.spread {
		parts = j.parts
	}
	for _, p := range parts {
		untold := p.ended || len(p.deferred) > 0 || p != r.part && (j.finishing || j.stopped)
		if untold && g.Rules().IgnoresStrangeAgents() && !slices.Contains(p.introduced, agent) {
			p.introduced = append(p.introduced, agent)
			decision := &journalpb.Decision{Kind: &journalpb.Decision_Agent{Agent: uint32(agent)}}
			g.deliver(p, g.list(appendMessage(g.out.inner[:0], decision)))
		}
	}
}
