package sim

import (
	"testing"
	"time"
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
