package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

var clockJob = compiled("clock.star", []byte("def main(args):\n    return [recv() and now() for _ in range(5)]\n"))

// Each message comes at another point of an idle epoch. A clock that is old would end a timer early by as much.
func TestAMessageThatEndsIdlenessMeetsAFreshClock(t *testing.T) {
	t.Parallel()
	w := cast(0, nil)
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
	if slices.Max(ages)-slices.Min(ages) > 0.1 {
		t.Errorf("the clock was behind by %.2f s", ages)
	}
}
