package sim

import (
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
	// From firstUpgradeSeed, two in upgradeEvery start under the last release's rules.
	firstUpgradeSeed = 100_000
	upgradeEvery     = 13
)

func upgrades(seed uint64) bool { return foundingRules(seed) != rules.Latest() }

func foundingRules(seed uint64) rules.Set {
	if seed >= firstUpgradeSeed && (seed%upgradeEvery == 3 || seed%upgradeEvery == 7) {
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
			// Another change comes just before, so that the open epoch has an input.
			author, other := &reprisev1.Author{User: "operator"}, proto.CloneOf(m.Topology)
			other.Version, next.Version = next.Version, next.Version+1
			f.env.Send(from, &meshpb.SetTopology{Topology: other, Author: author, Request: "nothing"})
			f.env.Send(from, &meshpb.SetTopology{Topology: next, Author: author, Request: finalizeRequest, Finalize: true})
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
func (w *world) checkSwitch() {
	if !upgrades(w.seed) {
		return
	}
	switched, open, acts := false, 0, 0
	for _, entry := range w.journal.entries[model.ControlLane] {
		before, announced := switched, false
		for in := range model.Inputs(entry) {
			switch in.Kind {
			case model.KindSeal:
				seal, _ := in.Seal()
				if switched && seal.Semantics != model.Semantics || !switched && seal.Semantics == model.Semantics && open > 0 {
					w.violated(Saved, "the inputs of epoch %d were acknowledged under other rules than they met", seal.Epoch)
				}
				switched, open = seal.Semantics == model.Semantics, 0
			case model.KindTopology:
				if announced = must[journalpb.Topology](in.Body).Semantics == model.Semantics; announced != switched {
					w.violated(Saved, "a topology names other rules than the seal before it")
				}
			case model.KindControl:
				if open++; must[journalpb.Control](in.Body).GetChangeTopology() == finalizeRequest {
					acts++
				}
			default:
			}
		}
		if switched && !before && (!announced || acts != 1) {
			w.violated(Saved, "the switch was committed without its topology or its act")
		}
	}
	if acts != 1 {
		w.violated(Saved, "the switch is recorded as %d acts", acts)
	}
}
