package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var clockJob = compiled("clock.star", []byte("def main(args):\n    return [recv() and now() for _ in range(5)]\n"))

// Each message comes at another point of an idle epoch. A clock that is old would end a timer early by as much.
func TestAMessageThatEndsIdlenessMeetsAFreshClock(t *testing.T) {
	t.Parallel()
	mustMeetFreshClocks(t, cast(0, nil), 0.1)
}

// The lane rests, and so has its markers late, while the reports of all keep epochs short.
func TestAMessageThatWakesALaneOfABusyClusterMeetsAFreshClock(t *testing.T) {
	t.Parallel()
	w, markers, messages := cast(0, nil), 0, 0
	w.tune = func(s *lane.Settings) { s.Epoch = 10 * time.Millisecond }
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.LaneReport:
			m.Busy = true
		case *meshpb.Markers:
			markers, messages = markers+len(m.Entries), messages+1
		}
		return true
	})
	if mustMeetFreshClocks(t, w, 0.03); markers < 2*messages {
		t.Errorf("%d markers took %d messages", markers, messages)
	}
}

func mustMeetFreshClocks(t *testing.T, w *world, within float64) {
	t.Helper()
	w.start()
	w.net.Run(time.Second)
	var job *clientJob
	w.net.After(0, func() {
		w.client.submitProgram(clockJob(), &reprisev1.JobSpec{})
		job = w.client.jobs[len(w.client.jobs)-1]
		job.ending = true
	})
	w.net.Run(5 * time.Second)
	var ages, seen []float64
	for range 5 {
		ages = append(ages, time.Duration(w.trueTime()).Seconds())
		w.net.After(0, func() {
			w.client.messagePart(job, 0, 0)
			w.client.Flush()
		})
		w.net.Run(3*time.Second + time.Duration(len(ages))*110*time.Millisecond)
	}
	if err := json.Unmarshal([]byte(job.job.GetResult().GetJson()), &seen); err != nil {
		t.Fatal(job.job)
	}
	for i := range seen {
		ages[i] -= seen[i]
	}
	if slices.Max(ages)-slices.Min(ages) > within {
		t.Errorf("the clock was behind by %.2f s", ages)
	}
}
