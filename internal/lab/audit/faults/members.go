package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/ports"
)

// absenceSettles is how long the replicas of a lane may take to agree that they can restart without a dead one.
const absenceSettles = 3 * time.Second

// Reshapes reports whether a fault strikes during a change of membership, for which it needs five journal nodes.
func Reshapes(name string) bool { return strings.HasPrefix(name, "during-") }

func (s *Stage) operator() operator.Cluster { return operator.Cluster{API: s.Load.API} }

func journalsOf(status *reprisev1.GetClusterResponse) (names []string) {
	for _, node := range status.Nodes {
		if config.ID(node.Node).Role() == model.Journal {
			names = append(names, node.Node)
		}
	}
	return names
}

// amid fails one of those nodes in some way soon after a change begins. The cluster must
// go on verifying epochs without it, and the change must be complete once it is back.
func (s *Stage) amid(ctx context.Context, nodes []string, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	changed := make(chan error, 1)
	go func() {
		// A change is refused while a node that it needs is down, and an operator would try again.
		changed <- load.Await(ctx, func() error { return change(ctx) })
	}()
	load.Sleep(ctx, time.Duration(s.Random.Int64N(int64(time.Millisecond)<<s.Random.IntN(11))))
	kinds := []string{workload.Kill, workload.Pause, workload.Isolate}
	victim := config.ID(nodes[s.Random.IntN(len(nodes))])
	s.fault.Node = victim.String()
	err := s.during(ctx, kinds[s.Random.IntN(len(kinds))], victim, func() error {
		s.hold(ctx)
		return s.verifiesOn(ctx)
	})
	return errors.Join(err, <-changed)
}

// verifiesOn demands that messages are saved and a new epoch is verified, while a fault is still in force.
func (s *Stage) verifiesOn(ctx context.Context) error {
	var epoch uint64
	return errors.Join(s.goesOn(ctx), load.Await(ctx, func() error {
		status, err := s.status(ctx)
		if epoch == 0 {
			epoch = status.GetEpoch()
		}
		if err == nil && (epoch == 0 || status.VerifiedEpoch <= epoch) {
			err = fmt.Errorf("epoch %d is not verified: %q", epoch, status.Problems)
		}
		return err
	}))
}

func (s *Stage) changing(request *reprisev1.ChangeTopologyRequest) func(context.Context) error {
	return func(ctx context.Context) error { return s.operator().Change(ctx, request) }
}

func (s *Stage) setting(lane uint32, nodes []string) func(context.Context) error {
	set := &reprisev1.SetReplicas{Lane: lane, Nodes: nodes}
	return s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}})
}

// reshaping gives a script the cluster's status, and its journal nodes in a random order.
func reshaping(run func(*Stage, context.Context, *reprisev1.GetClusterResponse, []string) error) script {
	return func(s *Stage, ctx context.Context) error {
		status, err := s.operator().Status(ctx)
		if err != nil {
			return err
		}
		nodes := journalsOf(status)
		if len(nodes) < 5 {
			return errors.New("this fault needs five journal nodes")
		}
		s.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return run(s, ctx, status, nodes)
	}
}

func (s *Stage) addLane(ctx context.Context, status *reprisev1.GetClusterResponse, nodes []string) error {
	return s.amid(ctx, nodes, s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(len(status.Lanes))}}))
}

func (s *Stage) move(ctx context.Context, status *reprisev1.GetClusterResponse, nodes []string) error {
	old := status.Lanes[0].WantedReplicas
	newcomer := nodes[slices.IndexFunc(nodes, func(node string) bool { return !slices.Contains(old, node) })]
	return s.amid(ctx, append(slices.Clone(old), newcomer), s.setting(0, append(slices.Clone(old[1:]), newcomer)))
}

// grow takes a lane to five replicas, and back to three others.
func (s *Stage) grow(ctx context.Context, status *reprisev1.GetClusterResponse, nodes []string) error {
	lane := uint32(s.Random.IntN(len(status.Lanes)))
	if err := errors.Join(s.amid(ctx, nodes, s.setting(lane, nodes[:5])), s.Settle(ctx)); err != nil {
		return err
	}
	return s.amid(ctx, nodes, s.setting(lane, nodes[:3]))
}

// drain empties a node, and gives it its share again.
func (s *Stage) drain(ctx context.Context, _ *reprisev1.GetClusterResponse, nodes []string) error {
	drain := func(ctx context.Context) error { return s.operator().Drain(ctx, config.ID(nodes[0]), 0) }
	resume := s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Resume{Resume: nodes[0]}})
	if err := errors.Join(s.amid(ctx, nodes, drain), s.Settle(ctx), resume(ctx)); err != nil {
		return err
	}
	return s.amid(ctx, nodes, s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Balance{}}))
}

// replace adds a node, gives it a replica of the control lane, loses it for good, and removes it.
func (s *Stage) replace(ctx context.Context, status *reprisev1.GetClusterResponse, nodes []string) error {
	addresses, err := ports.Free(2)
	if err != nil {
		return err
	}
	id := s.Cluster.NextName(model.Journal)
	add := &reprisev1.AddJournal{Node: id.String(), ApiAddress: addresses[0], MeshAddress: addresses[1]}
	old := status.Lanes[0].WantedReplicas
	for _, step := range []func() error{
		func() error {
			return s.amid(ctx, nodes, s.changing(&reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_AddJournal{AddJournal: add}}))
		},
		func() error {
			return s.Cluster.AddJournal(config.Journal{Name: add.Node, API: add.ApiAddress, Mesh: add.MeshAddress})
		},
		func() error { return errors.Join(s.Cluster.StartNode(id), s.Settle(ctx)) },
		func() error { return s.amid(ctx, old, s.setting(0, append([]string{add.Node}, old[1:]...))) },
		func() error { return errors.Join(s.Settle(ctx), s.Cluster.Kill(id)) },
		func() error {
			// Only a node that holds no replica of that lane can fail as well, and still leave it a majority.
			spare := slices.DeleteFunc(nodes, func(node string) bool { return slices.Contains(old[1:], node) })
			key, err := s.Cluster.NodeCredentials(id)
			if err == nil {
				err = s.amid(ctx, spare, func(ctx context.Context) error { return s.operator().Remove(ctx, id, 0) })
			}
			if err == nil {
				s.TryRemoved(ctx, s.Load.Recorder, key)
			}
			return err
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return s.Cluster.Retire(id)
}

// goneThenRestart keeps the leader dead, and then restarts the other journal nodes, which must come back unaided. A power cut follows.
func (s *Stage) goneThenRestart(ctx context.Context) error {
	return s.without(ctx, func(gone model.NodeID, others []model.NodeID) error {
		err := s.verifiesOn(ctx)
		load.Sleep(ctx, absenceSettles)
		journals := slices.DeleteFunc(slices.Clone(others), func(id model.NodeID) bool { return id.Role() != model.Journal })
		return errors.Join(err, s.restartAfter(ctx, unchanged, journals...), s.verifiesOn(ctx), s.cutPowerWithout(ctx, gone, others))
	})
}

// goneInPowerCut loses the leader in a power cut.
func (s *Stage) goneInPowerCut(ctx context.Context) error {
	return s.without(ctx, func(gone model.NodeID, others []model.NodeID) error { return s.cutPowerWithout(ctx, gone, others) })
}

// cutPowerWithout restarts all nodes but one that is dead. Errors must name the command that then restores service.
func (s *Stage) cutPowerWithout(ctx context.Context, gone model.NodeID, others []model.NodeID) error {
	if err := s.restartAfter(ctx, unchanged, others...); err != nil {
		return err
	}
	err := load.Await(ctx, func() error {
		_, err := client.Call(ctx, s.Load.API.RetryingFor(3*time.Second), client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		if err == nil || !strings.Contains(err.Error(), "`reprise cluster lost "+gone.String()+"`") {
			return fmt.Errorf("the error does not name the way out: %w", err)
		}
		return nil
	})
	return errors.Join(err, s.operator().DeclareLost(ctx, []string{gone.String()}), s.verifiesOn(ctx))
}

// without kills the leader, which returns only after a function has run.
func (s *Stage) without(ctx context.Context, meanwhile func(gone model.NodeID, others []model.NodeID) error) error {
	gone, err := s.pick(ctx, leader)
	if err == nil {
		s.fault.Node, err = gone.String(), s.Cluster.Kill(gone)
	}
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(s.Cluster.Nodes(), func(id model.NodeID) bool { return id == gone })
	return errors.Join(meanwhile(gone, others), s.Cluster.StartNode(gone))
}
