package replies

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func threeRelays() *journalpb.Topology {
	topology := &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}}
	for i := range 3 {
		id := uint32(model.NodeOf(model.Journal, i+1))
		topology.Nodes, topology.Lanes[0].Replicas = append(topology.Nodes, &journalpb.JournalNode{Id: id}), append(topology.Lanes[0].Replicas, id)
	}
	return topology
}

func TestAListenerTellsOfALossOnlyIfARelayMayHaveLetGo(t *testing.T) {
	const from, forever = 2 * time.Second, time.Hour
	for name, c := range map[string]struct {
		// The first relay does not answer for away. If it is down, the others call it silent. If the listener stalls, none answers.
		away                   time.Duration
		down, restarts, stalls bool
		lost                   bool
	}{
		"a relay that is down for good":                 {away: forever, down: true},
		"one that is down for long":                     {away: 20 * time.Second, down: true, restarts: true},
		"one that is cut off briefly, and restarts":     {away: 4 * time.Second, restarts: true},
		"one that is cut off, and restarts":             {away: 7 * time.Second, restarts: true, lost: true},
		"one that is cut off, and has kept everything":  {away: 7 * time.Second},
		"one that is cut off for good":                  {away: forever, lost: true},
		"a listener that stalls":                        {away: 20 * time.Second, stalls: true},
		"a listener that stalls while a relay restarts": {away: 7 * time.Second, stalls: true, restarts: true, lost: true},
	} {
		var all Relays
		env, topology, lost := actortest.NewEnv(actor.Addr{}), threeRelays(), false
		answer := func(relay int, stream uint64, stamp time.Duration, silent ...uint32) {
			m := &meshpb.Listening{Stamp: int64(stamp), Probe: &meshpb.Outputs{Batch: &meshpb.Batch{Stream: stream, First: 1}}, Silent: silent}
			lost = all.Answered(env, model.NodeID(topology.Nodes[relay].Id), m) || lost
		}
		for env.Clock = time.Second; env.Clock < 40*time.Second; env.Clock += GreetEvery {
			if c.stalls && env.Clock == from+GreetEvery {
				env.Clock = from + c.away
				answer(0, 1, from) // It has waited in a buffer.
			}
			lost = all.Renew(env, topology, nil) || lost
			var silent []uint32
			switch now := env.Clock; {
			case now <= from || now >= from+c.away && !c.restarts:
				answer(0, 1, now)
			case now >= from+c.away:
				answer(0, 2, now)
			case c.down && now > from+silentAfter:
				silent = []uint32{topology.Nodes[0].Id}
			}
			answer(1, 1, env.Clock, silent...)
			answer(2, 1, env.Clock, silent...)
		}
		if lost != c.lost {
			t.Errorf("%s: told of a loss: %v", name, lost)
		}
	}
}

func TestARelayLetsGoOnlyWhileAMajorityHasHeardItThroughout(t *testing.T) {
	topology := threeRelays()
	self, other := model.NodeID(topology.Nodes[0].Id), model.NodeID(topology.Nodes[1].Id)
	env, p := actortest.NewEnv(actor.Addr{Node: self}), NewPresence(0)
	for _, step := range []struct {
		length        time.Duration
		heard, letsGo bool
	}{{LongestTransit - time.Second, true, false}, {2 * time.Second, true, true}, {silentAfter, false, false}, {time.Second, true, false}, {LongestTransit, true, true}} {
		for until := env.Clock + step.length; env.Clock < until; {
			env.Clock += GreetEvery
			p.Greet(env, topology)
			m := &meshpb.Listening{Stamp: int64(env.Clock)}
			if p.Answered(self, m, env.Clock); step.heard {
				p.Answered(other, m, env.Clock)
			}
		}
		if p.MayLetGo(env.Clock) != step.letsGo {
			t.Errorf("at %v, it lets go: %v", env.Clock, !step.letsGo)
		}
	}
}
