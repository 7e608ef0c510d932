package local

import (
	"context"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// AdoptRules puts this release's semantics in force in a running cluster, by a record in its
// journal, and reports whether that was needed. It fails if some node runs an earlier release.
func (c *Cluster) AdoptRules(ctx context.Context) (switched bool, err error) {
	api, err := c.Client()
	if err != nil {
		return false, err
	}
	defer api.Close()
	live := operator.Cluster{API: api}
	if status, err := live.Status(ctx); err != nil || status.Semantics >= model.Semantics {
		return false, err
	}
	request := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Semantics{Semantics: model.Semantics}}
	if err := live.Change(ctx, request); err != nil {
		return false, err
	}
	return true, c.AwaitReady(ctx)
}
