package slack

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// burst has so many calls of one owner come at once, and returns their waits, the shortest first.
func burst(l *Line, owner string, calls int) []time.Duration {
	began, waits := time.Now(), make([]time.Duration, calls)
	var all sync.WaitGroup
	for i := range waits {
		all.Go(func() {
			_ = l.Enter(context.Background(), owner)
			waits[i] = time.Since(began)
		})
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

func always(late bool) func() bool { return func() bool { return late } }

func TestOrdinaryCallsNeverWaitInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLine(always(true))
		for range 5000 {
			if time.Sleep(ms); burst(l, "ada", 1)[0] > 0 {
				t.Fatal("one of a thousand calls a second has waited")
			}
		}
		if last := slices.Max(burst(l, "ada", 1000)); last > 0 {
			t.Errorf("a small burst has waited for %v", last)
		}
	})
}

func TestABurstPassesQuicklyWhileNothingIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if last := slices.Max(burst(NewLine(always(false)), "ada", 12_000)); last > 450*ms {
			t.Errorf("it took %v", last)
		}
	})
}

func TestABurstTakesTheSpareCoresAndLittleMore(t *testing.T) {
	for _, spare := range []int{5000, 12_000} { // calls a second
		synctest.Test(t, func(t *testing.T) {
			// The foreground waits behind what the cores have yet to do.
			var l *Line
			var backlog, longest time.Duration
			judged := time.Now()
			l = NewLine(func() bool {
				backlog = max(0, backlog+time.Duration(l.entered)*time.Second/time.Duration(spare)-time.Since(judged))
				judged, longest = time.Now(), max(longest, backlog)
				return backlog > margin
			})
			burst(l, "ada", firstCalls)
			l.entered = 0
			const calls = 8000
			took, least := slices.Max(burst(l, "ada", calls)), calls*time.Second/time.Duration(spare)
			if took > least*5/4 || longest > 30*ms {
				t.Errorf("with room for %d a second, it took %v, and the foreground waited for %v", spare, took, longest)
			}
		})
	}
}

func TestALineMovesHoweverLateTheForegroundIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLine(always(true))
		var flood sync.WaitGroup
		flood.Go(func() {
			if waits := burst(l, "flood", 16_000); waits[8000] > longestLine || slices.Max(waits) > 3*longestLine {
				t.Errorf("half waited for %v, and the last for %v", waits[8000], slices.Max(waits))
			}
		})
		time.Sleep(500 * ms)
		if wait := slices.Max(burst(l, "bystander", 3)); wait > lineStep {
			t.Errorf("another owner waited for %v", wait)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*ms)
		defer cancel()
		if l.Enter(ctx, "flood") == nil {
			t.Error("a call has passed its owner's earlier ones")
		}
		flood.Wait()
	})
}
