package audit

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestALostMajorityLosesNothingThatWasArchived(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	recorder := trace.NewRecorder("", 0)
	trials.LostMajority(t.Context(), recorder, t.TempDir(), os.Args[0])
	wantAllAsExpected(t, recorder)
}

func TestNoCommandRunsTwiceThroughALoss(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	recorder := trace.NewRecorder("", 0)
	for _, restore := range []bool{false, true} {
		trials.Loss{Restore: restore, Dir: t.TempDir(), Binary: os.Args[0]}.Try(t.Context(), recorder)
	}
	wantAllAsExpected(t, recorder)
}

func wantAllAsExpected(t *testing.T, recorder *trace.Recorder) {
	for _, trial := range recorder.Trace().Trials {
		if trial.Got != trial.Want {
			t.Errorf("%s: got %s, want %s", trial.What, trial.Got, trial.Want)
		}
	}
}
