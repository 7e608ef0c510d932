package audit

import (
	"os"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestAStampedeLosesAndDoublesNothing(t *testing.T) {
	tier.RealClock(t)
	var c cluster
	defer c.close()
	if err := c.open(t.Context(), &Options{Dir: t.TempDir(), Binary: os.Args[0]}); err != nil {
		t.Fatal(err)
	}
	recorder := trace.NewRecorder("", 0)
	for _, s := range []trials.Stampede{{For: 4 * time.Second}, {For: 2 * time.Second, Messages: true}} {
		s.Try(t.Context(), recorder, c.api, os.Args[0], nil)
	}
	for _, trial := range recorder.Trace().Trials {
		if trial.Check == trace.Timing { // That says more about this machine than about the code.
			t.Logf("%s: %s", trial.What, trial.Got)
		} else if trial.Got != trial.Want {
			t.Errorf("%s: got %s, want %s", trial.What, trial.Got, trial.Want)
		}
	}
}
