package bench

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestRecoveryLastsUntilTheLastSlowSecond(t *testing.T) {
	p99 := []Millis{10, 900, 900, 20, 51, 50, 0, 10, 700, 700}
	for _, c := range []struct {
		fromS, toS float64
		want       string
	}{
		{2.5, 8.4, "2.5"}, // A quick second between slow ones is no recovery, and the next disturbance's are not its own.
		{5, 8, "0"},
		{1, 5, "1e+09"},
		{7, 10, "1e+09"},
		{8.5, 9.9, "none"},
	} {
		got := "none"
		if s := recovery(p99, c.fromS, c.toS); s != nil {
			got = fmt.Sprint(*s)
		}
		if got != c.want {
			t.Errorf("calm from %g to %g s: recovered after %s, want %s", c.fromS, c.toS, got, c.want)
		}
	}
}

func TestDisturbancesWithoutACalmSecondBetweenThemAreOne(t *testing.T) {
	event := func(kind string, at, length float64) workload.Event {
		return workload.Event{Kind: kind, Period: workload.Period{AtS: at, ForS: length}}
	}
	got := disturbances(
		[]workload.Event{event(workload.Readers, 0, 20), event(workload.Churn, 6, 1.5), event(workload.Hold, 8.9, 1), event(workload.Burst, 11, 1)},
		[]NodeFaultReport{{Kind: workload.Kill, Node: "worker-1", Period: workload.Period{AtS: 6.3, ForS: 0.2}}})
	if len(got) != 2 || !slices.Equal(got[0].Causes, []string{"churn", "kill of worker-1", "hold"}) ||
		got[0].Period != (workload.Period{AtS: 6, ForS: 3.9}) || got[1].AtS != 11 {
		t.Errorf("got %+v", got)
	}
}

// The pause of a lone journal node outlasts several lives of each slot's jobs.
func TestAStalledClusterIsOfferedAsManyStarts(t *testing.T) {
	tier.RealClock(t)
	const jobs = 40
	w := &workload.Workload{
		Seed: 1, DurationS: 8, Researchers: 4, Providers: 1,
		Classes: []*workload.Class{{
			Shape: workload.Stream, Jobs: jobs, Processes: 1, Work: 1, MessageBytes: 8, StateBytes: 8, LifetimeS: 1, WindowMS: 12, Reservations: 1,
			OnFault: workload.Retry, ClientPerS: 2000, Pools: []*workload.Pool{{Domain: "quantum", Devices: 1, PerJob: 1, ResultsPerS: 50, ResultBytes: 8}},
		}},
		NodeFaults: []workload.NodeFault{{Period: workload.Period{AtS: 2, ForS: 4}, Kind: workload.Pause, Target: workload.JournalNode}},
	}
	w.Overload(workload.HogStarts, 50)
	o := Options{Workload: w, Binary: os.Args[0], ReplayWorker: []string{"replay-worker"}, NodeFaults: true, Progress: t.Output()}
	o.Shape.Journals, o.Shape.Replicas = 1, 1
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if err := report.WriteText(t.Output()); err != nil || report.ChecksFailed > 0 {
		t.Fatal("the run failed", err)
	}
	for second, pace := range report.PaceBySecond {
		if pace.OfferedStartsPerS < jobs/2 {
			t.Errorf("second %d was offered %g starts", second, pace.OfferedStartsPerS)
		}
	}
	if !slices.ContainsFunc(report.PaceBySecond, func(p Pace) bool { return p.StartsPerS+p.EndsPerS+p.FinishedMessagesPerS == 0 }) {
		t.Errorf("no second shows the pause: %v", report.PaceBySecond)
	}
	// All that fell due in its first second have waited for three, and they are over a hundredth.
	if report.SubmitP99MS < 3000 || report.DroppedStarts > 0 {
		t.Errorf("the submissions' p99 is %v ms, and %d were dropped", report.SubmitP99MS, report.DroppedStarts)
	}
	if h := report.Hog; h.Accepted > h.Due || h.Sent < 2*h.Due || h.Due == 0 {
		t.Errorf("the hog's counts are %+v", h)
	}
}
