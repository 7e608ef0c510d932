package operator

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/overview"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
)

// Finalize ends an upgrade, and waits until every lane serves under the new rules. It returns their version, and whether they were in force before.
func (c Cluster) Finalize(ctx context.Context, ignoreDown bool) (semantics uint32, before bool, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return 0, false, err
	}
	if err := upgrade.Obstacle(status); err != nil {
		return 0, false, err
	}
	// A journal node of the old release would not understand the request.
	if status.Semantics < model.Semantics && slices.ContainsFunc(status.Nodes, isOldJournal) {
		return 0, false, upgrade.Refusal(status, nil, ignoreDown)
	}
	finalize := &reprisev1.ChangeTopologyRequest_Finalize{Finalize: &reprisev1.FinalizeUpgrade{IgnoreDown: ignoreDown}}
	if err := c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: finalize}); err != nil {
		return 0, false, err
	}
	after, err := c.Status(ctx)
	if err != nil || after.Semantics == status.Semantics {
		return status.Semantics, true, err
	}
	return after.Semantics, false, c.await(ctx, nothing, nothing)
}

func isOldJournal(node *reprisev1.NodeStatus) bool {
	return overview.Role(node) == model.Journal && node.Up && node.Semantics < model.Semantics
}

// WarnOfUpgrade adds the warnings that a node of the old release cannot give, once an upgrade has begun.
func WarnOfUpgrade(status *reprisev1.GetClusterResponse) {
	if !slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool { return node.Semantics >= model.Semantics }) {
		return
	}
	for _, warning := range upgrade.Warnings(status) {
		if !slices.Contains(status.Warnings, warning) {
			status.Warnings = append(status.Warnings, warning)
		}
	}
}
