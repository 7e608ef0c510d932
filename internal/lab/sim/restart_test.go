package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/lane"
)

var tickingJob = compiled("ticking.star", []byte(`
def main(args):
    while True:
        emit("t", now())
        sleep(0)
`))

// The checkpoint lies near the far end of the margin, and no relay remembers how far the replies have come.
func TestVerificationGoesOnAfterEverythingRestartsFromAnOldCheckpoint(t *testing.T) {
	t.Parallel()
	w := cast(0, nil)
	w.tune = func(s *lane.Settings) { s.Epoch, s.CheckpointEvery = 10*time.Millisecond, 15*time.Second }
	w.start()
	w.net.Run(100 * time.Millisecond)
	w.client.submitProgram(tickingJob(), &reprisev1.JobSpec{})
	w.client.jobs[1].ending = true
	w.net.Run(28 * time.Second)
	_, restore := w.powerCut()
	restore()
	w.net.Run(3 * time.Second)
	for range 8 {
		if books := w.journal.ledgers[0]; books.Seal.Epoch > books.Chained+100 {
			t.Fatalf("at %v, epoch %d is sealed and %d verified", w.net.Now(), books.Seal.Epoch, books.Chained)
		}
		w.net.Run(time.Second)
	}
	if len(w.result.Violations) > 0 {
		t.Error(w.result.Violations)
	}
}
