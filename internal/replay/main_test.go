package replay_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// workerCommand starts this test binary as a worker process.
var workerCommand = []string{os.Args[0], "replay-worker"}

func TestMain(m *testing.M) {
	switch {
	case slices.Contains(os.Args, "replay-worker"):
		if err := replay.ServeWorker(os.Stdin, os.Stdout, nil); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	case slices.Contains(os.Args, "dying-worker"):
		os.Exit(3)
	default:
		os.Exit(m.Run())
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventful returns a journal with overlapping and repeated device faults, an
// agent restart, a crash that escalates, and a lane that is added on the way.
func eventful(t testing.TB, seed uint64) *journaltest.Journal {
	t.Helper()
	j := journaltest.New(seed, 2)
	j.ResultsPerEpoch, j.CheckpointEvery = 2, 40
	w := &journaltest.Workload{Slots: 36, Devices: 3, Hops: 2, Churn: 0.1}
	must(t, w.Start(j))
	for _, event := range []func(){
		func() {},
		func() { j.Fail("b/0") },
		func() { j.Fail("b/0", "b/1"); j.Fail("a/2") },
		func() { j.Restore("b/0", "b/1"); j.AddLane() },
		func() { j.Restore("a/2"); j.Fail("c/1") },
		func() { w.Crash(1); w.Crash(2) },
		func() { j.StartAgent("c", reprisev1.Domain_DOMAIN_QUANTUM, 3) },
		func() { j.Fail("b/0") },
		func() { j.Restore("b/0") },
	} {
		event()
		must(t, w.Run(23))
	}
	return j
}

// findInput returns the first wanted input of a lane after an epoch.
func findInput(t *testing.T, j *journaltest.Journal, lane model.LaneID, after model.Epoch, wanted func(*model.Input) bool) (model.Epoch, *model.Input) {
	t.Helper()
	for epoch := after + 1; epoch <= j.Epoch(); epoch++ {
		for i := range j.Lanes[lane].Epochs[epoch] {
			if in := &j.Lanes[lane].Epochs[epoch][i]; wanted(in) {
				return epoch, in
			}
		}
	}
	t.Fatal("the journal has no such input")
	return 0, nil
}

func isCrossing(in *model.Input) bool { return in.Kind == model.KindCrossing }

// alterMessage changes the payload of a client message to a live job, and returns where it lies.
func alterMessage(t *testing.T, j *journaltest.Journal) (model.Epoch, model.CellID) {
	t.Helper()
	epoch, in := findInput(t, j, 1, 90, func(in *model.Input) bool {
		return in.Kind == model.KindClient && j.Jobs[in.Cell.Job()].EndEpoch == 0
	})
	in.Body = slices.Clone(in.Body)
	in.Body[len(in.Body)-1]++
	return epoch, in.Cell
}
