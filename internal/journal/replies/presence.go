package replies

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// LongestTransit is how long copies keep a reply that a relay has, and its listener has not confirmed.
	LongestTransit = 6 * time.Second

	// GreetEvery paces Presence.Greet.
	GreetEvery = 500 * time.Millisecond
	// A relay is present for presentFor after a greeting that a majority has answered. A witness
	// calls it silent only after silentAfter, so that a majority cannot say so of one that is present.
	presentFor, silentAfter = 2 * time.Second, 3 * time.Second
)

// Presence lets listeners tell a relay that is down, and so drops nothing, from one that only they cannot reach.
// Each relay greets the control lane's replicas, which are the witnesses.
type Presence struct {
	began    time.Duration
	self     model.NodeID
	topology *journalpb.Topology
	// heard holds when each relay last greeted this one, and answered the latest greeting that each witness has answered.
	heard, answered map[model.NodeID]time.Duration
	// This relay has been present from since, and is until until.
	since, until time.Duration
}

// NewPresence is for a relay that starts now.
func NewPresence(now time.Duration) Presence {
	return Presence{began: now, since: now, until: now, heard: map[model.NodeID]time.Duration{}, answered: map[model.NodeID]time.Duration{}}
}

func witnessesOf(topology *journalpb.Topology) []uint32 {
	if len(topology.GetLanes()) == 0 {
		return nil
	}
	return topology.Lanes[model.ControlLane].Replicas
}

// ofMajority returns the latest time that a majority of the witnesses has reached, and the latest of all.
func ofMajority(witnesses []uint32, timeOf func(model.NodeID) time.Duration) (reached, latest time.Duration) {
	if len(witnesses) == 0 {
		return 0, 0
	}
	times := make([]time.Duration, len(witnesses))
	for i, witness := range witnesses {
		times[i] = timeOf(model.NodeID(witness))
	}
	slices.Sort(times)
	return times[(len(times)-1)/2], times[len(times)-1]
}

func isRelay(topology *journalpb.Topology, id model.NodeID) bool {
	for _, node := range topology.GetNodes() {
		if model.NodeID(node.Id) == id {
			return true
		}
	}
	return false
}

// stampOf returns when the Listen that m answers was sent.
func stampOf(m *meshpb.Listening, now time.Duration) time.Duration {
	if stamp := time.Duration(m.Stamp); stamp <= now {
		return stamp
	}
	return 0 // It answers an earlier run of this node.
}

// Greet shows the witnesses that this relay lives.
func (p *Presence) Greet(env actor.Env, topology *journalpb.Topology) {
	p.self, p.topology = env.Self().Node, topology
	if !isRelay(topology, p.self) {
		return // Listeners have stopped watching it.
	}
	greeting := &meshpb.Listen{Stamp: int64(max(env.Uptime(), 1))}
	for _, witness := range witnessesOf(topology) {
		env.Send(actor.Addr{Node: model.NodeID(witness), Port: actor.PortMain}, greeting)
	}
}

// Greeted notes a relay's greeting.
func (p *Presence) Greeted(relay model.NodeID, now time.Duration) { p.heard[relay] = now }

// Answered notes a witness's answer.
func (p *Presence) Answered(witness model.NodeID, m *meshpb.Listening, now time.Duration) {
	p.answered[witness] = max(p.answered[witness], stampOf(m, now))
	if now > p.until {
		p.since = now
	}
	if reached, _ := ofMajority(witnessesOf(p.topology), func(id model.NodeID) time.Duration { return p.answered[id] }); reached > 0 {
		p.until = max(p.until, reached+presentFor)
	}
}

// MayLetGo reports whether this relay has been present for all of the last LongestTransit.
func (p *Presence) MayLetGo(now time.Duration) bool {
	return now <= p.until && now-p.since >= LongestTransit
}

// Silent returns the relays that this one, if it is a witness, has not heard of late.
func (p *Presence) Silent(now time.Duration) (silent []uint32) {
	if !slices.Contains(witnessesOf(p.topology), uint32(p.self)) {
		return nil
	}
	for _, node := range p.topology.Nodes {
		if now-max(p.began, p.heard[model.NodeID(node.Id)]) > silentAfter {
			silent = append(silent, node.Id)
		}
	}
	return silent
}
