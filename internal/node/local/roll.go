package local

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// StopNode asks a node to stop, and kills it if it takes too long.
func (c *Cluster) StopNode(id model.NodeID) error { return c.stopAll([]model.NodeID{id}) }

func (c *Cluster) stopAll(nodes []model.NodeID) (err error) {
	for _, id := range nodes {
		err = errors.Join(err, c.Signal(id, syscall.SIGTERM))
	}
	deadline := time.Now().Add(stopGrace)
	for _, id := range nodes {
		for c.PID(id) != 0 && time.Now().Before(deadline) {
			time.Sleep(pollEvery)
		}
		err = errors.Join(err, c.Kill(id))
	}
	return err
}

// Restart starts a node again with Binary, as soon as the cluster can spare it, and waits until it is ready.
// A cluster that is too small ever to spare it stalls for that moment.
func (c *Cluster) Restart(ctx context.Context, cluster operator.Cluster, id model.NodeID) error {
	if err := cluster.AwaitMayStop(ctx, id, true); err != nil {
		return err
	}
	if err := c.StopNode(id); err != nil {
		return err
	}
	stopped := time.Now()
	if err := c.StartNode(id); err != nil {
		return err
	}
	return cluster.AwaitReady(ctx, id, stopped)
}

// Running reports whether any of the cluster's nodes runs on this machine, from its folder.
func (c *Cluster) Running() bool {
	return slices.ContainsFunc(c.Nodes(), func(id model.NodeID) bool { return c.PID(id) != 0 })
}
