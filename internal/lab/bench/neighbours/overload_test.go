package neighbours

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

var (
	floodedJobs = flag.Int("flooded", 8*runtime.NumCPU(), "how many jobs the hog floods")
	rounds      = flag.Int("rounds", 20_000, "the work of each of its messages")
	floodBytes  = flag.Int("bytes", 64, "the size of each")
	times       = flag.Float64("times", 3, "the hog's offer, as a multiple of capacity")
)

// toiler fails unless it gets its messages once each and in order.
const toiler = `
def main(args):
    count = 0
    while True:
        m = recv()
        count += 1
        if m.tag != count:
            fail("got", m.tag, "for", count)
        x = 0
        for i in range(args["rounds"]):
            x += i
        reply(m.origin, x, tag = count)
`

// hog floods one owner's jobs.
type hog struct {
	*run
	session              *client.Session
	jobs                 []uint64
	sent, saved, replied atomic.Int64
	// During the flood, savedAt has the time at which some messages were saved, by their job and tag.
	flooding atomic.Bool
	savedAt  sync.Map
}

func newHog(r *run) *hog {
	h := &hog{run: r}
	for range *floodedJobs {
		h.jobs = append(h.jobs, r.submit(r.Context(), "hog", toiler, fmt.Sprintf(`{"rounds": %d}`, *rounds)).GetId())
	}
	last, sum := map[uint64]int64{}, fmt.Sprint(*rounds*(*rounds-1)/2)
	var err error
	h.session, err = r.api.As("hog").OpenSession(r.Context(), func(reply *reprisev1.Reply) {
		if last[reply.Job]++; reply.Tag != last[reply.Job] || reply.Payload.GetJson() != sum {
			r.Errorf("a wrong reply: %v", reply)
		}
		if at, timed := h.savedAt.LoadAndDelete([2]int64{int64(reply.Job), reply.Tag}); timed {
			r.note("the hog's, once saved", at.(time.Time), time.Since(at.(time.Time)))
		}
		h.replied.Add(1)
	})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(h.session.Close)
	return h
}

// offer posts as many messages each millisecond as it is told to, and returns the replies a second.
func (h *hog) offer(span time.Duration, due func(elapsed time.Duration) int64) float64 {
	began, before := time.Now(), h.replied.Load()
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, *floodBytes)}}
	for ; time.Since(began) < span; time.Sleep(time.Millisecond) {
		for range due(time.Since(began)) {
			n, jobs := h.sent.Add(1)-1, int64(len(h.jobs))
			m := client.Message{Job: h.jobs[n%jobs], Tag: n/jobs + 1, WantReply: true, Payload: payload}
			if err := h.session.Post(m, func(err error) { h.noteSaved(m, err) }); err != nil {
				h.Fatal(err)
			}
		}
	}
	return float64(h.replied.Load()-before) / time.Since(began).Seconds()
}

func (h *hog) noteSaved(m client.Message, err error) {
	if m.Tag%8 == 0 && h.flooding.Load() {
		h.savedAt.Store([2]int64{int64(m.Job), m.Tag}, time.Now())
	}
	if h.saved.Add(1); err != nil && h.session.Err() == nil {
		h.Error(err)
	}
}

// capacity keeps a quarter of a second's messages unanswered, which saturates the workers and is refused nothing.
func (h *hog) capacity() (perS float64) {
	for _, span := range []time.Duration{time.Second, time.Second, 5 * time.Second} {
		window := max(4*int64(len(h.jobs)), int64(perS/4))
		perS = h.offer(span, func(time.Duration) int64 { return window - h.sent.Load() + h.replied.Load() })
	}
	return perS
}

// steadily offers at a rate, whatever is answered. Like any source with a bounded buffer,
// it skips what falls due while so many messages are not yet saved.
func (h *hog) steadily(span time.Duration, perS float64, buffer int64) float64 {
	var offered int64
	return h.offer(span, func(elapsed time.Duration) int64 {
		due := int64(perS*elapsed.Seconds()) - offered
		offered += due
		return min(due, buffer-h.sent.Load()+h.saved.Load())
	})
}

func BenchmarkOverload(b *testing.B) {
	r := newRun(b)
	light := r.submit(b.Context(), "light", echo, "{}")
	r.trivialJob(b.Context())
	clear(r.waits)
	h := newHog(r)
	before := h.capacity()
	h.steadily(2*time.Second, before/2, int64(before))

	ctx, stop := context.WithTimeout(b.Context(), *duration)
	defer stop()
	var bystanders sync.WaitGroup
	bystanders.Go(func() { r.routes(ctx, light) })
	bystanders.Go(func() {
		for r.sleep(ctx, 250*time.Millisecond) {
			r.hashLag(b.Context())
		}
	})
	h.flooding.Store(true)
	goodput := h.steadily(*duration, *times*before, int64(before))
	h.flooding.Store(false)

	// It has recovered once, at half of capacity, no more than a fifth of a second's messages are unanswered.
	ended := time.Now()
	for h.sent.Load()-h.replied.Load() > int64(before/10) && time.Since(ended) < time.Minute {
		h.steadily(100*time.Millisecond, before/2, int64(before))
	}
	recovery := time.Since(ended)
	bystanders.Wait()
	var slow []string
	for _, lane := range r.cluster(b.Context()).GetLanes() {
		slow = append(slow, lane.SlowWorkers...)
	}
	after := h.capacity()
	r.reportWaits()
	fmt.Printf("capacity %.0f a second before and %.0f after; goodput %.0f, or %.0f%% of the higher; recovery %.1f s; workers judged slow: %v\n",
		before, after, goodput, 100*goodput/max(before, after), recovery.Seconds(), slices.Compact(slices.Sorted(slices.Values(slow))))
}
