package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// waitPoll bounds how long a paused node can hide a job's end from Wait.
	waitPoll = 2 * time.Second
	// A node gets compileTime for each compileBytes of source before another is tried, which would compile and save the program again.
	compileTime, compileBytes = 50 * time.Millisecond, 64 << 10
)

// Submit returns the job once it is saved and admitted, or refused. However
// often the request is retried, there is one job. An empty RequestId is filled
// in, so submitting the same request again after an error is safe too.
// Submissions that the cluster cannot take yet wait in the order of their calls, and other callers' do not wait behind them.
// While the workers have no room, it waits for as long as the context allows; see Waiting.
func (c *Client) Submit(ctx context.Context, req *reprisev1.SubmitRequest) (*reprisev1.Job, error) {
	if !utf8.ValidString(req.Source) {
		return nil, fmt.Errorf("%s is not UTF-8 text; save it as UTF-8", req.Filename)
	}
	if req.RequestId == "" {
		req.RequestId = rand.Text()
		now, err := c.recent(ctx)
		if err != nil {
			return nil, err
		}
		fresh := *c
		c, fresh.newSince = &fresh, now.time
	}
	response, err := awaitRoom(ctx, c, func() (*reprisev1.SubmitResponse, error) {
		return inLatestHistory(ctx, c, func(ctx context.Context) (*reprisev1.SubmitResponse, error) {
			return callControl(ctx, c, minHedge+compileTime*time.Duration(len(req.Source)/compileBytes), API.Submit, req)
		})
	})
	if err != nil {
		return nil, err
	}
	c.readFrom(response.Job)
	c.history.Load().saw(response.Job)
	return response.Job, nil
}

// Job returns a job's present state.
func (c *Client) Job(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	response, err := Call(ctx, c, API.GetJob, &reprisev1.GetJobRequest{Job: job})
	c.history.Load().saw(response.GetJob())
	return response.GetJob(), err
}

// JobWithPace is Job, and also asks the workers whether the job is Behind.
func (c *Client) JobWithPace(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	response, err := Call(ctx, c, API.GetJob, &reprisev1.GetJobRequest{Job: job, CheckPace: true})
	return response.GetJob(), err
}

// Wait returns the job once its state is final. If a recovery may have given its id to another job meanwhile,
// the error is ErrRecovered. The same holds for Follow, Cancel and Finish.
func (c *Client) Wait(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.Follow(ctx, job, func(*reprisev1.Job) {})
}

// Follow is Wait, and reports the job every few seconds until then.
func (c *Client) Follow(ctx context.Context, id uint64, report func(*reprisev1.Job)) (*reprisev1.Job, error) {
	held, req := c.hold(id), &reprisev1.GetJobRequest{Job: id, WaitMs: uint32(waitPoll.Milliseconds())}
	if _, known := held.in.known(); !known {
		// An answer that waits may never come, and then nothing would say which job was meant.
		if _, err := c.Job(ctx, id); err != nil {
			return nil, err
		}
	}
	for {
		job, err := held.do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
			response, err := CallSlow(ctx, c, waitPoll, API.GetJob, req)
			return response.GetJob(), err
		})
		if err != nil || Final(job.GetState()) {
			return job, err
		}
		report(job)
	}
}

// Cancel asks for the job to be stopped. Its state is final only once it has.
func (c *Client) Cancel(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.hold(job).do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
		response, err := callControl(ctx, c, minHedge, API.Cancel, &reprisev1.CancelRequest{Job: job})
		return response.GetJob(), err
	})
}

// Confirm lets a job go on that a recovery or restore has set back, or the members of an array or schedule. The job gets the windows that
// cannot have been open in the lost history. With allowRepeats it gets all, and may book more, so it may repeat commands that have run.
func (c *Client) Confirm(ctx context.Context, job uint64, allowRepeats bool) (*reprisev1.Job, error) {
	return c.hold(job).do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
		response, err := callControl(ctx, c, minHedge, API.ConfirmJob, &reprisev1.ConfirmJobRequest{Job: job, AllowRepeats: allowRepeats})
		return response.GetJob(), err
	})
}

// Finish makes the job refuse new inputs, drain, and receive "finish".
func (c *Client) Finish(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.hold(job).do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
		response, err := callControl(ctx, c, minHedge, API.Finish, &reprisev1.FinishRequest{Job: job})
		return response.GetJob(), err
	})
}

// Final reports whether a job in this state will never change again.
func Final(state reprisev1.JobState) bool { return state >= reprisev1.JobState_JOB_STATE_SUCCEEDED }
