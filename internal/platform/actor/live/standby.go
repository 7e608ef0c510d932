package live

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// An agent's standby has the agent's certificate, so its link would replace the agent's. It dials under a protocol of its own instead, and
// is known by a seat: an id without a role, which reaches only the grid's host and the monitor.

func (l *link) isStandbys() bool {
	return !l.dialled && l.state.NegotiatedProtocol == pki.StandbyProtocol
}

func standbyReaches(port actor.Port) bool { return port == actor.PortGrid || port == actor.PortMonitor }

// seat returns the first of an agent's that has no link.
func (n *Node) seat(agent model.NodeID) (*peer, error) {
	for i := 0; i < model.StandbySeats && agent.Role() == model.Agent; i++ {
		p := n.peer(agent.Seat(i))
		p.mu.Lock()
		free := p.link == nil
		p.mu.Unlock()
		if free {
			return p, nil
		}
	}
	return nil, fmt.Errorf("%s can have no more standbys; an agent can have %d", agent, model.StandbySeats)
}
