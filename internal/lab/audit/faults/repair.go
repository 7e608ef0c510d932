package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/node/config"
)

const (
	// Repair names the fault that needs a cluster with ReplaceAfter. Repair is paused for RepairPause at all other times, so that no other fault meets it.
	Repair       = "during-repair"
	ReplaceAfter = time.Second
	RepairPause  = 24 * time.Hour
)

// repair kills two of the control lane's replicas, each until the cluster has replaced it, and then cuts the power. All return,
// the first with a disk from before both replacements.
func (s *Stage) repair(ctx context.Context, status *reprisev1.GetClusterResponse, _ []string) error {
	if err := s.operator().PauseRepair(ctx, 0); err != nil {
		return err
	}
	replicas := status.Lanes[model.ControlLane].WantedReplicas
	for _, victim := range replicas[:2] {
		s.fault.Node = victim
		if err := errors.Join(s.Cluster.Kill(config.ID(victim)), s.AwaitReplaced(ctx, victim, len(replicas)), s.verifiesOn(ctx)); err != nil {
			return err
		}
	}
	return errors.Join(s.operator().PauseRepair(ctx, RepairPause), s.restartAll(ctx))
}

// AwaitReplaced demands that every lane comes to have so many healthy voters, without that node.
func (s *Stage) AwaitReplaced(ctx context.Context, node string, replicas int) error {
	var last error
	return load.Await(ctx, func() error {
		status, err := s.status(ctx)
		if err != nil {
			return errors.Join(last, err)
		}
		for _, lane := range status.Lanes {
			unfit := func(r *reprisev1.ReplicaStatus) bool { return r.Node == node || r.Learner || !r.Healthy }
			if len(lane.Replicas) != replicas || slices.ContainsFunc(lane.Replicas, unfit) {
				last = fmt.Errorf("lane %d has not replaced %s: %v", lane.Lane, node, lane.Replicas)
				return last
			}
		}
		return nil
	})
}
