package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
	"github.com/reprise-grid/reprise/internal/node/monitor"
)

var errEarlierRelease = errors.New("stop the whole cluster with `reprise down`, and then start it with this release")

// CheckRelease refuses a cluster beside whose running journal nodes this release cannot work.
func (c *Cluster) CheckRelease(ctx context.Context) error {
	if !c.Running() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if err := upgrade.Obstacle(c.status(ctx)); err != nil {
		return fmt.Errorf("%w. Here, %w", err, errEarlierRelease)
	}
	return nil
}

// notReady tells a node that the journal nodes have turned away, which no wait will mend, from one that is starting.
func notReady(status *reprisev1.GetClusterResponse, id model.NodeID) error {
	if slices.ContainsFunc(status.Problems, func(problem string) bool { return monitor.NamesOutdated(problem, id) }) {
		return fmt.Errorf("%s runs an earlier release; %w", id, errEarlierRelease)
	}
	return fmt.Errorf("%s is not ready", id)
}

// UpgradeWarnings says what an upgrade of the running cluster still lacks.
func (c *Cluster) UpgradeWarnings(ctx context.Context) []string {
	if status := c.status(ctx); status != nil {
		return upgrade.Warnings(status)
	}
	return nil
}
