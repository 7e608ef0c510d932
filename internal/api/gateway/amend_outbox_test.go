package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

func TestNoticesAreAwaitedWhileTheArchiveTakesThemAndArePostedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const study = 1000
		o, posts := newOutbox(), 0
		confirms := func(first, count uint64) bool {
			ctx := withLetters(t.Context())
			for job := range count {
				o.add(ctx, archive.Amendment{Change: &reprisev1.AmendJobRequest{Job: first + job, Hold: new(true)}})
			}
			return !o.flush(ctx)
		}
		var running sync.WaitGroup
		running.Go(func() {
			for posts <= study {
				<-o.wake
				_ = o.post(t.Context(), func(_ context.Context, notices []archive.Amendment, posted func(int)) error {
					time.Sleep(time.Second)
					for i := range notices {
						posts++
						posted(i)
					}
					return nil
				})
			}
		})
		for range 2 {
			running.Go(func() {
				if !confirms(1, study) {
					t.Error("a large study is not confirmed")
				}
			})
		}
		time.Sleep(time.Second)
		if began := time.Now(); !confirms(study+1, 1) || time.Since(began) > 3*time.Second {
			t.Error("a small change waits for the large one")
		}
		if running.Wait(); !confirms(1, study) || posts != study+1 {
			t.Errorf("%d notices are posted, or a repeat is not confirmed", posts)
		}
		if confirms(study+2, 1) {
			t.Error("a notice that nothing has posted is confirmed")
		}
		if !confirms(0, 0) {
			t.Error("a change that needs no notice fails for another's")
		}
	})
}
