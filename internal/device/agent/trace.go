package agent

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Trace is what an incarnation leaves behind, so that its successor can tell which commands it never started.
// It may be lost, but must never go back to an earlier value, or be read while its writer lives: a command could then run twice.
type Trace interface {
	// Left returns what an earlier incarnation wrote last, or nil.
	Left() *journalpb.Started
	Write(started *journalpb.Started) error
}

// trace must succeed before a command of that epoch starts. The first call has the epoch in which
// this incarnation took charge, and so covers the commands of all windows that earlier ones had.
func (a *Agent) trace(epoch model.Epoch) bool {
	if a.tracer != nil && epoch > a.traced {
		if err := a.tracer.Write(&journalpb.Started{Incarnation: a.outbox.source, ThroughEpoch: uint64(epoch)}); err != nil {
			a.stop(fmt.Errorf("cannot note the start of a command: %w", err))
		}
		a.traced = epoch
	}
	return !a.stopped
}
