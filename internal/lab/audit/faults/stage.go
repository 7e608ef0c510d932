// Package faults fails the nodes, disks and devices of a cluster on this machine,
// one scripted fault at a time, and waits for it to recover from each.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/nodefault"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// caughtUp is the lag, in entries, below which a replica counts as current.
const caughtUp = 100

// Stage is a cluster under load, and the means to fail it. For a remote cluster, only Load is needed.
type Stage struct {
	Load     *load.Load
	Cluster  *local.Cluster
	Injector *nodefault.Injector
	// AgentNodes are those of the load's providers.
	AgentNodes []model.NodeID
	Random     *rand.Rand
	// Hold is how long a fault lasts. Rest follows it, so that the next does not catch the inputs that are held against this one.
	Hold, Rest time.Duration

	// fault is the one in progress.
	fault *trace.Fault
	// rotten holds the journal nodes whose files were damaged while they ran, which they may not have noticed.
	rotten []model.NodeID
	// vacant holds the machines that are lost for good, until spares take their places.
	vacant []model.NodeID
	spares []spare
}

// Run injects a fault, undoes it, and waits until the cluster is healthy. An error means that the run cannot go on.
func (s *Stage) Run(ctx context.Context, name string) error {
	script, err := parse(name)
	if err != nil {
		return err
	}
	// Unnoticed damage still counts as a stale disk, so these would leave a majority stale, and the lanes would rightly stop.
	for restartsSeveral(name) && len(s.rotten) > 0 {
		if err := s.play(ctx, "restart after rot", (*Stage).restartRotten); err != nil {
			return err
		}
	}
	return s.play(ctx, name, script)
}

func (s *Stage) play(ctx context.Context, name string, script script) error {
	recorder := s.Load.Recorder
	s.fault = &trace.Fault{Name: name, Start: recorder.Now()}
	err := script(s, ctx)
	s.fault.End = recorder.Now()
	if err == nil {
		err = s.Settle(ctx)
	}
	s.fault.Settled = recorder.Now()
	recorder.Edit(func(t *trace.Trace) { t.Faults = append(t.Faults, s.fault) })
	recorder.Must(trace.Recovery, "recovering from "+name, err)
	load.Sleep(ctx, s.Rest)
	return err
}

// Settle waits until all replicas are current, all shards run twice, all devices are up, and the present epoch is verified.
func (s *Stage) Settle(ctx context.Context) error {
	var epoch uint64
	return load.Await(ctx, func() error {
		s.reviveCasualties()
		status, err := s.status(ctx)
		if err != nil {
			return err
		}
		if epoch == 0 {
			epoch = status.Epoch
		}
		if err := unhealthy(status, epoch); err != nil {
			return err
		}
		for endpoint, direct := range s.Load.Direct {
			if s.lost(endpoint) {
				continue
			}
			attempt, cancel := context.WithTimeout(ctx, time.Second)
			_, err := direct.API().ListDevices(attempt, connect.NewRequest(&reprisev1.ListDevicesRequest{}))
			if cancel(); err != nil {
				return fmt.Errorf("%s does not answer: %w", direct.Endpoints()[0], err)
			}
		}
		return s.Load.DevicesUp(ctx)
	})
}

func (s *Stage) status(ctx context.Context) (*reprisev1.GetClusterResponse, error) {
	return client.CallSlow(ctx, s.Load.API.RetryingFor(time.Second), time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{})
}

func unhealthy(status *reprisev1.GetClusterResponse, epoch uint64) error {
	for _, lane := range status.Lanes {
		behind := slices.ContainsFunc(lane.Replicas, func(r *reprisev1.ReplicaStatus) bool { return !r.Healthy || r.Lag > caughtUp })
		short := slices.ContainsFunc(lane.Shards, func(s *reprisev1.ShardStatus) bool { return len(s.Workers) < 2 || s.Quarantined })
		if lane.Leader == "" || behind || short {
			return fmt.Errorf("lane %d is not healthy: %v %q", lane.Lane, lane, status.Problems)
		}
	}
	if status.VerifiedEpoch < epoch {
		return fmt.Errorf("epoch %d is not verified: %v", epoch, status)
	}
	return nil
}

// reviveCasualties records and restarts the nodes that stopped by themselves.
func (s *Stage) reviveCasualties() {
	if s.Cluster == nil {
		return
	}
	for _, id := range s.Cluster.Nodes() {
		if s.Cluster.PID(id) == 0 {
			s.Load.Recorder.Must(trace.Recovery, "staying up", errors.Join(
				fmt.Errorf("%s stopped by itself; see %s", id, s.Cluster.LogPath(id)), s.Cluster.StartNode(id)))
		}
	}
}

// pick returns a node that has a role at this moment.
func (s *Stage) pick(ctx context.Context, role string) (id model.NodeID, err error) {
	var status *reprisev1.GetClusterResponse
	if err := load.Await(ctx, func() (err error) {
		if status, err = s.status(ctx); err != nil {
			return err
		}
		return unhealthy(status, 0)
	}); err != nil {
		return 0, err
	}
	data := status.Lanes[1+s.Random.IntN(len(status.Lanes)-1)]
	var names []string
	switch role {
	case leader:
		names = []string{status.Lanes[0].Leader}
	case dataLeader:
		names = []string{data.Leader}
	case follower:
		for _, replica := range status.Lanes[0].Replicas {
			if replica.Node != status.Lanes[0].Leader {
				names = append(names, replica.Node)
			}
		}
	case worker:
		for _, shard := range data.Shards {
			names = append(names, shard.Workers...)
		}
	case agent:
		for _, a := range s.Cluster.Agents {
			names = append(names, a.Name)
		}
	}
	if len(names) == 0 {
		return 0, fmt.Errorf("the cluster has no %s", role)
	}
	return config.ID(names[s.Random.IntN(len(names))]), nil
}

func (s *Stage) nodes(role model.Role) []model.NodeID {
	return slices.DeleteFunc(s.Cluster.Nodes(), func(id model.NodeID) bool { return id.Role() != role })
}

func (s *Stage) hold(ctx context.Context) { load.Sleep(ctx, s.Hold) }

// goesOn demands progress while a fault is still in force, however slow the machine.
func (s *Stage) goesOn(ctx context.Context) error {
	return s.Load.AwaitMessages(ctx, s.Load.Recorder.Now())
}

// during keeps a node failed in one of nodefault's ways while a function runs.
func (s *Stage) during(ctx context.Context, kind string, id model.NodeID, meanwhile func() error) error {
	return s.duringAll(ctx, kind, []model.NodeID{id}, meanwhile)
}

func (s *Stage) duringAll(ctx context.Context, kind string, ids []model.NodeID, meanwhile func() error) error {
	failing, restore := context.WithCancel(ctx)
	restored := make(chan error, 1)
	go func() { restored <- s.Injector.Inject(failing, kind, ids...) }()
	load.Sleep(ctx, takesEffect)
	err := meanwhile()
	restore()
	return errors.Join(err, <-restored)
}

// silent holds, and records that the journal nodes among these must refuse meanwhile.
func (s *Stage) silent(ctx context.Context, reads bool, nodes ...model.NodeID) {
	from := s.Load.Recorder.Now()
	s.hold(ctx)
	for endpoint, j := range s.Cluster.Journals {
		if slices.Contains(nodes, config.ID(j.Name)) {
			s.fault.Silences = append(s.fault.Silences, trace.Silence{Endpoint: endpoint, From: from, To: s.Load.Recorder.Now(), Reads: reads})
		}
	}
}

// forEach applies the first step to all the nodes, and then the next.
func forEach(nodes []model.NodeID, steps ...func(model.NodeID) error) error {
	for _, step := range steps {
		for _, id := range nodes {
			if err := step(id); err != nil {
				return err
			}
		}
	}
	return nil
}
