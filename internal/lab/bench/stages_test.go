package bench

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/stages"
)

// checkStages is for a run on one data lane.
func checkStages(t *testing.T, report *Report) {
	for _, stage := range []stages.Stage{stages.Offer, stages.Request, stages.Beat, stages.Log, stages.Commit, stages.Vouch, stages.Relay, stages.ControlCommit} {
		if s := report.Stages[stage]; s.Samples == 0 || s.P50MS <= 0 || s.P99MS < s.P50MS {
			t.Errorf("a stage is reported as %+v", s)
		}
	}
}

func TestStagesAndStolenTimeCountOnlyWhatCameBetweenSamples(t *testing.T) {
	const quick, slow = 63, 100
	usage := func(node string, started int64, quicks, slows uint64, machine string, seconds float64) *reprisev1.NodeUsage {
		counts := make([]uint64, slow+1)
		counts[quick], counts[slow] = quicks, slows
		return &reprisev1.NodeUsage{
			Node: node, StartedAt: &timestamppb.Timestamp{Seconds: started}, Stages: map[string]*reprisev1.StageTimes{"log": {Counts: counts}},
			Machine: &reprisev1.MachineUsage{Id: machine, Cores: 4, BusySeconds: seconds, IdleSeconds: 2.5 * seconds, StolenSeconds: seconds / 2},
		}
	}
	p := newProbes()
	p.begin(time.Unix(1, 0))
	p.add(usage("journal-1", 1, 0, 5000, "a", 10), usage("journal-1", 1, 900, 5000, "a", 20))
	p.begin(time.Unix(2, 0))
	p.add(usage("journal-2", 1, 7000, 0, "a", 10), usage("journal-2", 2, 0, 100, "a", 20)) // It has restarted.
	p.add(usage("journal-3", 1, 0, 0, "b", 10), usage("journal-3", 1, 0, 0, "b", 11))
	p.add(&reprisev1.NodeUsage{Node: "journal-4"}, &reprisev1.NodeUsage{Node: "journal-4"}) // It runs an earlier release.
	b := p.breakdown()
	want := StageReport{"log", 1000, ms(stages.Bound(quick)), ms(stages.Bound(quick)), ms(stages.Bound(slow)), ms(stages.Bound(slow)), "journal-2", ms(stages.Bound(slow))}
	if got := b.Stages[stages.Log]; got != want {
		t.Errorf("the stage is %+v, not %+v", got, want)
	}
	for i, want := range []Peak{{ms(stages.Bound(quick)), "journal-1"}, {ms(stages.Bound(slow)), "journal-2"}} {
		if got := b.Peaks[i].Stages; len(got) != 1 || got["log"] != want {
			t.Errorf("sample %d has the peaks %+v, not only %+v", i, got, want)
		}
	}
	if b.StolenCores != 1 || len(b.Machines) != 2 || b.Machines[0].BusyCores != 1 || !slices.Equal(b.Machines[0].Nodes, []string{"journal-1", "journal-2"}) {
		t.Errorf("%v cores were stolen from %+v", b.StolenCores, b.Machines)
	}
}
