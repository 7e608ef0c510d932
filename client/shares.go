package client

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// TryShares works out whose waits in the queue other shares would have changed. progress may be nil.
func (c *Client) TryShares(ctx context.Context, req *reprisev1.TrySharesRequest, progress Progress) (*reprisev1.ShareTrial, error) {
	return awaitResult(ctx, c, API.TryShares, req, progress, (*reprisev1.TrySharesResponse).GetTrial)
}
