package sim

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// One seed in reshapedEvery has an operator who changes the topology amid the faults.
	reshapedEvery = 5
	surveyEvery   = 150 * time.Millisecond
)

func (w *world) reshapes() bool { return w.seed%reshapedEvery == reshapedEvery-1 }

// latestTopology returns the last that is committed.
func (w *world) latestTopology() *journalpb.Topology {
	if committed := w.journal.ledgers[model.ControlLane].Topology; committed != nil {
		return committed
	}
	return w.topology
}

// operator does what a gateway does for `reprise cluster`: it surveys the lanes, and saves the next step of a change.
type operator struct {
	*world
	env actor.Env
	// changes are those not yet complete. The first is under way.
	changes []*reprisev1.ChangeTopologyRequest

	// The answers to the latest survey.
	inForce *journalpb.Topology
	lanes   map[uint32]*reprisev1.LaneStatus
}

type surveyTick struct{}

func newOperator(w *world) *operator {
	o, lanes := &operator{world: w, lanes: map[uint32]*reprisev1.LaneStatus{}}, len(w.topology.Lanes)
	if w.grows() || w.repairs() {
		return o
	}
	for range pick(w.rand, 1, 3, 6) {
		request := new(reprisev1.ChangeTopologyRequest)
		switch w.rand.IntN(6) {
		case 0:
			request.Change = &reprisev1.ChangeTopologyRequest_Lanes{Lanes: uint32(lanes)}
			lanes++
		case 1:
			request.Change = &reprisev1.ChangeTopologyRequest_Drain{Drain: &reprisev1.DrainNode{Node: w.workers[0].ID().String()}}
		default:
			set := &reprisev1.SetReplicas{Lane: uint32(pick(w.rand, 0, w.rand.IntN(lanes)))}
			for _, i := range w.rand.Perm(len(w.journals))[:w.replicas] {
				set.Nodes = append(set.Nodes, w.journals[i].ID().String())
			}
			request.Change = &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}
		}
		o.changes = append(o.changes, request)
	}
	return o
}

func (o *operator) start(env actor.Env) actor.Actor {
	o.env = env
	env.After(o.between(0, faultsFor/2), surveyTick{})
	return o
}

func (o *operator) done() bool {
	return o == nil || len(o.changes) == 0 && (o.repair == nil || !o.repair.repairing)
}

func (o *operator) Receive(_ actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Sealed:
		o.inForce = m.Topology
	case *reprisev1.LaneStatus:
		o.lanes[m.Lane] = m
	case surveyTick:
		if o.repair != nil {
			o.repair.watchSilence()
		}
		if o.inForce != nil && !o.done() {
			o.step()
		}
		if !o.done() {
			o.survey()
			o.env.After(surveyEvery, surveyTick{})
		}
	}
}

func (*operator) Flush() {}

func (o *operator) toReplicas(lane int, msg any) {
	for _, node := range o.latestTopology().Lanes[lane].Replicas {
		o.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.LaneID(lane))}, msg)
	}
}

func (o *operator) survey() {
	o.inForce = nil
	clear(o.lanes)
	o.toReplicas(0, &meshpb.GetSealed{})
	for lane := range o.latestTopology().Lanes {
		o.toReplicas(lane, &meshpb.GetLaneStatus{})
	}
}

func (o *operator) step() {
	status := new(reprisev1.GetClusterResponse)
	for _, n := range o.machines() {
		status.Nodes = append(status.Nodes, &reprisev1.NodeStatus{
			Node: n.ID().String(), Up: n.Up(), Drained: slices.Contains(o.inForce.Drained, uint32(n.ID())),
		})
	}
	for i, m := range o.journals {
		status.Nodes[i].Run = m.running.Run()
	}
	for i, config := range o.inForce.Lanes {
		lane := o.lanes[uint32(i)]
		if lane == nil {
			lane = &reprisev1.LaneStatus{Lane: uint32(i)}
		}
		for _, id := range config.Replicas {
			lane.WantedReplicas = append(lane.WantedReplicas, model.NodeID(id).String())
		}
		status.Lanes = append(status.Lanes, lane)
	}
	if o.repair != nil {
		o.repair.tend(status)
		return
	}
	// A refusal, as for a node that is down, is tried again.
	switch next, pending, err := reshape.Step(o.inForce, status, o.changes[0]); {
	case next != nil:
		o.toReplicas(0, &meshpb.SetTopology{Topology: next})
	case pending == "" && err == nil:
		o.log.Info("changed", "at", o.net.Now(), "request", o.changes[0].String())
		o.result.Coverage.Changes++
		o.changes = o.changes[1:]
	}
}
