package trials

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

const (
	// The hog's starts are few, so that they pass the gateways' rates, and wide, so that a few cores cannot keep up.
	stampedeStartsPerS, stampedeParts = 300, 256
	// Its messages exceed the rates of three gateways.
	stampedeMessagesPerS, stampedeJobs = 1_000_000, 16
	// stampedeOpen requests hold about a second of those.
	stampedeOpen = 1048
	// repeatLate is when it repeats what has succeeded. The leader has forgotten that by then.
	repeatLate  = 2500 * time.Millisecond
	modestEvery = 200 * time.Millisecond

	// tagCounter returns how many messages it has had of each tag.
	tagCounter = `
def main(args):
    seen = {}
    while True:
        m = recv()
        if m.kind != "client":
            return {str(tag): n for tag, n in seen.items()}
        seen[m.tag] = seen.get(m.tag, 0) + 1
`
)

// Stampede is one researcher's flood of starts or messages, by plain HTTP and with blind repeats.
type Stampede struct {
	Messages bool
	For      time.Duration
	// Rising has the flood grow for as long as the cluster keeps up.
	Rising bool
	// Fault, if set, is injected a third of the way through.
	Fault string
}

func (s Stampede) String() string {
	name := "a stampede of starts"
	if s.Messages {
		name = "a stampede of messages"
	}
	if s.Fault != "" {
		name += " with " + s.Fault
	}
	return name
}

// stampede is one that has run.
type stampede struct {
	Stampede
	recorder *trace.Recorder
	order    *hog.Order
	requests []*hog.Request
}

// Try has binary run the hog, and holds its record against what the cluster has afterwards. inject is for the Fault.
func (s Stampede) Try(ctx context.Context, recorder *trace.Recorder, operator *client.Client, binary string, inject func(string) error) {
	ctx, stop := context.WithTimeout(ctx, s.For+2*load.Patience)
	defer stop()
	recorder.Must(trace.Limits, s.String(), (&stampede{Stampede: s, recorder: recorder}).run(ctx, operator, binary, inject))
}

func (s *stampede) run(ctx context.Context, operator *client.Client, binary string, inject func(string) error) error {
	var users [2]researcher
	for i := range users {
		user, err := enrol(ctx, operator, false)
		if err != nil {
			return err
		}
		defer user.Close()
		defer user.revoke(ctx, s.recorder, operator)
		users[i] = user
	}
	greedy, modest := users[0].RetryingFor(load.Patience), users[1].RetryingFor(load.Patience)
	s.order = &hog.Order{Researcher: greedy.Config(), Name: newName("stampede"), PerS: stampedeStartsPerS, Parts: stampedeParts, Again: repeatLate}
	for s.Messages && len(s.order.Jobs) < stampedeJobs {
		job, err := greedy.Submit(ctx, &reprisev1.SubmitRequest{Source: tagCounter})
		if err != nil {
			return err
		}
		s.order.PerS, s.order.MostOpen, s.order.Jobs = stampedeMessagesPerS, stampedeOpen, append(s.order.Jobs, job.Id)
	}
	doomed, err := greedy.Submit(ctx, &reprisev1.SubmitRequest{Source: counter})
	if err != nil {
		return err
	}

	var faultErr error
	s.order.Until, s.order.Rising = time.Now().Add(s.For), s.Rising
	disturbance(s.recorder, &trace.Fault{Name: s.String()}, func() {
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() { s.submitModestly(ctx, modest) })
		beside.Go(func() {
			if load.Sleep(ctx, s.For/3); s.Fault != "" {
				faultErr = inject(s.Fault)
			}
			s.cancel(ctx, greedy, doomed.Id)
		})
		s.requests, err = s.order.Run(ctx, binary)
	})
	if err := errors.Join(err, faultErr); err != nil {
		return err
	}
	if s.judgeRefusals(); s.Messages {
		counts, err := s.finishCounters(ctx, greedy)
		s.judgeMessages(counts)
		return err
	}
	jobs, err := awaitAll(ctx, greedy)
	s.judgeStarts(jobs)
	return err
}

// submitModestly has another researcher run one job after another. None may be refused for load.
func (s *stampede) submitModestly(ctx context.Context, modest *client.Client) {
	for ; time.Now().Before(s.order.Until) && ctx.Err() == nil; load.Sleep(ctx, modestEvery) {
		req := &reprisev1.SubmitRequest{RequestId: newName("modest"), Source: "def main(args):\n    return 7\n"}
		_, err := modest.API().Submit(ctx, connect.NewRequest(req))
		s.try(trace.Limits, fmt.Sprintf("another researcher is refused (%v)", err), false, hinted(err))
		job, err := modest.Submit(ctx, req)
		if err == nil {
			job, err = modest.Wait(ctx, job.Id)
		}
		s.try(trace.Limits, fmt.Sprintf("the result of another researcher's job (%v)", err), 7, job.GetResult().GetJson())
	}
}

// cancel must not wait behind its owner's flood.
func (s *stampede) cancel(ctx context.Context, greedy *client.Client, id uint64) {
	began := time.Now()
	job, err := greedy.Cancel(ctx, id)
	s.try(trace.Timing, fmt.Sprintf("the hog's own cancellation, in %v, is quick", time.Since(began)), true, time.Since(began) < time.Second)
	if err == nil {
		job, err = greedy.Wait(ctx, id)
	}
	s.try(trace.Limits, fmt.Sprintf("the end of a job that the hog cancels (%v)", err), cancelled, job.GetState())
}

func (s *stampede) try(check trace.Check, what string, want, got any) {
	s.recorder.Try(check, s.String()+": "+what, want, got)
}

// none records that no request is wrong, or else the first that is.
func (s *stampede) none(check trace.Check, what string, wrong func(n int, r *hog.Request) bool) {
	got := "none"
	for n, r := range slices.Backward(s.requests) {
		if wrong(n, r) {
			got = fmt.Sprintf("%s, %+v", s.order.RequestID(n), *r)
		}
	}
	s.try(check, what, "none", got)
}

func (s *stampede) judgeRefusals() {
	tally := s.order.Tally(s.requests)
	s.try(trace.Timing, fmt.Sprintf("it is an overload (%+v)", tally), true, tally.Refused > 0 && tally.Accepted > 0)
	s.none(trace.Limits, "refusals without a time to retry", func(_ int, r *hog.Request) bool { return r.Unhinted > 0 })
}

// awaitAll returns a researcher's jobs once all have ended.
func awaitAll(ctx context.Context, user *client.Client) (jobs []*reprisev1.Job, err error) {
	err = load.Await(ctx, func() error {
		jobs = nil
		for req := new(reprisev1.ListJobsRequest); ; {
			page, err := client.CallSlow(ctx, user, time.Second, client.API.ListJobs, req)
			if err != nil {
				return err
			}
			if jobs, req.Before = append(jobs, page.Jobs...), page.NextBefore; req.Before == 0 {
				break
			}
		}
		if i := slices.IndexFunc(jobs, func(job *reprisev1.Job) bool { return job.State < succeeded }); i >= 0 {
			return fmt.Errorf("job %d is still %v", jobs[i].Id, jobs[i].State)
		}
		return nil
	})
	return jobs, err
}

func (s *stampede) judgeStarts(jobs []*reprisev1.Job) {
	byRequest, endedLate := map[string][]*reprisev1.Job{}, 0
	for _, job := range jobs {
		byRequest[job.RequestId] = append(byRequest[job.RequestId], job)
		if left := s.order.Until.Sub(job.EndedAt.AsTime()); left > 0 && left < s.For/3 {
			endedLate++
		}
	}
	s.try(trace.Timing, "its jobs still end in its last third", true, endedLate > 0)
	s.none(trace.Saved, "requests that got two jobs", func(n int, r *hog.Request) bool {
		return len(r.Jobs) > 1 || len(byRequest[s.order.RequestID(n)]) > 1
	})
	s.none(trace.Saved, "accepted requests whose job has not succeeded", func(n int, r *hog.Request) bool {
		made := byRequest[s.order.RequestID(n)]
		return len(r.Jobs) > 0 && (len(made) == 0 || made[0].Id != r.Jobs[0] || made[0].State != succeeded)
	})
	if s.Fault != "" {
		return // A gateway that cannot ask the grid cannot tell a repeat, and a dead leader may have saved what its heir refuses.
	}
	s.none(trace.Limits, "accepted requests whose repeat was refused", func(_ int, r *hog.Request) bool { return r.RefusedRepeat != "" })
	s.none(trace.Limits, "requests that were only ever refused, and got a job", func(n int, r *hog.Request) bool {
		return r.Refused == r.Sent && len(byRequest[s.order.RequestID(n)]) > 0
	})
}

// finishCounters returns how many messages of each request have arrived.
func (s *stampede) finishCounters(ctx context.Context, greedy *client.Client) (map[string]int, error) {
	counts := map[string]int{}
	for _, id := range s.order.Jobs {
		job, err := greedy.Finish(ctx, id)
		if err == nil {
			job, err = greedy.Wait(ctx, id)
		}
		if err == nil {
			err = json.Unmarshal([]byte(job.Result.GetJson()), &counts)
		}
		if err != nil {
			return counts, fmt.Errorf("job %d (%s): %w", id, job.GetError(), err)
		}
	}
	return counts, nil
}

// judgeMessages allows that a request which failed is saved in part.
func (s *stampede) judgeMessages(counts map[string]int) {
	s.none(trace.Saved, "accepted requests that lost messages", func(n int, r *hog.Request) bool {
		return len(r.Jobs) > 0 && counts[strconv.Itoa(n)] < hog.RequestMessages
	})
	s.none(trace.Delivery, "requests whose messages arrived twice", func(n int, _ *hog.Request) bool {
		return counts[strconv.Itoa(n)] > hog.RequestMessages
	})
}
