package bench

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestTheFloorHasTheRunsRoundTrip(t *testing.T) {
	tier.RealClock(t)
	w, err := workload.Load("../../../workloads/small.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	w.SetDuration(3)
	// The generator would wait long for the replies to inputs that an ended job rejects.
	w.Events = nil
	for _, c := range w.Classes {
		c.LifetimeS = 0
	}
	const trip = 10 * time.Millisecond
	report, err := Run(t.Context(), Options{
		Workload: w, Binary: os.Args[0], Shape: local.Shape{Lanes: 2}, RoundTrip: trip, OutsideFaults: true,
		FloorOptions: FloorOptions{Floor: true}, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	if report.ChecksFailed > 0 || report.FloorP99MS < ms(5*trip) || report.StoppedFloorP99MS < ms(5*trip) {
		t.Error("the run failed", report.WriteText(t.Output()))
	}
	for _, f := range report.Floor {
		if min(f.Running.P50MS, f.Stopped.P50MS) < ms(2*trip) {
			t.Errorf("a floor is %+v", f)
		}
	}
}

func TestTheFloorOfAGivenClusterNeedsStations(t *testing.T) {
	if _, err := Run(t.Context(), Options{Cluster: t.TempDir(), FloorOptions: FloorOptions{Floor: true}}); err == nil || !strings.Contains(err.Error(), "--stations") {
		t.Error(err)
	}
}
