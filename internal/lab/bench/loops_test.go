package bench

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/loops"
	"github.com/reprise-grid/reprise/test/tier"
)

// TestLoops runs the benchmark's program on real processes, and then programs with a planted fault, which must be found in every job.
func TestLoops(t *testing.T) {
	tier.RealClock(t)
	options := &Options{Binary: os.Args[0], Dir: t.TempDir(), Progress: t.Output()}
	plan := loops.Plan{Seed: 1, Jobs: 5, Duration: time.Second, DeviceTime: time.Millisecond}
	err := onCluster(t.Context(), options, func(r *run) (bool, error) {
		for _, plant := range []struct{ right, wrong, finding string }{
			{},
			{`{"theta": theta})`, `{"theta": theta + 1e-12 * min(iterations, 1)})`, "command 2 on"},
			{`"iterations": iterations}`, `"iterations": iterations + 1}`, "must return"},
			{`emit("energy", energy)`, `fail("planted")`, "planted"},
		} {
			report, err := r.runLoops(t.Context(), plan, strings.Replace(loops.Program, plant.right, plant.wrong, 1))
			switch {
			case err != nil:
				return false, err
			case plant.finding == "" && (report.WrongJobs > 0 || report.Iterations == 0 || report.P99MS <= 0):
				t.Errorf("the right program gave %+v", report)
			case plant.finding != "" && (report.WrongJobs != plan.Jobs || !strings.Contains(report.Examples[0], plant.finding)):
				t.Errorf("with %s, got %+v, want %q in every job", plant.wrong, report, plant.finding)
			}
		}
		return true, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
