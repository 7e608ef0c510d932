package neighbours

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// counter answers each message with how many it has had, so one that is lost, doubled or out of order shows.
	counter = `
def main(args):
    count = 0
    while True:
        m = recv()
        for i in range(m.key):
            count ^= 0
        count += 1
        reply(m.origin, count, tag = m.tag)
`
	// A stream is 4 MB/s.
	streamEvery, streamBytes = 4 * time.Millisecond, 16_000
	// measured is the end of a run, over which its load is reported.
	measured = 3 * time.Second
)

// BenchmarkSkewedArrivals starts a stream each second, and a random number of idle jobs between two.
func BenchmarkSkewedArrivals(b *testing.B) {
	const streams = 8
	r := newRun(b, "--lanes", "4")
	r.skewed(streams*time.Second+measured, func(stream func(*reprisev1.Job, uint64)) {
		for range streams {
			for range r.intN(8) {
				r.submit(b.Context(), "light", echo, "{}")
			}
			stream(r.submit(b.Context(), "heavy", counter, "{}"), 0)
			time.Sleep(time.Second)
		}
	})
}

// BenchmarkSkewAmongRunningJobs starts many equal jobs. Then three in one lane get streams that
// take computing, and two in another lane, which has the same leader, get plain ones.
func BenchmarkSkewAmongRunningJobs(b *testing.B) {
	const lanes, rounds = 4, 450_000
	r := newRun(b, "--lanes", strconv.Itoa(lanes), "--workers", "8")
	r.skewed(*duration, func(stream func(*reprisev1.Job, uint64)) {
		byLane := map[model.LaneID][]*reprisev1.Job{}
		for range 10 * lanes {
			job, err := r.api.Submit(b.Context(), &reprisev1.SubmitRequest{Source: counter, Spec: &reprisev1.JobSpec{Millicores: 1000}})
			if err != nil {
				b.Fatal(err)
			}
			lane := model.CellOf(model.JobID(job.Id), 0, lanes).Lane()
			byLane[lane] = append(byLane[lane], job)
		}
		for lane, c := range map[model.LaneID]struct{ jobs, rounds int }{1: {3, rounds}, 4: {2, 0}} {
			for _, job := range byLane[lane][r.intN(7):][:c.jobs] {
				stream(job, uint64(c.rounds))
			}
		}
	})
}

// skewed runs the streams that start gives it for a span, reports where their load is in the end, and replays their jobs.
func (r *run) skewed(span time.Duration, start func(stream func(job *reprisev1.Job, rounds uint64))) {
	r.began = time.Now()
	ctx, stop := context.WithTimeout(r.Context(), span)
	defer stop()
	var all sync.WaitGroup
	var jobs []*reprisev1.Job
	start(func(job *reprisev1.Job, rounds uint64) {
		jobs = append(jobs, job)
		all.Go(func() { r.stream(ctx, job, rounds) })
	})
	time.Sleep(time.Until(r.began.Add(span - measured)))
	before, since := r.cluster(r.Context()), time.Now()
	<-ctx.Done()
	reportLoad(before, r.cluster(r.Context()), time.Since(since))
	all.Wait()
	r.reportWaits()
	for _, job := range jobs {
		all.Go(func() {
			if err := r.replay(r.Context(), job); err != nil {
				r.Errorf("the replay of job %d: %v", job.Id, err)
			}
		})
	}
	all.Wait()
}

func (r *run) stream(ctx context.Context, job *reprisev1.Job, rounds uint64) {
	var sentAt sync.Map
	var sent, answered atomic.Int64
	session, err := r.api.OpenSession(r.Context(), func(reply *reprisev1.Reply) {
		if at, first := sentAt.LoadAndDelete(reply.Tag); first {
			answered.Add(1)
			r.note("route", at.(time.Time), time.Since(at.(time.Time)))
		}
		if reply.Payload.GetJson() != strconv.FormatInt(reply.Tag, 10) {
			r.Errorf("a wrong reply: %v", reply)
		}
	})
	if err != nil {
		r.Error(err)
		return
	}
	defer session.Close()
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, streamBytes)}}
	for due := time.Now(); ctx.Err() == nil; due = due.Add(streamEvery) {
		time.Sleep(time.Until(due))
		tag := sent.Add(1)
		sentAt.Store(tag, time.Now())
		if err := session.Post(client.Message{Job: job.Id, Key: rounds, Tag: tag, WantReply: true, Payload: payload}, func(error) {}); err != nil {
			r.Error(err)
		}
	}
	for began := time.Now(); answered.Load() < sent.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			r.Errorf("job %d answered %d of %d messages", job.Id, answered.Load(), sent.Load())
			return
		}
	}
}

func reportLoad(before, after *reprisev1.GetClusterResponse, between time.Duration) {
	var lanes []int
	leaders, workers := map[string]int{}, map[string]uint32{}
	for i, lane := range after.GetLanes()[1:] {
		megabytes := int(float64(lane.Bytes-before.Lanes[i+1].Bytes)/between.Seconds()/1e6 + 0.5)
		lanes, leaders[lane.Leader] = append(lanes, megabytes), leaders[lane.Leader]+megabytes
		for _, shard := range lane.Shards {
			for _, worker := range shard.Workers {
				workers[worker] += shard.Millicores
			}
		}
	}
	fmt.Printf("MB/s by lane %v, and by leader %v; millicores by worker %v\n", lanes, slices.Sorted(maps.Values(leaders)), slices.Sorted(maps.Values(workers)))
}
