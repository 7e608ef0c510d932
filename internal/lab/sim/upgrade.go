package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/upgrade"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// From firstUpgradeSeed, one in upgradeEvery starts under the last release's rules. No seed that a test has pinned is among them.
	firstUpgradeSeed = 100_000
	upgradeEvery     = 13
)

func upgrades(seed uint64) bool { return seed >= firstUpgradeSeed && seed%upgradeEvery == 7 }

func foundingRules(seed uint64) rules.Set {
	if upgrades(seed) {
		return rules.Previous()
	}
	return rules.Latest()
}

// program compiles as a gateway does. latest has the result for the newest rules.
func (w *world) program(latest func() *journalpb.Submit, filename string, source []byte) *journalpb.Submit {
	if w.rules == rules.Latest() || upgrades(w.seed) && rules.InForce(w.latestTopology()) == rules.Latest() {
		return latest()
	}
	return compileUnder(w.rules, filename, source)
}

// finalizer is an operator who runs `reprise cluster finalize --ignore-down` amid the faults, again and again until it succeeds.
type finalizer struct {
	*world
	env actor.Env
}

func (w *world) startFinalizer(env actor.Env) actor.Actor {
	env.After(w.between(0, faultsFor), surveyTick{})
	return &finalizer{w, env}
}

func (f *finalizer) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case surveyTick:
		if !f.finalized() {
			for _, node := range f.latestTopology().Lanes[model.ControlLane].Replicas {
				f.env.Send(actor.Addr{Node: model.NodeID(node), Port: actor.LanePort(model.ControlLane)}, &meshpb.GetSealed{})
			}
			f.env.After(surveyEvery, m)
		}
	case *meshpb.Sealed:
		if m.Topology == nil {
			return
		}
		if next, _, _ := upgrade.Finalize(m.Topology, new(reprisev1.GetClusterResponse), nil, nil); next != nil {
			f.env.Send(from, &meshpb.SetTopology{Topology: next, Author: &reprisev1.Author{User: "operator"}, Request: finalizeRequest})
		}
	}
}

func (*finalizer) Flush() {}

const finalizeRequest = "finalize"

// finalized reports whether the run has no switch to wait for.
func (w *world) finalized() bool {
	return !upgrades(w.seed) || w.latestTopology().Semantics == model.Semantics
}

// checkSwitch wants each input to meet the rules under which it was acknowledged, and the topology and one act to come with the switch.
func (w *world) checkSwitch(p *past) {
	if !upgrades(w.seed) {
		return
	}
	inputs := p.inputs[model.ControlLane]
	at := slices.IndexFunc(inputs, func(in placed) bool {
		seal, _ := in.Seal()
		return in.Kind == model.KindSeal && seal.Semantics == model.Semantics
	})
	if at < 0 {
		w.violated(Progress, "the topology names semantics %d, and no seal does", model.Semantics)
		return
	}
	acts := 0
	for i, in := range inputs {
		var (
			control  journalpb.Control
			topology journalpb.Topology
		)
		switch seal, _ := in.Seal(); {
		case in.Kind == model.KindSeal && i > at && seal.Semantics != model.Semantics:
			w.violated(Replay, "epoch %d went back to semantics %d", seal.Epoch, seal.Semantics)
		case in.Kind == model.KindTopology && proto.Unmarshal(in.Body, &topology) == nil && (topology.Semantics == model.Semantics) != (i > at):
			w.violated(Saved, "topology %d names semantics %d, on the wrong side of the switch", topology.Version, topology.Semantics)
		case in.Kind == model.KindControl && i < at && in.in == inputs[at].in-1:
			w.violated(Saved, "an input of epoch %d was acknowledged under the old rules, and met the new ones", in.in)
		case in.Kind == model.KindControl && proto.Unmarshal(in.Body, &control) == nil && control.GetChangeTopology() == finalizeRequest:
			acts++
		}
	}
	if acts != 1 {
		w.violated(Saved, "the switch is recorded as %d acts", acts)
	}
}
