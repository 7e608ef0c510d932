package client

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Hold keeps a job's log, replay and files when the cluster's horizon passes its end. It fails if the job has expired.
func (c *Client) Hold(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Hold: new(true)})
}

// Unhold undoes Hold. A job that ended before the horizon expires at once, and for good.
func (c *Client) Unhold(ctx context.Context, job uint64) (*reprisev1.Job, error) {
	return c.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Hold: new(false)})
}

// Horizon says where the cluster's history begins, and how long it is kept.
func (c *Client) Horizon(ctx context.Context) (*reprisev1.Horizon, error) {
	response, err := Call(ctx, c, API.GetHorizon, new(reprisev1.GetHorizonRequest))
	return response.GetHorizon(), err
}
