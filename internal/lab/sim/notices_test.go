package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var replyingJob = compiled("replying.star", []byte(`
def main(args):
    m = recv(kind = "client")
    while True:
        reply(m.origin, 1)
        sleep(0.05)
`))

// newReplying runs a job that keeps replying to nobody.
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

// The first leaders tell of what the power cut may have lost. A copy that starts later is no cause for another notice.
func TestNoLossIsToldOfEpochsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for after := time.Second; after <= 7*time.Second; after += after / 2 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			t.Parallel()
			w := newReplying(300 * time.Millisecond)
			deaf := true // so that the copies still owe replies from before their checkpoints
			w.drop(func(_, _ actor.Addr, msg any) bool { return deaf && bringsReplies(msg) })
			w.net.Run(4 * time.Second)
			deaf = false
			var told, skipped uint64
			lacks, sent := map[[2]uint64]uint64{}, map[uint32]uint64{}
			w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
				// What a term lacks from its start was delivered before it. Whatever it comes to lack later has been given up.
				if m, ok := msg.(*meshpb.Replies); ok {
					term := [2]uint64{uint64(m.Lane), m.Term}
					if first, met := lacks[term]; !met {
						if lacks[term] = m.Lacks; m.Lacks > sent[m.Lane] {
							skipped = max(skipped, m.Lacks)
						}
					} else if m.Lacks > first {
						told = max(told, m.Lacks)
					}
					sent[m.Lane] = max(sent[m.Lane], m.Through)
				}
				return true
			})
			_, restore := w.powerCut()
			cutAt := uint64(w.journal.ledgers[0].Seal.Epoch)
			restore()
			w.net.Run(after)
			w.workers[0].Kill()
			w.workers[0].Start()
			w.net.Run(20 * time.Second)
			if told == 0 || max(told, skipped) > cutAt || len(w.result.Violations) > 0 {
				t.Errorf("the power was cut in epoch %d, and a loss is told through %d; violations: %v", cutAt, max(told, skipped), w.result.Violations)
			}
		})
	}
}
