package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

const (
	// Senders wake on whole ticks, so that those of one process share their wake-ups.
	tick  = time.Millisecond
	never = time.Duration(math.MaxInt64)
)

// nextTick returns when to send an input that is due at some time.
func nextTick(now, due time.Duration) time.Duration { return max(now, due).Truncate(tick) + tick }

// clock is the run's clock. It starts once the first jobs are accepted.
type clock struct{ zero atomic.Pointer[time.Time] }

// start takes a zero that may have come from another machine, and so lack a monotonic reading.
func (c *clock) start(zero time.Time) {
	now := time.Now()
	c.zero.Store(new(now.Add(min(0, zero.Sub(now)))))
}

func (c *clock) running() bool { return c.zero.Load() != nil }

func (c *clock) now() time.Duration { return time.Since(*c.zero.Load()) }

// wall converts a time of the run to the clock of agents, and since converts back.
func (c *clock) wall(at time.Duration) model.Time {
	return model.Time(c.zero.Load().UnixNano()) + model.Time(at)
}

func (c *clock) since(wall model.Time) time.Duration { return time.Duration(wall - c.wall(0)) }

// skew is how far an agent's clock, by which results fall due, is ahead of the run's, on which replies are timed.
type skew struct {
	ahead, at time.Duration
	known     bool
}

// note takes the agent's time, which may be a little old. So that no wait is understated, the
// skew rises at once, and falls only as fast as an agent's clock can slew.
func (s *skew) note(agents, own time.Duration) {
	if s.known {
		agents = max(agents, own+s.ahead-(own-s.at)/100)
	}
	*s = skew{ahead: agents - own, at: own, known: true}
}

// until waits for a time of the run, and reports whether the context lasted.
func (c *clock) until(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - c.now()):
		return true
	case <-ctx.Done():
		return false
	}
}

// The purposes for which random numbers are drawn. Each user has its own
// stream, so that its draws do not depend on timing.
const (
	drawArrivals = iota
	drawCrashes
	drawTargets
	drawSlots
	drawEvents
)

func draws(w *workload.Workload, purpose, user int) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, uint64(purpose)<<48|uint64(user)))
}

// arrivals is a Poisson process whose rate follows the bursts.
type arrivals struct {
	random *rand.Rand
	perS   float64
	bursts []workload.Event
	end    time.Duration
	// next is when the input with that ordinal is due, or never.
	next    time.Duration
	ordinal uint64
}

func newArrivals(w *workload.Workload, source int, perS float64) *arrivals {
	a := &arrivals{random: draws(w, drawArrivals, source), perS: perS, bursts: events(w, workload.Burst), end: w.Duration()}
	a.advance()
	return a
}

func (a *arrivals) advance() {
	a.ordinal++
	for a.next < a.end && a.perS > 0 {
		rate, change := a.perS, a.end
		for i := range a.bursts {
			if burst := &a.bursts[i]; a.next < burst.Start() {
				change = min(change, burst.Start())
			} else if a.next < burst.End() {
				rate, change = rate*burst.Arg, min(change, burst.End())
			}
		}
		// The process has no memory, so it can be drawn afresh where its rate changes.
		if gap := a.random.ExpFloat64() / rate * float64(time.Second); gap < float64(change-a.next) {
			a.next += time.Duration(gap)
			return
		}
		a.next = change
	}
	a.next = never
}

func events(w *workload.Workload, kind string) []workload.Event {
	return slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool { return e.Kind != kind })
}

// ranks draws from 0 to n-1 with weight 1/rank^skew. It holds the running total of the weights.
type ranks []float64

func newRanks(n int, skew float64) ranks {
	totals := workload.Zipf(n, skew)
	for i := 1; i < n; i++ {
		totals[i] += totals[i-1]
	}
	return totals
}

func (r ranks) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(r, random.Float64())
	return min(rank, len(r)-1)
}
