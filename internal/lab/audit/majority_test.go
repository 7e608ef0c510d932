package audit

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
)

func TestALostMajorityLosesNothingThatWasArchived(t *testing.T) {
	t.Parallel()
	recorder := trace.NewRecorder("", 0)
	trials.LostMajority(t.Context(), recorder, t.TempDir(), os.Args[0])
	for _, trial := range recorder.Trace().Trials {
		if trial.Got != trial.Want {
			t.Errorf("%s: got %s, want %s", trial.What, trial.Got, trial.Want)
		}
	}
}
