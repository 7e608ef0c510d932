// Package reach moves a lane's lead to the replica that the most workers and agents can reach.
package reach

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// reachLife is how long a node's word holds. It is renewed each second.
	reachLife = 3 * time.Second
	// strandedTicks in a row, another replica must be reached by more nodes before it is handed the lead.
	strandedTicks = 2
	// One node alone must say so for longer, as a single link may only have stalled.
	// Nothing stands in for an agent meanwhile.
	loneTicks, loneAgentTicks = 10, 4
	// A worker whose link is too slow for its feeds complains of whoever leads, and each move begins the count of its
	// progress again. So a leader has judgedWithin to find that out: before a move if it hears the worker, and after any.
	judgedWithin = 4 * time.Second
	// The word of agents, or of a lone worker, moves the lead freeMoves times. Then it rests between moves: for firstRest, in
	// which a leader notices any node's silence, and twice as long each time. It is forgiven after twice longestRest.
	freeMoves              = 2
	firstRest, longestRest = 8 * time.Second, 2 * time.Minute
)

// Links is what every replica keeps of who reaches whom.
type Links struct {
	env    actor.Env
	log    *logbook.Log
	reach  reach
	heeded heeded
	// strandedFor counts a leader's ticks for which more workers and agents have reached another replica.
	strandedFor int
}

// Advice is what a leader's other duties have to say about the lead. It comes first.
type Advice struct {
	// Better is a replica that should lead, or 0. Those that are RuledOut should not.
	Better   model.NodeID
	RuledOut []model.NodeID
	// The word of the Spared workers counts for nothing, and that of the Judged ones only once they have proved not to be slow.
	Spared, Judged []model.NodeID
	// Relieving says that a move of the lead would interrupt the relief of a slow worker.
	Relieving bool
}

// New knows of no broken link.
func New(log *logbook.Log) *Links {
	return &Links{env: log.Env, log: log, reach: reach{}, heeded: heeded{}}
}

// Receive handles a journal node's message, and returns true if it is about links.
func (l *Links) Receive(msg any) bool {
	switch m := msg.(type) {
	case *meshpb.Stranded:
		l.setReach(model.NodeID(m.Node), m.Unreached)
	case *meshpb.Heeded:
		l.noteHeeded(model.NodeID(m.Node), m.Term, m.Backed)
	default:
		return false
	}
	return true
}

// Expire is called each second.
func (l *Links) Expire() {
	l.reach.expire(l.env.Uptime())
	l.heeded.expire(l.env.Uptime())
}

// Lead begins a term.
func (l *Links) Lead() { l.strandedFor = 0 }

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

// stranded returns the nodes that cannot reach a replica, in order.
func (r reach) stranded(replica model.NodeID) (nodes []model.NodeID) {
	for node := range r {
		if r.fails(node, replica) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// stranded leaves out agents, once followers stand in for them.
func (l *Links) stranded(replica model.NodeID) []model.NodeID {
	served := rules.InForce(l.log.Topology).ForwardsForAgents()
	return slices.DeleteFunc(l.reach.stranded(replica), func(node model.NodeID) bool { return served && node.Role() == model.Agent })
}

// heeded counts the moves of the lead that each node's word has caused. Every replica keeps it.
type heeded map[model.NodeID]heeding

type heeding struct {
	moves int
	// The last was at that uptime, and ended that term.
	at   time.Duration
	term uint64
}

func (h heeded) expire(now time.Duration) {
	maps.DeleteFunc(h, func(_ model.NodeID, last heeding) bool { return now-last.at > 2*longestRest })
}

// rests reports whether a node's word must wait. It holds for the term in which it was heeded.
func (h heeded) rests(node model.NodeID, backed bool, term uint64, now time.Duration) bool {
	last, rest := h[node], time.Duration(0)
	if node.Role() == model.Worker {
		rest = judgedWithin
	}
	if !backed && last.moves >= freeMoves {
		rest = min(firstRest<<min(last.moves-freeMoves, 8), longestRest)
	}
	return last.term != 0 && last.term != term && now < last.at+rest
}

// judging reports whether the lead has just moved for a worker, which the new leader has yet to judge.
func (h heeded) judging(now time.Duration) bool {
	for node, last := range h {
		if node.Role() == model.Worker && now < last.at+judgedWithin {
			return true
		}
	}
	return false
}

func (l *Links) noteHeeded(node model.NodeID, term uint64, backed bool) {
	if last := l.heeded[node]; term > last.term {
		if last.at, last.term = l.env.Uptime(), term; !backed {
			last.moves++
		}
		l.heeded[node] = last
	}
}

// heed charges a move of the lead to the nodes that asked for it.
func (l *Links) heed(nodes []model.NodeID, backed bool) {
	for _, node := range nodes {
		if l.heeded[node].term == l.log.Raft.Term() {
			continue
		}
		l.noteHeeded(node, l.log.Raft.Term(), backed)
		for _, peer := range l.log.HealthyFollowers() {
			l.env.Send(actor.Addr{Node: peer, Port: actor.LanePort(l.log.Lane)}, &meshpb.Heeded{Node: uint32(node), Term: l.log.Raft.Term(), Backed: backed})
		}
	}
}

// lonePatience is how many ticks one node's word must last.
func (l *Links) lonePatience(accusers []model.NodeID, advice Advice) int {
	switch {
	case slices.ContainsFunc(accusers, func(node model.NodeID) bool { return node.Role() == model.Agent }):
		return loneAgentTicks
	case slices.ContainsFunc(accusers, func(node model.NodeID) bool { return slices.Contains(advice.Judged, node) }):
		return int(judgedWithin / logbook.TickEvery)
	default:
		return loneTicks
	}
}

func workersAgree(nodes []model.NodeID) bool {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool { return node.Role() != model.Worker })) > 1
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

// Steer is called at each of a leader's ticks. It steers the lead to the replica that the most workers and agents reach. Each move strands fewer, so the
// moves end if they tell the truth.
func (l *Links) Steer(advice Advice) {
	better, ruledOut := advice.Better, func(node model.NodeID) bool { return slices.Contains(advice.RuledOut, node) }
	accusers := l.stranded(l.env.Self().Node)
	judging := l.heeded.judging(l.env.Uptime()) || advice.Relieving
	accusers = slices.DeleteFunc(accusers, func(node model.NodeID) bool { return slices.Contains(advice.Spared, node) })
	backed := workersAgree(accusers)
	accusers = slices.DeleteFunc(accusers, func(node model.NodeID) bool { return l.heeded.rests(node, backed, l.log.Raft.Term(), l.env.Uptime()) })
	own := len(accusers)
	best, fewest := model.NodeID(0), own
	if own > 0 {
		for _, node := range l.log.HealthyFollowers() {
			if n := len(l.stranded(node)); n < fewest && !ruledOut(node) && slices.Contains(l.log.Replicas(), uint32(node)) {
				best, fewest = node, n
			}
		}
	}
	if l.strandedFor++; best == 0 {
		l.strandedFor = 0
	}
	patience := strandedTicks
	if own-fewest == 1 {
		patience = l.lonePatience(accusers, advice)
	}
	if l.strandedFor == patience {
		l.env.Log().Warn("workers or agents cannot reach this leader; handing over", "lane", l.log.Lane, "stranded", accusers, "to", best)
	}
	if better == 0 && l.strandedFor >= patience {
		better = best
		l.heed(accusers, backed)
	}
	unfit := model.NodeID(l.log.Replicas()[0])
	if !ruledOut(unfit) && len(l.stranded(unfit)) <= own && !judging {
		unfit = 0
	}
	l.log.Raft.Advise(better, unfit)
}

// Fails reports whether a worker says that it cannot reach a replica.
func (l *Links) Fails(worker, replica model.NodeID) bool { return l.reach.fails(worker, replica) }

// FeedersOf returns the followers that can feed a worker's copies: the fast ones, if there are any.
func (l *Links) FeedersOf(worker model.NodeID) []model.NodeID {
	feeders := slices.DeleteFunc(l.log.HealthyFollowers(), func(node model.NodeID) bool { return l.reach.fails(worker, node) })
	if fast := slices.DeleteFunc(slices.Clone(feeders), l.log.Raft.Slow); len(fast) > 0 {
		return fast
	}
	return feeders
}
