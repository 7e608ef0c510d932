package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

var owners = []string{"ada", "grace"}

// bursts makes 200 calls at once, which the client sends in batches. Each must get its own answer, and each request one job.
func (r *run) bursts() {
	var ids sync.Map
	for r.sleep(time.Second) {
		var calls sync.WaitGroup
		for n := range 200 {
			calls.Go(func() { r.life(n, &ids) })
		}
		calls.Wait()
	}
	listed := map[string][]uint64{}
	for _, owner := range owners {
		for request := (&reprisev1.ListJobsRequest{Owner: owner, Limit: 5000}); ; {
			page, err := client.Call(r.ctx, r.api, client.API.ListJobs, request)
			r.must("listing", err)
			for _, job := range page.GetJobs() {
				if *plant != "listing" || job.Id%7 != 0 {
					listed[job.RequestId] = append(listed[job.RequestId], job.Id)
				}
			}
			if request = (&reprisev1.ListJobsRequest{Owner: owner, Limit: 5000, Before: page.GetNextBefore()}); request.Before == 0 {
				break
			}
		}
	}
	for request, job := range ids.Range {
		r.expect("listing", slices.Equal(listed[request.(string)], []uint64{job.(uint64)}), "request %v made job %v, and has %v", request, job, listed[request.(string)])
	}
}

func (r *run) life(n int, ids *sync.Map) {
	const check = "batches"
	owner, other, id := r.api.As(owners[n%2]), r.api.As(owners[1-n%2]), rand.Text()
	request := func(arg int) *reprisev1.SubmitRequest {
		source := fmt.Sprintf("def main(args):\n    recv(kind='finish')\n    return args['n'] * 10 + %d\n", n%3)
		return &reprisev1.SubmitRequest{RequestId: id, Filename: "short.star", Source: source, Spec: &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"n":%d}`, arg)}}
	}
	if n%20 == 19 {
		_, err := owner.Submit(r.ctx, &reprisev1.SubmitRequest{Filename: "bad.star", Source: "def main(:"})
		r.expect(check, connect.CodeOf(err) == connect.CodeInvalidArgument, "a bad program got %v", err)
		return
	}
	var twice sync.WaitGroup
	var again *reprisev1.Job
	twice.Go(func() { again, _ = owner.Submit(r.ctx, request(n)) })
	began := time.Now()
	job, err := owner.Submit(r.ctx, request(n))
	r.waited(check, began)
	if twice.Wait(); !r.expect(check, err == nil && job.RequestId == id && job.Owner == owners[n%2] && again.GetId() == job.Id, "request %s got %v and %v, error %v", id, job, again, err) {
		return
	}
	ids.Store(id, job.Id)
	switch n % 5 {
	case 0:
		_, err := owner.Submit(r.ctx, request(n+1))
		r.expect(check, connect.CodeOf(err) == connect.CodeAlreadyExists, "other arguments under the id of job %d got %v", job.Id, err)
	case 1:
		_, err := other.Cancel(r.ctx, job.Id)
		r.expect(check, connect.CodeOf(err) == connect.CodeNotFound, "a stranger who cancelled job %d got %v", job.Id, err)
	}
	end, state, result := owner.Finish, reprisev1.JobState_JOB_STATE_SUCCEEDED, fmt.Sprint(n*10+n%3)
	if n%7 < 3 {
		end, state, result = owner.Cancel, reprisev1.JobState_JOB_STATE_CANCELLED, ""
	}
	ending, err := end(r.ctx, job.Id)
	r.expect(check, ending.GetId() == job.Id, "ending job %d got %v, error %v", job.Id, ending, err)
	ended, err := owner.Wait(r.ctx, job.Id)
	r.expect(check, ended.GetState() == state && ended.GetResult().GetJson() == result, "job %d should be %v %s: %v, error %v", job.Id, state, result, ended, err)
}

// noisy takes about 3 MiB of noisy outcomes, and returns their hash.
const noisy = `
CIRCUIT = 'OPENQASM 3.0; include "stdgates.inc"; qubit[12] q; bit[12] c; h q; c = measure q;'

def measure():
    total, done = 0, 0
    while done < 60:
        r = book("quantum", 5)
        while r.ok and done < 60:
            o = run(r, CIRCUIT, shots = 6000)
            if not o.ok:
                break
            done += 1
            for count in o.value["counts"].values():
                total = (total * 31 + count) % 1000000007
        release(r)
    return total

def main(args):
    spawn(measure, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

// continuations demands that a job which borrows all of another's outcomes, in several instalments, returns the same.
func (r *run) continuations() {
	const check = "continue"
	first, err := r.api.Submit(r.ctx, &reprisev1.SubmitRequest{Filename: "noisy.star", Source: noisy})
	if err == nil {
		first, err = r.api.Wait(r.ctx, first.Id)
	}
	if !r.expect(check, first.GetState() == reprisev1.JobState_JOB_STATE_SUCCEEDED, "the first job: %v, error %v", first, err) {
		return
	}
	for more := true; more; more = r.sleep(200 * time.Millisecond) {
		began := time.Now()
		next, err := r.api.Continue(r.ctx, &reprisev1.ContinueRequest{Rerun: &reprisev1.RerunRequest{Job: first.Id, Filename: "noisy.star", Source: noisy + "\n# changed\n"}}, nil)
		if !r.must(check, err) {
			continue
		}
		job, err := r.api.Wait(r.ctx, next.Job.Id)
		r.waited(check, began)
		r.expect(check, job.GetResult().GetJson() == first.Result.GetJson(), "job %d returned %v, and its continuation with %d outcomes: %v, error %v", first.Id, first.Result, next.Borrowable, job, err)
	}
}
