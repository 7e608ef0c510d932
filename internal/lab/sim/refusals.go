package sim

import (
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// noteRefusal catches a leader that makes an entry which its ledger refuses. The lane may go on under the next, and hide the bug.
func (w *world) noteRefusal(from, _ actor.Addr, msg any) {
	if refused, ok := msg.(lane.Refused); ok {
		w.violated(Progress, "%s made an entry that its ledger refuses: %v", from.Node, refused.Cause)
	}
}
