package gather

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsThatComeTogetherLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan int, 10)
		g := &Gatherer[int, int]{Gap: time.Millisecond, Most: 4, Send: func(_ context.Context, calls []*Call[int, int]) {
			sizes <- len(calls)
			for _, c := range calls {
				c.Answer(-c.Question)
			}
		}}
		var callers sync.WaitGroup
		began := time.Now()
		for i := range 7 {
			callers.Go(func() {
				if got, err := g.Ask(t.Context(), i); got != -i || err != nil {
					t.Errorf("%d was answered with %d, %v", i, got, err)
				}
			})
			synctest.Wait()
		}
		early := len(sizes)
		callers.Wait()
		if got := []int{<-sizes, <-sizes, <-sizes}; !slices.Equal(got, []int{1, 4, 2}) || early != 2 || time.Since(began) != g.Gap {
			t.Errorf("the batches had %v calls, %d left at once, and the last after %v", got, early, time.Since(began))
		}
	})
}

func TestABatchEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lasted, began := make(chan time.Duration, 2), time.Now()
		g := &Gatherer[int, int]{Gap: time.Millisecond, Most: 4, Send: func(ctx context.Context, _ []*Call[int, int]) {
			<-ctx.Done()
			lasted <- time.Since(began)
		}}
		for _, patience := range []time.Duration{time.Second, 3 * time.Second, 2 * time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			go func() {
				if _, err := g.Ask(ctx, 0); err == nil {
					t.Error("a call was answered")
				}
			}()
			synctest.Wait()
		}
		if first, second := <-lasted, <-lasted; first != time.Second || second != 3*time.Second {
			t.Errorf("the batches lasted %v and %v", first, second)
		}
	})
}
