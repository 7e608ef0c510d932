package slack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/stages"
)

const ms = time.Millisecond

func TestOnlyABusyForegroundThatWaitsUnusuallyLongIsLate(t *testing.T) {
	var g Gauge
	var now time.Duration
	for _, step := range []struct {
		what         string
		wait, during time.Duration
		count        int64
		late         bool
	}{
		{"calm", ms, time.Second, 100, false},
		{"a little slower", 3 * ms, time.Second, 100, false},
		{"one slow sync of an idle node", 20 * ms, Period, 1, false},
		{"much slower", 20 * ms, 3 * time.Second, 100, true},
		{"for good", 20 * ms, time.Minute, 100, false},
		{"calm again", ms, 5 * time.Second, 100, false},
		{"slow again", 20 * ms, Period, 100, true},
	} {
		for end := now + step.during; now < end; g.Late(now) {
			g.Note(step.wait*time.Duration(step.count), step.count)
			now += Period
		}
		if g.Late(now) != step.late {
			t.Errorf("%s: late is %t", step.what, !step.late)
		}
	}
}

func TestAGoroutineGivesWayOnlyWhileTheForegroundIsLateAndNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process = newForeground()
		var pace Pace
		stepsBeside := func(commit time.Duration) (steps int) {
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); steps++ {
				time.Sleep(ms)
				stages.Commit.Took(commit)
				pace.Rest(t.Context())
			}
			return steps
		}
		if calm, late, after := stepsBeside(ms), stepsBeside(30*ms), stepsBeside(ms); calm != 2000 || late < 2000/leastOf || late > 700 || after < 1700 {
			t.Errorf("it took %d steps, then %d beside late commits, and then %d", calm, late, after)
		}
	})
}
