package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// NeedsZones reports whether a fault is of a whole zone, for which the cluster needs three.
func NeedsZones(name string) bool { return strings.HasSuffix(name, "-zone") }

// ofZone fails every journal node and worker in the zone of a leader.
func ofZone(kind string) script {
	return func(s *Stage, ctx context.Context) error {
		s.awaitZones(ctx, "having each lane and shard spread over the zones", CheckSpread)
		id, err := s.pick(ctx, []string{leader, dataLeader}[s.Random.IntN(2)])
		if err != nil {
			return err
		}
		nodes := s.zoneMates(id)
		s.fault.Node, s.fault.Single = s.zoneOf(id), true // It has no more right to stall a route.
		err = s.duringAll(ctx, kind, nodes, func() error {
			if kind == workload.Isolate {
				s.silent(ctx, true, nodes...)
			} else {
				s.hold(ctx)
			}
			s.awaitZones(ctx, "saying that it can lose no second zone of three", func(status *reprisev1.GetClusterResponse) error {
				if status.Tolerance == nil || status.Tolerance.AnyZone {
					return fmt.Errorf("it says: %v", status.Tolerance)
				}
				return nil
			})
			return s.goesOn(ctx)
		})
		if err == nil {
			s.awaitZones(ctx, "spreading over a zone that has returned", CheckSpread)
		}
		return err
	}
}

// zoneMates leaves out agents, which run at their providers.
func (s *Stage) zoneMates(id model.NodeID) []model.NodeID {
	zone := s.zoneOf(id)
	return slices.DeleteFunc(s.Cluster.Nodes(), func(other model.NodeID) bool { return other.Role() == model.Agent || s.zoneOf(other) != zone })
}

// drainAndKillZone kills some zone while a leader's replicas move, by the steps that a balance and a repair take too.
func (s *Stage) drainAndKillZone(ctx context.Context) error {
	s.awaitZones(ctx, "having each lane and shard spread over the zones", CheckSpread)
	leaver, err := s.pick(ctx, []string{leader, dataLeader}[s.Random.IntN(2)])
	if err != nil {
		return err
	}
	draining, cancel := context.WithTimeout(ctx, s.Hold+load.Patience)
	defer cancel()
	drained := make(chan error, 1)
	go func() { drained <- s.operator().Drain(draining, leaver, 0) }()
	load.Sleep(ctx, time.Duration(s.Random.Int64N(int64(time.Second))))
	journals := s.nodes(model.Journal)
	victim := journals[s.Random.IntN(len(journals))]
	// The leaver and its successor both vote for a moment, so a lane may rightly need their zone.
	s.fault.Node, s.fault.Single = s.zoneOf(victim), s.zoneOf(victim) != s.zoneOf(leaver)
	err = s.duringAll(ctx, workload.Kill, s.zoneMates(victim), func() error {
		if s.hold(ctx); !s.fault.Single {
			return nil
		}
		return s.verifiesOn(ctx)
	})
	resume := s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: leaver.String()}})
	balance := s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Balance{}})
	return errors.Join(err, <-drained, s.Settle(ctx), resume(draining), balance(draining))
}

func (s *Stage) awaitZones(ctx context.Context, what string, check func(*reprisev1.GetClusterResponse) error) {
	s.Load.Recorder.Must(trace.Recovery, what, load.Await(ctx, func() error {
		status, err := s.Load.API.Cluster(ctx, &reprisev1.GetClusterRequest{WithNodes: true})
		if err != nil {
			return err
		}
		return check(status)
	}))
}

// CheckSpread demands that no zone is needed for a lane's majority or for two copies of a shard, and that the cluster says so.
func CheckSpread(status *reprisev1.GetClusterResponse) error {
	zoneOf := map[string]string{}
	for _, node := range status.Nodes {
		zoneOf[node.Node] = node.Zone
	}
	for _, zone := range zoneOf {
		outside := func(nodes []string) int {
			return len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return zoneOf[node] == zone }))
		}
		for _, lane := range status.Lanes {
			if 2*outside(lane.WantedReplicas) <= len(lane.WantedReplicas) ||
				slices.ContainsFunc(lane.Shards, func(shard *reprisev1.ShardStatus) bool { return outside(shard.Workers) < 2 }) {
				return fmt.Errorf("lane %d cannot do without the zone %q: %v", lane.Lane, zone, lane)
			}
		}
	}
	if !status.GetTolerance().GetAnyZone() {
		return errors.New(status.GetTolerance().GetSummary())
	}
	return nil
}
