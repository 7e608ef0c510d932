package uplink

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/producer"
)

func TestRequestsLeaveTogetherOnlyInACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns atomic.Int64
		d := &departures{rouse: func() { turns.Add(1) }}
		expect := func(want int64, when string) {
			t.Helper()
			synctest.Wait()
			if got := turns.Swap(0); got != want {
				t.Fatalf("%s, the actor got %d turns, want %d", when, got, want)
			}
		}
		for range crowd {
			d.add(new(producer.Request))
			expect(1, "with few under way")
			d.take()
		}

		many := make([]*producer.Request, 1000)
		for i := range many {
			many[i] = new(producer.Request)
			d.add(many[i])
		}
		expect(0, "in a crowd")
		time.Sleep(crowd * gapPerRequest)
		expect(1, "after the gap")
		if !slices.Equal(d.take(), many) {
			t.Fatal("the requests did not leave together and in order")
		}

		d.add(new(producer.Request))
		time.Sleep(longestGap)
		expect(1, "after the longest gap")
		d.take()

		time.Sleep(longestGap)
		d.add(new(producer.Request))
		expect(1, "after a lull")
		d.take()

		for range len(many) + crowd {
			d.ended()
		}
		d.add(new(producer.Request))
		expect(1, "once the crowd has gone")
	})
}
