package gateway

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAScriptsStateIsConfirmedOnAnIdleCluster(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	job := must(c.operator.Submit(ctx, must(record.Submission(record.Manifest{Format: record.Version, Main: "fit.py"}, &reprisev1.JobSpec{}))))
	eventually(t, "the script to read as interrupted", func() bool { return must(c.operator.Job(ctx, job.Id)).ShownState == record.Interrupted })
	time.Sleep(3*logbook.BusyFor + stateWait) // Epochs are long by then, and no look from before counts.
	// A stalled machine may rightly leave an answer unconfirmed.
	const wanted = 5
	inARow := 0
	eventually(t, "confirmed states in a row", func() bool {
		time.Sleep(2 * logbook.IdleEpoch) // The question then comes as an epoch begins, and waits longest.
		if inARow++; must(c.operator.Job(ctx, job.Id)).Unconfirmed {
			t.Log("an answer was not confirmed")
			inARow = 0
		}
		return inARow == wanted
	})
}
