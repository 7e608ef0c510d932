package audit

import (
	"flag"
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/test/tier"
)

var (
	kitFaults = flag.Int("kit.faults", 0, "draw so many faults for the provider kit's trial")
	kitSeed   = flag.Uint64("kit.seed", 1, "the seed of those")
)

func TestEquipmentThatRunsOnHasEachCircuitOnceAndAlone(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	recorder, kit := trace.NewRecorder("", 0), &trials.Kit{Dir: t.TempDir(), Binary: os.Args[0], Faults: *kitFaults, Seed: *kitSeed}
	kit.Try(t.Context(), recorder)
	wantAllAsExpected(t, recorder)
	all, listed := kit.Runs()
	t.Logf("%d circuits ran, %d of them in lists", all, listed)
}
