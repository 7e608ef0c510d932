package load

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/waits"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

func TestAStartWhoseLifeEndsBeforeItsTurnWaitsForEver(t *testing.T) {
	w, err := workload.Load("../../../../workloads/small.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		r := newRoster(&shared{plan: traffic.NewPlan(w, "test")})
		r.clock.start(time.Now())
		r.starting = make(chan struct{})
		s := r.where(func(c *workload.Class) bool { return c.LifetimeS > 0 })[0]
		w.Classes[s.class].LifetimeS = 1
		s.current.Store(r.draft(s, nil))
		ctx, stop := context.WithTimeout(t.Context(), w.Duration()+time.Second)
		defer stop()
		if err := r.occupy(ctx, s); err != nil {
			t.Fatal(err)
		}
		var rates Rates
		wait := r.countStarts(&rates)[s.class].Submit.Longest()
		if due, dropped := rates.DueStarts.Total(), rates.Dropped.Total(); due < 2 || dropped != due || wait != waits.Infinite || r.submitted.Load() > 0 {
			t.Errorf("%d of %d dropped, with a wait of %v, and %d jobs to check", dropped, due, wait, r.submitted.Load())
		}
	})
}
