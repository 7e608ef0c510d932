package client

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Rerun runs another program against a job's recorded results. progress may be nil.
func (c *Client) Rerun(ctx context.Context, req *reprisev1.RerunRequest, progress Progress) (*reprisev1.Rerun, error) {
	return awaitResult(ctx, c, API.Rerun, req, progress, (*reprisev1.RerunResponse).GetRerun)
}

// Continue starts a job that takes another's recorded outcomes as far as they match, and then books real time.
// It gives the request an id if it has none, so that retries make one job.
func (c *Client) Continue(ctx context.Context, req *reprisev1.ContinueRequest, progress Progress) (*reprisev1.Continuation, error) {
	req.RequestId = cmp.Or(req.RequestId, rand.Text())
	return awaitResult(ctx, c, API.Continue, req, progress, (*reprisev1.ContinueResponse).GetContinuation)
}

// Commands yields each command that a job has sent to a device, with its outcome, once and in order.
func (c *Client) Commands(ctx context.Context, job uint64, yield func(*reprisev1.Command) error) error {
	// After a failover the list starts again.
	yielded, seen := map[uint32]int{}, map[uint32]int{}
	request := func() *reprisev1.ListCommandsRequest {
		clear(seen)
		return &reprisev1.ListCommandsRequest{Job: job}
	}
	var epochs, listed uint64
	position := func(response *reprisev1.ListCommandsResponse) uint64 {
		epochs = max(epochs, response.GetProgress().GetDone())
		return epochs + listed
	}
	return streamFrom(ctx, c, API.ListCommands, request, position, func(response *reprisev1.ListCommandsResponse) error {
		for _, command := range response.Commands {
			if seen[command.Part]++; seen[command.Part] > yielded[command.Part] {
				yielded[command.Part]++
				listed++
				if err := yield(command); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
