package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// The worker that has stayed up enlists first with the control lane's new leader, which then waits to hear from the rest before it moves any.
func TestWorkersThatRestartWithTheJournalGetTheirShardsBackAtOnce(t *testing.T) {
	t.Parallel()
	w := calmWorld(0, func(w *world) bool { return len(w.workers) == 3 })
	for _, m := range w.journals {
		m.Kill()
		w.net.After(time.Second, m.Start)
	}
	for _, n := range w.workers[1:] {
		n.Kill()
	}
	enlisted := false
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		enlisted = enlisted || is[*meshpb.Roster](msg)
		return true
	})
	for !enlisted {
		w.net.Run(10 * time.Millisecond)
	}
	for _, n := range w.workers[1:] {
		n.Start()
	}
	w.net.Run(1500 * time.Millisecond)
	for _, shard := range w.laneStatus(1).Shards {
		if len(shard.Workers) < 2 {
			t.Fatalf("shard %d runs on %v", shard.Shard, shard.Workers)
		}
	}
}
