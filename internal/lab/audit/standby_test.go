package audit

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/test/tier"
)

// What waits for a lease is left to the scenario and the simulator.
func TestTwoMachinesPassTheirDevicesBackAndForthUnnoticed(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	recorder := trace.NewRecorder("", 0)
	(&trials.Standby{Dir: t.TempDir(), Binary: os.Args[0], Brief: true}).Try(t.Context(), recorder)
	wantAllAsExpected(t, recorder)
}
