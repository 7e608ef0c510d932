package load

import (
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

func TestAStartWhoseLifeEndsBeforeItsTurnWaitsForEver(t *testing.T) {
	w, err := workload.Load("../../../../workloads/small.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	r := newRoster(&shared{plan: traffic.NewPlan(w, "test")})
	r.clock.start(time.Now())
	r.starting = semaphore.NewWeighted(0)
	s := r.slots[0][0]
	job := r.draft(t.Context(), s, nil)
	job.expire()
	if err := r.start(t.Context(), s, job, nil, w.WarmUp()); err != nil || r.retire(t.Context(), job) != nil {
		t.Fatal(err)
	}
	if dropped, wait := r.rates.Dropped.Total(), r.submitWaits[0].Submit.Longest(); dropped != 1 || wait != waits.Infinite || len(r.jobs) > 0 {
		t.Errorf("%d dropped, with a wait of %v, and %d jobs to check", dropped, wait, len(r.jobs))
	}
}
