package lane

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// reachLife is how long a node's word holds. It is renewed each second.
	reachLife = 3 * time.Second
	// strandedTicks in a row, another replica must be reached by more nodes before it is handed the lead.
	strandedTicks = 2
	// One node alone must say so for longer, as a single link may only have stalled.
	// An agent has no twin to answer for it meanwhile.
	loneTicks, loneAgentTicks = 10, 4
)

// reach holds the replicas that each worker and agent says that it cannot reach. Raft sees nothing of that.
type reach map[model.NodeID]unreached

type unreached struct {
	replicas []uint32
	at       time.Duration
}

func (r reach) expire(now time.Duration) {
	maps.DeleteFunc(r, func(_ model.NodeID, u unreached) bool { return now-u.at > reachLife })
}

func (r reach) fails(node, replica model.NodeID) bool {
	return slices.Contains(r[node].replicas, uint32(replica))
}

// stranded counts the nodes that cannot reach a replica.
func (r reach) stranded(replica model.NodeID) (n int) {
	for node := range r {
		if r.fails(node, replica) {
			n++
		}
	}
	return n
}

func (r reach) strandsAgent(replica model.NodeID) bool {
	for node := range r {
		if node.Role() == model.Agent && r.fails(node, replica) {
			return true
		}
	}
	return false
}

// noteReach takes a worker's or an agent's own word, and passes it to a leader that cannot have heard it.
func (l *Lane) noteReach(node model.NodeID, replicas []uint32) {
	if node.Role() == model.Journal {
		return
	}
	l.setReach(node, replicas)
	if l.knownLeader != l.env.Self().Node && l.reach.fails(node, l.knownLeader) {
		l.env.Send(actor.Addr{Node: l.knownLeader, Port: actor.LanePort(l.ID)}, &meshpb.Stranded{Node: uint32(node), Unreached: replicas})
	}
}

func (l *Lane) setReach(node model.NodeID, replicas []uint32) {
	if len(replicas) == 0 || len(replicas) > len(l.Topology.Nodes) {
		delete(l.reach, node)
	} else {
		l.reach[node] = unreached{replicas, l.env.Uptime()}
	}
}

// advise steers the lead to the replica that the most workers and agents reach. Each move strands fewer, so the
// moves end. The lane's duties come first: they may name a better replica, and rule others out.
func (l *leader) advise(better model.NodeID, ruledOut func(model.NodeID) bool) {
	own := l.reach.stranded(l.env.Self().Node)
	best, fewest := model.NodeID(0), own
	if own > 0 {
		for _, node := range l.healthyFollowers() {
			if n := l.reach.stranded(node); n < fewest && !ruledOut(node) && slices.Contains(l.Topology.Lanes[l.ID].Replicas, uint32(node)) {
				best, fewest = node, n
			}
		}
	}
	if l.strandedFor++; best == 0 {
		l.strandedFor = 0
	}
	patience := strandedTicks
	if own-fewest == 1 {
		if patience = loneTicks; l.reach.strandsAgent(l.env.Self().Node) {
			patience = loneAgentTicks
		}
	}
	if l.strandedFor == patience {
		l.env.Log().Warn("workers or agents cannot reach this leader; handing over", "lane", l.ID, "stranded", own, "to", best)
	}
	if better == 0 && l.strandedFor >= patience {
		better = best
	}
	unfit := model.NodeID(l.Topology.Lanes[l.ID].Replicas[0])
	if !ruledOut(unfit) && l.reach.stranded(unfit) <= own {
		unfit = 0
	}
	l.raft.Advise(better, unfit)
}

// feedersOf returns the followers that can feed a worker's copies: the fast ones, if there are any.
func (l *leader) feedersOf(worker model.NodeID) []model.NodeID {
	feeders := slices.DeleteFunc(l.healthyFollowers(), func(node model.NodeID) bool { return l.reach.fails(worker, node) })
	// A copy's replies and commands leave through its feeder.
	if heard := slices.DeleteFunc(slices.Clone(feeders), l.reach.strandsAgent); len(heard) > 0 {
		feeders = heard
	}
	if fast := slices.DeleteFunc(slices.Clone(feeders), l.raft.Slow); len(fast) > 0 {
		return fast
	}
	return feeders
}
