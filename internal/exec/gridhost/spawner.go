package gridhost

import (
	"log/slog"

	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// diskReserve is left to the log.
const diskReserve = 2 * wal.DefaultReserveBytes

// Spawner starts the grid hosts of one run of a journal node.
type Spawner struct {
	// TelemetryBytes bounds the cache of the grid's records; 0 means the default.
	TelemetryBytes int64
	// ContainsPanics keeps a panic in the grid from ending the node. A simulator wants it to show.
	// So it is off there, and every real node sets it, to keep its lanes going. Gain not measured
	// (journal/bugs/checkpoint-takes-every-worker-down.md).
	ContainsPanics bool
	// Changes is what the grid passes to the catalog.
	Changes history.Changes

	// records outlasts each host.
	records *cache.Store
}

// Spawn starts a host at PortGrid.
func (s *Spawner) Spawn(env actor.Env, fs disk.FS) {
	if s.records == nil {
		s.records = cache.Start(env, fs, s.TelemetryBytes)
	}
	records := s.records
	env.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
		h := New(env, records, &s.Changes, s.ContainsPanics)
		h.files = spill.New(fs, diskReserve, slog.New(slog.DiscardHandler))
		return h
	})
}
