package local

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
)

// ClocksAhead returns what a running cluster says of clocks that it has yet to follow, if it answers.
func (c *Cluster) ClocksAhead(ctx context.Context) []string {
	return operator.ClocksAhead(c.status(ctx))
}

// status is nil if the cluster does not answer.
func (c *Cluster) status(ctx context.Context) *reprisev1.GetClusterResponse {
	api, err := c.Client()
	if err != nil {
		return nil
	}
	defer api.Close()
	status, _ := operator.Cluster{API: api}.Status(ctx)
	return status
}
