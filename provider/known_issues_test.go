package provider

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// An outage revokes the window, and its cell then takes no more results.
func TestResultsThatWereReturnedGoBeforeAnOutage(t *testing.T) {
	knownbug.Fails(t, "the outage is reported with 0 of 10 outcomes")
	const takes = 3 * time.Second
	onBench(t, 16, taking(takes, 0), func(b *bench) {
		go func() {
			time.Sleep(takes + 7*runner.PollInterval/2) // between two polls, while the first shots are passed on
			if err := b.Control(b.now(), &reprisev1.ControlDeviceRequest{Target: "lab/chip", Action: "fail"}); err != nil {
				t.Error(err)
			}
			if time.Sleep(runner.PollInterval); len(b.outages) > 0 && len(b.outcomes) < 10 {
				t.Errorf("the outage is reported with %d of 10 outcomes", len(b.outcomes))
			}
		}()
		b.turn(1, 2*takes, 10, `"shots": 8192, "stream": true`)
	})
}
