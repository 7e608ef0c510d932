package local

import (
	"context"

	"github.com/reprise-grid/reprise/internal/cli/operator"
)

// ClocksAhead returns what a running cluster says of clocks that it has yet to follow, if it answers.
func (c *Cluster) ClocksAhead(ctx context.Context) []string {
	api, err := c.Client()
	if err != nil {
		return nil
	}
	defer api.Close()
	status, _ := operator.Cluster{API: api}.Status(ctx)
	return operator.ClocksAhead(status)
}
