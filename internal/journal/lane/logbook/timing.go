package logbook

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

// timedEntries cover a second at the shortest beat.
const timedEntries = 4096

// timing has the times of stages.
type timing struct {
	// openedAt is when the open entry took its first input of a stream, or 0.
	openedAt time.Duration
	// recent holds when each of the latest entries was proposed, by its index.
	recent [timedEntries]time.Duration
}

func (t *timing) admitted(env actor.Env) {
	if t.openedAt == 0 {
		t.openedAt = env.Uptime()
	}
}

func (t *timing) proposed(lane model.LaneID, index uint64, now time.Duration) {
	if t.openedAt != 0 && lane != model.ControlLane {
		stages.Beat.Took(now - t.openedAt)
	}
	t.openedAt, t.recent[index%timedEntries] = 0, now
}

func commitStage(lane model.LaneID) stages.Stage {
	if lane == model.ControlLane {
		return stages.ControlCommit
	}
	return stages.Commit
}

// TimeVouch notes that a copy has run this term's entries through an index. One too old to be remembered counts as the oldest that is.
// It returns how long ago that was proposed, or 0 if it cannot tell.
func (w *Writer) TimeVouch(index uint64) (took time.Duration) {
	if index > w.proposed {
		return 0
	}
	if w.proposed-index >= timedEntries {
		index = w.proposed + 1
	}
	if at := w.timing.recent[index%timedEntries]; at != 0 {
		took = w.env.Uptime() - at
		stages.Vouch.Took(took)
	}
	return took
}
