package bench

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/test/tier"
)

// Each handler spans many epochs, so most terminations come in the middle of one.
func TestAJobThatIsTerminatedInMidHandlerPassesItsChecks(t *testing.T) {
	tier.RealClock(t)
	w, err := workload.Load("testdata/long_steps.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	// Its few results fall into the outages' gaps, which check 5 counts.
	report, err := Run(t.Context(), Options{Workload: w, Binary: os.Args[0], Dir: t.TempDir(), OutsideFaults: true, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range report.Checks[:check.Order] {
		if result.Violations > 0 {
			t.Errorf("check %d failed: %q", result.Check, result.Examples)
		}
	}
}
