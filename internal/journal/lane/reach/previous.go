package reach

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

// A replica of the last release passes nothing on for an agent, and takes nothing that is passed on. It can serve one only as the leader.

// agentPatience is how long an agent must have reached no other kind.
const agentPatience = 400 * time.Millisecond

// Forwards reports whether a replica is known to be of this release.
func (l *Links) Forwards(replica model.NodeID) bool {
	return replica == l.env.Self().Node || rules.InForce(l.log.Topology).ForwardsForAgents() || l.log.Raft.OfThisRelease(replica)
}

// leaveToPrevious counts the agents that reach only replicas of the last release, and reports whether there is one.
// Each counts against all replicas of this release alike, so its word never moves the lead to one of those.
func (l *Links) leaveToPrevious(stranded map[model.NodeID]int) (counted bool) {
	for agent := range l.reach {
		if agent.Role() != model.Agent || !l.reach.fails(agent, l.env.Self().Node) || len(l.WaysOf(agent)) > 0 {
			continue
		}
		for _, replica := range logbook.NodeIDs(l.log.Replicas()) {
			if l.Forwards(replica) || l.reach.fails(agent, replica) {
				stranded[replica]++
			} else {
				counted = true
			}
		}
	}
	return counted
}
