package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var replyingJob = compiled("replying.star", []byte(`
def main(args):
    m = recv(kind = "client")
    while True:
        reply(m.origin, 1)
        sleep(0.05)
`))

// newReplying runs a job that keeps replying to nobody, so that relays hold each reply for as long as they may.
func newReplying(checkpointEvery time.Duration) *world {
	w := cast(0, nil)
	w.tune = func(s *lane.Settings) { s.Epoch, s.CheckpointEvery = 10*time.Millisecond, checkpointEvery }
	w.start()
	w.net.Run(100 * time.Millisecond)
	w.client.submitProgram(replyingJob(), &reprisev1.JobSpec{})
	job := w.client.jobs[1]
	job.ending = true
	w.net.Run(time.Second)
	w.client.messagePart(job, 0, model.FlagWantReply)
	return w
}

// onOutputs visits what copies send towards their relays.
func (w *world) onOutputs(visit func(*meshpb.Outputs)) {
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		if tentative, ok := msg.(*meshpb.Tentative); ok {
			msg = tentative.Outputs
		}
		if m, _ := msg.(*meshpb.Outputs); m != nil && from.Node.Role() == model.Worker {
			visit(m)
		}
		return true
	})
}

// The first copies tell of what the power cut may have lost. They lose nothing later, so those that join them have nothing to tell.
func TestNoLossIsToldOfEpochsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for after := time.Second; after <= 7*time.Second; after += after / 2 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			w := newReplying(300 * time.Millisecond)
			w.net.Run(4 * time.Second)
			var told uint64
			w.onOutputs(func(m *meshpb.Outputs) { told = max(told, m.Batch.GetLossEpoch()) })
			_, restore := w.powerCut()
			cutAt := uint64(w.journal.ledgers[0].Seal.Epoch)
			restore()
			w.net.Run(after)
			w.workers[0].Kill()
			w.workers[0].Start()
			w.net.Run(20 * time.Second)
			if told == 0 || told > cutAt || len(w.result.Violations) > 0 {
				t.Errorf("the power was cut in epoch %d, and a loss is told through %d; violations: %v", cutAt, told, w.result.Violations)
			}
		})
	}
}

// To answer for the earlier replies too would hold up verification, for which its worker would be judged slow.
func TestACopyThatGoesBackAnswersForNoEarlierReplies(t *testing.T) {
	t.Parallel()
	w := newReplying(4 * time.Second)
	cut, wentBack := false, false
	// Replies leave on one copy's word, and are still to be audited when the power is cut.
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		switch msg.(type) {
		case *meshpb.Claims, *meshpb.Audit:
			return cut
		}
		return true
	})
	w.net.Run(9 * time.Second)
	_, restore := w.powerCut()
	job := w.client.jobs[1].job
	cell := model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
	origin := w.journal.ledgers[cell.Lane()].Checkpoints[cell.Shard()].GetEpoch()
	w.tamper = append(w.tamper, func(_, to actor.Addr, msg any) bool {
		found, ok := msg.(*meshpb.FoundCheckpoint)
		wentBack = wentBack || ok && to.Port == actor.ShardPort(cell.Lane(), cell.Shard()) && found.Checkpoint.GetEpoch() < origin
		return true
	})
	earliest := replies.Never
	w.onOutputs(func(m *meshpb.Outputs) { earliest = min(earliest, replies.Earliest(m.Outputs)) })
	cut = true
	restore()
	w.net.Run(12 * time.Second)
	if !wentBack || earliest <= model.Epoch(origin) || earliest == replies.Never || len(w.result.Violations) > 0 {
		t.Errorf("copies began at epoch %d, and sent replies from %d on; went back: %t; violations: %v", origin, earliest, wentBack, w.result.Violations)
	}
}
