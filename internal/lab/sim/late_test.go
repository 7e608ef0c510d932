package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// A researcher sends a message, and repeats it after a long break. By then the lanes have let go of those to ended jobs.
func TestARetryAfterALongBreakIsRecognised(t *testing.T) {
	t.Parallel()
	w := newWorld(2, nil)
	w.start()
	w.net.Run(time.Second)
	service := w.client.jobs[0]
	w.client.message(service)
	late := w.client.messages[len(w.client.messages)-1]

	// The service counts as ending, and so outlives the others.
	service.ending = true
	w.client.finish()
	w.net.Run(5 * time.Second)
	w.clocks.skipped = 2 * ledger.RetryPeriod
	w.setClocks(w.clocks.skipped, w.net.Nodes())
	w.net.RunUntil(time.Minute, func() bool { return w.trueTime()-w.clocks.last < model.Time(time.Second) })
	// Lanes sweep their streams every 512 epochs, and ask about ended jobs every 30 s.
	swept := late.Cell.Lane()
	through := w.journal.ledgers[swept].Seal.Epoch + 600
	w.net.RunUntil(10*time.Minute, func() bool { return w.journal.ledgers[swept].Seal.Epoch > through })
	w.net.Run(31 * time.Second)
	var remembered []uint64
	for _, l := range w.journal.ledgers {
		remembered = append(remembered, l.Streams.IdleJobs()...)
	}
	if !slices.Equal(remembered, []uint64{service.job.Id}) || len(w.client.messages) < 10 {
		t.Errorf("after %d messages, the lanes remember clients of jobs %v", len(w.client.messages), remembered)
	}
	w.client.send(late.Input, 0)
	w.net.Run(time.Second)
	if service.ending = false; w.settle() {
		w.check()
	}
	for _, v := range w.result.Violations {
		t.Errorf("%s: %s", v.Promise, v.Detail)
	}
}
