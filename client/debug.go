package client

import (
	"context"
	"errors"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Progress is told how far a long call has come. total is 0 if it is not known.
type Progress func(done, total uint64)

// Inspect shows a job's processes at a past moment. Here and below, progress may be nil.
func (c *Client) Inspect(ctx context.Context, req *reprisev1.InspectRequest, progress Progress) (*reprisev1.Inspection, error) {
	return awaitResult(ctx, c, API.Inspect, req, progress, (*reprisev1.InspectResponse).GetInspection)
}

// Why follows a record back to the journaled input that caused it.
func (c *Client) Why(ctx context.Context, req *reprisev1.WhyRequest, progress Progress) (*reprisev1.Explanation, error) {
	return awaitResult(ctx, c, API.Why, req, progress, (*reprisev1.WhyResponse).GetExplanation)
}

// Diff finds where two jobs first did something different.
func (c *Client) Diff(ctx context.Context, req *reprisev1.DiffRequest, progress Progress) (*reprisev1.Comparison, error) {
	return awaitResult(ctx, c, API.Diff, req, progress, (*reprisev1.DiffResponse).GetComparison)
}

// WhatIf replays the grid without a fault.
func (c *Client) WhatIf(ctx context.Context, req *reprisev1.WhatIfRequest, progress Progress) (*reprisev1.Counterfactual, error) {
	return awaitResult(ctx, c, API.WhatIf, req, progress, (*reprisev1.WhatIfResponse).GetCounterfactual)
}

// awaitResult reads a stream of progress that ends with a result.
func awaitResult[Req, Res, Result any, P interface {
	*Res
	GetProgress() *reprisev1.Progress
}](ctx context.Context, c *Client, method StreamMethod[Req, Res], req *Req, progress Progress, resultOf func(P) *Result) (result *Result, err error) {
	position := func(response *Res) uint64 { return P(response).GetProgress().GetDone() }
	err = streamFrom(ctx, c, method, func() *Req { return req }, position, func(response *Res) error {
		if result = resultOf(response); result == nil && progress != nil {
			reached := P(response).GetProgress()
			progress(reached.GetDone(), reached.GetTotal())
		}
		return nil
	})
	if err == nil && result == nil {
		err = errors.New("the node ended the call without a result")
	}
	return result, err
}
