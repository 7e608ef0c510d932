package cell

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// agents are those whose windows the part has been told of. Any agent can put results in any
// lane, and even their rejection would let it write into the log of another provider's job.
type agents struct {
	// complete is false in a part that started under rules that kept no list. It listens to all.
	complete bool
	known    []model.NodeID
}

func (a *agents) add(agent model.NodeID) {
	if a.strange(agent) {
		a.known = append(a.known, agent)
	}
}

func (a *agents) strange(agent model.NodeID) bool {
	return a.complete && !slices.Contains(a.known, agent)
}

// walkPartsAndAgents puts the list, if there is one, behind a count of 0 parts, which no cell has.
// A loan goes behind a second such count.
func (c *Cell) walkPartsAndAgents(k *codec) {
	parts := c.parts
	if c.agents.complete {
		parts = 0
	}
	if bounded(k, &parts, 0, model.MaxParts); parts == 0 {
		c.agents.complete, parts = true, c.parts
		numberList(k, &c.agents.known)
		if c.loan.lasts() {
			parts = 0
		}
		if bounded(k, &parts, 0, model.MaxParts); parts == 0 {
			c.walkLoan(k)
			parts = c.parts
			bounded(k, &parts, 1, model.MaxParts)
		}
	}
	k.require(parts > c.id.Part())
	c.parts = max(parts, c.id.Part()+1)
}
