package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	talkers        = 8
	sharedPrograms = 3
	// The holders' windows lie far enough ahead to be there when their provider fails.
	heldSeconds, usedSeconds = 60, 0.2
)

// args are the program's.
type args struct {
	Idlers   int     `json:"idlers"`
	Bulk     int     `json:"bulk"`
	Commands string  `json:"commands"`
	Windows  int     `json:"windows"`
	Device   string  `json:"device"`
	Seconds  float64 `json:"seconds"`
	Service  string  `json:"service"`
	Movable  bool    `json:"movable"`
	Spread   bool    `json:"spread"`
	// salt makes the job's program one of its own, or one of a few that jobs share.
	salt uint64
}

func (l *Load) owner() *client.Client { return l.API.As(l.name) }

// submit starts a job. It sends the request twice, as a client does that missed the answer.
func (l *Load) submit(ctx context.Context, spec *reprisev1.JobSpec, a args) (*trace.Job, error) {
	job := &trace.Job{Parts: int(max(spec.Parts, 1)), Salt: a.salt, Movable: a.Movable, Spread: a.Spread}
	if a.Service != "" {
		spec.Links, job.Service = []string{a.Service}, l.service.ID
	}
	text, err := json.Marshal(a)
	if err != nil {
		return nil, err
	}
	spec.ArgsJson = string(text)
	req := &reprisev1.SubmitRequest{Filename: "tally.star", Source: fmt.Sprintf("%s\nSALT = %d\n", program, a.salt), Spec: spec}
	for range 2 {
		asked := l.Recorder.Now()
		answer, err := l.owner().Submit(ctx, req)
		if err != nil {
			return nil, err
		}
		if job.ID != 0 && job.ID != answer.Id {
			l.Recorder.Try(trace.Saved, "the job of a repeated submission", job.ID, answer.Id)
		}
		job.ID, job.RequestID = answer.Id, req.RequestId
		l.owned.Store(job.ID, true)
		l.sight(answer, asked)
	}
	l.Recorder.Edit(func(t *trace.Trace) { t.Jobs = append(t.Jobs, job) })
	return job, nil
}

func (l *Load) sight(job *reprisev1.Job, asked time.Duration) {
	sighting := trace.Sighting{Job: job.Id, Asked: asked, Answered: l.Recorder.Now(), State: job.State, Result: job.Result.GetJson()}
	l.Recorder.Edit(func(t *trace.Trace) { t.Sightings = append(t.Sightings, sighting) })
	l.sighted.Store(job.Id)
}

// submitSteady starts the service and the jobs that stay. The first of those is a bystander to every fault.
func (l *Load) submitSteady(ctx context.Context) (err error) {
	if l.service, err = l.submit(ctx, &reprisev1.JobSpec{Serves: l.name}, args{}); err != nil {
		return err
	}
	all := []args{{}}
	for i := range l.Holders {
		all = append(all, args{Idlers: l.Idlers, Windows: l.Windows, Device: l.Providers[0].device(firstHeld + i%heldDevices), Seconds: heldSeconds})
	}
	for range min(talkers, l.Bulk) {
		all = append(all, args{Bulk: l.Bulk / talkers})
	}
	l.steady = make([]*trace.Job, len(all))
	errs := make([]error, len(all))
	each(len(all), func(i int) {
		spec := &reprisev1.JobSpec{}
		if all[i].Windows > 0 && i%10 == 0 {
			spec.OnFault = reprisev1.OnFault_ON_FAULT_ABORT
		}
		l.steady[i], errs[i] = l.submit(ctx, spec, all[i])
	})
	return errors.Join(errs...)
}

// kind returns one of the ordinary jobs, which between them use every policy and every way out of a cell.
func (l *Load) kind(slot int) (*reprisev1.JobSpec, args) {
	provider := l.Providers[slot/6%len(l.Providers)]
	using := args{Windows: 2, Device: provider.device(firstStreaming + slot%streamingDevices), Seconds: usedSeconds}
	switch slot % 6 {
	case 0:
		return &reprisev1.JobSpec{Parts: 3}, args{Service: l.name}
	case 1:
		using.Service, using.Movable, using.Spread = l.name, true, true
		return &reprisev1.JobSpec{Parts: 2, NoFreedTime: slot <= 6}, using
	case 2:
		using.Spread = slot < 6
		return &reprisev1.JobSpec{Parts: 3, OnFault: reprisev1.OnFault_ON_FAULT_ABORT}, using
	case 3:
		using.Movable = slot < 6
		return &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER, Group: "group"}, using
	case 4:
		return &reprisev1.JobSpec{}, args{Commands: provider.device(commanded), Movable: slot < 6}
	default:
		return &reprisev1.JobSpec{Parts: 2}, args{Commands: l.Simulated}
	}
}

// churn keeps a slot filled. An ended job stays in it for a moment, so that messages meet the end.
func (l *Load) churn(ctx, sending context.Context, slot int) {
	random := l.random("slot", slot)
	for sending.Err() == nil {
		spec, a := l.kind(slot)
		if a.salt = random.Uint64N(sharedPrograms); random.IntN(2) == 0 {
			a.salt = uint64(random.Uint32())
		}
		job, err := l.submit(ctx, spec, a)
		if err != nil {
			l.Recorder.Must(trace.Recovery, "a submission", err)
			return
		}
		l.slots[slot].Store(job)
		Sleep(sending, time.Second+time.Duration(random.Int64N(int64(5*time.Second))))
		l.end(ctx, job, random.IntN(3) == 0)
		Sleep(sending, 100*time.Millisecond)
	}
}

func (l *Load) end(ctx context.Context, job *trace.Job, cancel bool) {
	ctx, stop := context.WithTimeout(ctx, Patience)
	defer stop()
	l.Recorder.Edit(func(*trace.Trace) { job.Finished, job.Cancelled = !cancel, cancel })
	request := l.owner().Finish
	if cancel {
		request = l.owner().Cancel
	}
	for _, step := range []func(context.Context, uint64) (*reprisev1.Job, error){request, l.owner().Wait} {
		asked := l.Recorder.Now()
		answer, err := step(ctx, job.ID)
		if err != nil {
			l.Recorder.Must(trace.Recovery, fmt.Sprint("ending job ", job.ID), err)
			return
		}
		l.sight(answer, asked)
	}
}

// list notes every job that the cluster holds for this run's researcher.
func (l *Load) list(ctx context.Context) {
	for before := uint64(0); ; {
		asked := l.Recorder.Now()
		page, err := client.Call(ctx, l.owner(), client.API.ListJobs, &reprisev1.ListJobsRequest{Owner: l.name, Before: before, Limit: 1000})
		if !l.Recorder.Must(trace.Recovery, "listing the jobs", err) || len(page.Jobs) == 0 {
			return
		}
		for _, job := range page.Jobs {
			before = job.Id
			l.sight(job, asked)
			l.Recorder.Edit(func(t *trace.Trace) { t.Listed[job.RequestId] = append(t.Listed[job.RequestId], job.Id) })
		}
	}
}
