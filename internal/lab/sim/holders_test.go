package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Replies of verified epochs have reached no agent, and then every node that holds them restarts.
func TestRepliesComeOrAreToldThoughAllTheirHoldersRestart(t *testing.T) {
	t.Parallel()
	const deafFrom, deafUntil = 2 * time.Second, 5 * time.Second
	w := newWorld(1, nil)
	w.deafen(deafFrom, deafUntil)
	// New copies first wait for word from their twins, which is longer than this cluster takes to finish its jobs.
	w.linger = 2 * time.Second
	w.net.After(deafUntil, func() {
		for _, m := range w.journals {
			m.Kill()
			m.Start()
		}
		for _, m := range w.workers {
			m.Kill()
			m.Start()
		}
	})
	if violations := w.run().Violations; len(violations) > 0 {
		t.Error(violations)
	}
}

// No agent confirms its replies, so the copies hold each for as long as they must. Then their relay dies, and the wait begins again.
func TestDeafListenersDelayNoHashThoughARelayDies(t *testing.T) {
	t.Parallel()
	const deafFrom, diesAt, deafUntil = time.Second, 8 * time.Second, 18 * time.Second
	for seed := range uint64(4) {
		w := newWorld(seed, nil)
		w.deafen(deafFrom, deafUntil)
		w.net.After(diesAt, func() {
			relay := w.net.Node(model.NodeID(w.topology.Lanes[1].Replicas[0]))
			relay.Kill()
			w.net.After(deafUntil-diesAt, relay.Start)
		})
		var chained model.Epoch
		var chainedAt, stall time.Duration
		for at := deafFrom; at < deafUntil; at += 50 * time.Millisecond {
			w.net.After(at, func() {
				if now := w.journal.ledgers[0].Chained; now > chained {
					chained, chainedAt = now, at
				}
				stall = max(stall, at-chainedAt)
			})
		}
		if violations := w.run().Violations; len(violations) > 0 || stall > time.Second {
			t.Errorf("seed %d: no hash for %v; violations: %v", seed, stall, violations)
		}
	}
}
