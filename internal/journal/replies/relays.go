package replies

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// doubtAfter is a little less than LongestTransit, as the two are measured on different nodes.
	doubtAfter = LongestTransit - 500*time.Millisecond
	// tellAfter is how long a listener that reaches other relays waits for one that is in doubt.
	tellAfter = 5 * time.Second
)

// Relays is a listener's side of all the relays. The zero value is ready for use.
type Relays struct {
	// Latest is the loss that was last reported.
	Latest Loss

	accounts map[model.NodeID]*account
	routes   routes
	topology *journalpb.Topology
	// answered is the time of the latest renewal that any relay has answered.
	answered time.Duration
}

// account says how far a listener can be sure of one relay.
type account struct {
	Receiver
	// At safe, the listener had all that the relay had, or the relay was not present.
	safe time.Duration
	// doubted is 0, unless the relay may have let go of replies that have not come.
	doubted time.Duration
	// silentTo holds the latest renewal in answer to which each witness called it silent.
	silentTo map[model.NodeID]time.Duration
}

func (all *Relays) of(relay model.NodeID, now time.Duration) *account {
	a := all.accounts[relay]
	if a == nil {
		if all.accounts == nil {
			all.accounts = map[model.NodeID]*account{}
		}
		a = &account{safe: now, silentTo: map[model.NodeID]time.Duration{}}
		all.accounts[relay] = a
	}
	if a.doubted == 0 && now-a.safe > doubtAfter {
		a.doubted = now
	}
	return a
}

// Announce asks for the replies to some more addresses, ahead of the next renewal.
func (all *Relays) Announce(env actor.Env, topology *journalpb.Topology, addresses []uint64) {
	all.routes.ask(env, topology, &meshpb.Listen{Addresses: addresses, Stamp: 1})
}

// Rest takes the place of Renew while the listener has no address. The relays will forget it, and nobody misses what they drop.
func (all *Relays) Rest() { *all = Relays{routes: all.routes} }

// Renew asks for the replies to all of the listener's addresses, at least twice a second. It reports whether some may be lost for good.
func (all *Relays) Renew(env actor.Env, topology *journalpb.Topology, addresses []uint64) (lost bool) {
	now := env.Uptime()
	all.topology = topology
	if all.routes == nil {
		all.routes = routes{}
	}
	all.routes.renew(env.Self().Node, topology)
	all.routes.ask(env, topology, &meshpb.Listen{Addresses: addresses, Stamp: int64(max(now, 1))})
	if len(all.accounts) == 0 {
		return false // One that has never reached the cluster has asked it nothing.
	}
	for _, node := range topology.GetNodes() {
		all.of(model.NodeID(node.Id), now)
	}
	for relay, a := range all.accounts {
		switch {
		case !isRelay(topology, relay):
			lost = lost || a.doubted != 0
			if a.doubted = 0; now-a.safe > doubtAfter {
				delete(all.accounts, relay)
			}
		case a.doubted == 0:
		case now-all.answered > silentAfter:
			a.doubted = now // It is the listener that is cut off, and the relay may well have kept everything.
		case now-a.doubted >= tellAfter:
			lost, a.doubted = true, 0
		}
	}
	if lost {
		all.Latest = AllBefore(now)
	}
	return lost
}

// Sure reports whether every reply that a copy has let go of has come, or its loss has been reported.
func (all *Relays) Sure(now time.Duration) bool {
	for _, node := range all.topology.GetNodes() {
		if len(all.accounts) == 0 || all.of(model.NodeID(node.Id), now).doubted != 0 {
			return false
		}
	}
	return true
}

// Take returns the outputs of a relay's message that are in their turn, and whether replies may be lost for good.
func (all *Relays) Take(env actor.Env, relay model.NodeID, m *meshpb.Outputs) (outputs []*meshpb.Output, lost bool) {
	a := all.of(relay, env.Uptime())
	forgot := a.doubted != 0 && m.GetBatch() != nil && m.Batch.Stream != a.stream
	if outputs, lost = a.Take(ByWayOf(env, all.routes[relay].via), m); forgot {
		lost, a.doubted, a.Latest = true, 0, AllBefore(env.Uptime())
	}
	// Before 0, this node had not started.
	if lost = lost && a.Latest.Before >= 0; lost {
		all.Latest = a.Latest
	}
	return outputs, lost
}

// Answered takes a relay's answer to Renew or Announce, and reports whether replies may be lost for good.
func (all *Relays) Answered(env actor.Env, relay model.NodeID, m *meshpb.Listening) (lost bool) {
	if all.routes != nil {
		all.routes.answered(relay, model.NodeID(m.Via))
	}
	_, lost = all.Take(env, relay, m.Probe)
	now := env.Uptime()
	stamp := stampOf(m, now)
	all.answered = max(all.answered, stamp)
	// An answer may have waited while the listener was stalled, so it speaks only for the time of its question.
	if a := all.accounts[relay]; a.Has(m.Probe.GetBatch()) && stamp > a.safe {
		a.safe, a.doubted = stamp, 0
	}
	for _, silent := range m.Silent {
		a := all.of(model.NodeID(silent), now)
		a.silentTo[relay] = max(a.silentTo[relay], stamp)
		reached, latest := ofMajority(witnessesOf(all.topology), func(id model.NodeID) time.Duration { return a.silentTo[id] })
		if latest-reached <= silentAfter-presentFor {
			a.safe = max(a.safe, reached)
		}
	}
	return lost
}
