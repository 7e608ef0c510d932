package audit

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestAFloodAndADeadLaneHurtOnlyTheirOwnJobs(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	recorder := trace.NewRecorder("", 0)
	seen := trials.TryDoor(t.Context(), recorder, t.TempDir(), os.Args[0])
	if wantAllAsExpected(t, recorder); t.Failed() {
		return
	}
	t.Log(recorder.Trace().Trials)
	for finding, plant := range map[string]func(*trials.Door){
		"a flood's saved messages": func(d *trials.Door) { d.Flooded.Saved = d.Flooded.Posted },
		"save beside a flood":      func(d *trials.Door) { d.Beside.Saved = d.Flooded.Saved },
		"save beside a dead lane":  func(d *trials.Door) { d.Sound.Saved = d.Stranded.Saved },
		"once and in order":        func(d *trials.Door) { d.Flooded.Tags = append([]int64{1, 0}, d.Flooded.Tags[2:]...) },
		"submitted beside":         func(d *trials.Door) { d.NewJobs = append([]reprisev1.JobState{0}, d.NewJobs...) },
	} {
		planted, judged := *seen, trace.NewRecorder("", 0)
		plant(&planted)
		planted.Judge(judged)
		if !slices.ContainsFunc(judged.Trace().Trials, func(t trace.Trial) bool { return t.Got != t.Want && strings.Contains(t.What, finding) }) {
			t.Errorf("the audit says nothing of %q", finding)
		}
	}
}
