package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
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

// Simulated copies take no time, so their reports are given a load.
func TestWorkersThatAreKilledInTurnEachStartFromANewCheckpoint(t *testing.T) {
	t.Parallel()
	const firstKill, mostEpochs = 4 * time.Second, 150
	w := newWorld(1, nil)
	w.calm, w.crew, w.linger = true, 3, 8*time.Second
	w.tune = func(s *lane.Settings) { s.CheckpointEvery, s.Epoch = time.Minute, 10*time.Millisecond }
	w.net.After(firstKill-time.Second, func() {
		w.client.submitProgram(compiled("calling.star", []byte(callingLoop))(), &reprisev1.JobSpec{Parts: 1, Links: []string{"calibration"}})
		w.client.spared = append(w.client.spared, w.client.jobs[len(w.client.jobs)-1])
	})
	for i := range 3 {
		w.net.After(firstKill+time.Duration(i)*2500*time.Millisecond, func() {
			w.workers[i].Kill()
			w.net.After(1900*time.Millisecond, w.workers[i].Start)
		})
	}
	started := 0
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.Report:
			m.Millicores = 20
			proto.Size(m)
		case *meshpb.FoundCheckpoint:
			if w.net.Now() > firstKill && to.Node.Role() == model.Worker {
				if started++; m.Checkpoint.GetEpoch()+mostEpochs < m.VerifiedEpoch {
					t.Errorf("%v starts from epoch %d of %d", to, m.Checkpoint.GetEpoch(), m.VerifiedEpoch)
				}
			}
		}
		return true
	})
	if mustKeepPromises(t, w); started < 3*model.ShardsPerLane {
		t.Errorf("only %d copies started", started)
	}
}
