package client

import (
	"context"
	"crypto/rand"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// RetryArray returns a new array, which keeps the results of one that has ended and runs its other items again.
// If all of them have succeeded, it returns that array itself.
func (c *Client) RetryArray(ctx context.Context, array uint64) (*reprisev1.Job, error) {
	response, err := callControl(ctx, c, minHedge, API.RetryArray, &reprisev1.RetryArrayRequest{Job: array, RequestId: rand.Text()})
	c.history.Load().saw(response.GetJob())
	return response.GetJob(), err
}

// Release says that a script's array, schedule or waiting job has its files.
func (c *Client) Release(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.hold(job).do(ctx, func(ctx context.Context) (*reprisev1.Job, error) {
		response, err := callControl(ctx, c, minHedge, API.ReleaseJob, &reprisev1.ReleaseJobRequest{Job: job})
		return response.GetJob(), err
	})
}
