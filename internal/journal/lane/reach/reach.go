// Package reach keeps which replicas each worker and agent says that it cannot reach. Raft sees nothing of that.
package reach

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// reachLife is how long a node's word holds. It is renewed each second.
	reachLife = 3 * time.Second
	// One worker alone must say so for lonePatience, as a single link may only have stalled.
	lonePatience = time.Second
	// A worker whose link is too slow for its feeds complains of whoever leads. A leader that hears it has judgedWithin to find that out.
	judgedWithin = 4 * time.Second
	// withoutMarkers outweighs any number of workers.
	withoutMarkers = 1 << 20
)

// Links is what every replica keeps of who reaches whom.
type Links struct {
	env   actor.Env
	log   *logbook.Log
	reach reach
}

// Advice is what a leader's other duties have to say about the lead.
type Advice struct {
	// Better is the only replica that the grids still reach, or 0. They do not reach those that are RuledOut.
	Better   model.NodeID
	RuledOut []model.NodeID
	// The word of the Spared workers counts for nothing, and that of the Judged ones only once they have proved not to be slow.
	Spared, Judged []model.NodeID
}

// New knows of no broken link.
func New(log *logbook.Log) *Links {
	return &Links{env: log.Env, log: log, reach: reach{}}
}

// Hear takes a node's word from a follower.
func (l *Links) Hear(m *meshpb.Stranded) { l.setReach(model.NodeID(m.Node), m.Unreached) }

// Expire is called each second.
func (l *Links) Expire() { l.reach.expire(l.env.Uptime()) }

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

// Note takes a worker's or an agent's own word, and passes it to a leader that cannot have heard it.
func (l *Links) Note(node model.NodeID, replicas []uint32) {
	if node.Role() == model.Journal {
		return
	}
	l.setReach(node, replicas)
	if l.log.Leader != l.env.Self().Node && l.reach.fails(node, l.log.Leader) {
		l.env.Send(actor.Addr{Node: l.log.Leader, Port: actor.LanePort(l.log.Lane)}, &meshpb.Stranded{Node: uint32(node), Unreached: replicas})
	}
}

func (l *Links) setReach(node model.NodeID, replicas []uint32) {
	if len(replicas) == 0 || len(replicas) > len(l.log.Topology.Nodes) {
		delete(l.reach, node)
	} else {
		l.reach[node] = unreached{replicas, l.env.Uptime()}
	}
}

// Advise is called at each of a leader's ticks. An agent's word is no part of it, as a follower stands in for an agent.
func (l *Links) Advise(advice Advice) {
	self, stranded, patience := l.env.Self().Node, map[model.NodeID]int{}, lonePatience
	for node := range l.reach {
		if node.Role() == model.Agent || slices.Contains(advice.Spared, node) {
			continue
		}
		for _, id := range logbook.NodeIDs(l.log.Replicas()) {
			if l.reach.fails(node, id) {
				stranded[id]++
			}
		}
		if l.reach.fails(node, self) && slices.Contains(advice.Judged, node) {
			patience = judgedWithin
		}
	}
	for _, node := range logbook.NodeIDs(l.log.Replicas()) {
		if node != self && slices.Contains(advice.RuledOut, node) || advice.Better != 0 && node != advice.Better {
			stranded[node] += withoutMarkers
		}
	}
	l.log.Raft.Advise(replica.Advice{Stranded: stranded, Patience: patience})
}

// Fails reports whether a worker says that it cannot reach a replica.
func (l *Links) Fails(worker, replica model.NodeID) bool { return l.reach.fails(worker, replica) }

// FeedersOf returns the followers that can feed a worker's copies: the fast ones, if there are any.
func (l *Links) FeedersOf(worker model.NodeID) []model.NodeID { return l.fastest(l.reachedBy(worker)) }

// WaysOf returns the followers that can stand in for this leader with an agent, likewise.
func (l *Links) WaysOf(agent model.NodeID) []model.NodeID { return l.fastest(l.reachedBy(agent)) }

func (l *Links) reachedBy(node model.NodeID) []model.NodeID {
	return slices.DeleteFunc(l.log.HealthyFollowers(), func(follower model.NodeID) bool { return l.reach.fails(node, follower) })
}

func (l *Links) fastest(followers []model.NodeID) []model.NodeID {
	if fast := slices.DeleteFunc(slices.Clone(followers), l.log.Raft.Slow); len(fast) > 0 {
		return fast
	}
	return followers
}
