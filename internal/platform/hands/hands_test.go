package hands

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestNoTaskWaitsForAnotherAndAFewHandsStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // It fails if one outlasts the context.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		h, release := New(ctx), make(chan struct{})
		var begun atomic.Int32
		for range 10 * mostIdle {
			h.Go(func() {
				begun.Add(1)
				<-release
			})
		}
		if synctest.Wait(); begun.Load() != 10*mostIdle {
			t.Errorf("%d tasks have begun", begun.Load())
		}
		close(release)
		synctest.Wait()
		h.Go(func() { <-ctx.Done() })
		if synctest.Wait(); h.idle.Load() != mostIdle-1 {
			t.Errorf("%d are idle beside one task", h.idle.Load())
		}
	})
}
