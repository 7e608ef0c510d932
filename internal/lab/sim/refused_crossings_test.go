package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Every copy of one cell sends a crossing that no lane takes, as a bug would have it, until that is mended.
func TestACrossingThatIsAlwaysRefusedStallsOnlyItsShardAndIsNotLost(t *testing.T) {
	t.Parallel()
	const mendedAt = 12 * time.Second
	w := newWorld(1, nil)
	w.calm = true
	var bad model.CellID
	var troubled []uint32
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Trouble); ok && strings.Contains(m.Cause, "the journal refused a message of") {
			troubled = append(troubled, m.Shard)
		}
		for _, run := range crossingRuns(msg) {
			if now := w.net.Now(); now > time.Second && now < mendedAt && (bad == 0 || run.Cell == bad) {
				bad = run.Cell
				run.Bodies[0][len(run.Bodies[0])-1]++
			}
		}
		return true
	})
	mustKeepPromises(t, w)
	slices.Sort(troubled)
	if troubled = slices.Compact(troubled); !slices.Equal(troubled, []uint32{uint32(bad.Shard())}) {
		t.Errorf("%v was refused, and shards %v say so", bad, troubled)
	}
}

// crossingRuns returns the runs of a message that bring the bodies of crossings.
func crossingRuns(msg any) []gate.Run {
	m, _ := msg.(*meshpb.Vouch)
	return slices.DeleteFunc(slices.Collect(gate.Runs(m)), func(run gate.Run) bool { return run.Channel == gate.Replies || len(run.Bodies) == 0 })
}

func keepRuns(m *meshpb.Vouch, keep func(channel uint32) bool) {
	kept := new(meshpb.Vouch)
	for run := range gate.Runs(m) {
		if keep(run.Channel) {
			run.AddTo(kept)
		}
	}
	m.Runs, m.Bodies = kept.Runs, kept.Bodies
}
