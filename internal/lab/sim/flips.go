package sim

import (
	"cmp"
	"reflect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// rot is one kind of bad memory. It strikes around the messages that its node sends and receives.
type rot struct {
	name string
	// held picks places in the actor that has sent a message, if after does not turn that message down.
	held  func(field string, v reflect.Value) verdict
	after func(msg any) bool
	// carried returns places in the message itself.
	carried func(msg any) []reflect.Value
}

func is[T any](msg any) bool {
	_, ok := msg.(T)
	return ok
}

func takeAll(string, reflect.Value) verdict { return take }

func reportsOrVouches(msg any) bool { return is[*meshpb.Report](msg) || is[*meshpb.Vouch](msg) }

// rotInStates strikes the numbers that programs compute with. What follows from them is wrong before it is marked or hashed.
var rotInStates = rot{
	name:  "states",
	after: reportsOrVouches,
	held: func(_ string, v reflect.Value) verdict {
		if v.Type() == reflect.TypeFor[vm.Value]() {
			return take
		}
		return asAbove
	},
}

// rotInOutputs strikes queued commands, the bodies and marks of replies and crossings that wait, and all that a copy vouches with.
var rotInOutputs = rot{
	name:  "outputs",
	after: reportsOrVouches,
	held: func(field string, v reflect.Value) verdict {
		if v.Type() == reflect.TypeFor[meshpb.Output]() || field == "Input" || field == "reply" || field == "mark" {
			return take
		}
		return asAbove
	},
	carried: func(msg any) []reflect.Value {
		switch m := msg.(type) {
		case *meshpb.Vouch:
			return placesIn(m, takeAll)
		case *meshpb.Report:
			return placesIn(&m.Digests, takeAll)
		}
		return nil
	},
}

// rotInCheckpoints strikes while one is saved, while it waits for its upload, and on its way out and back in.
var rotInCheckpoints = rot{
	name:  "checkpoints",
	after: func(msg any) bool { return is[*meshpb.Report](msg) || is[*meshpb.Markers](msg) },
	held: func(field string, v reflect.Value) verdict {
		if v.Type() == reflect.TypeFor[stored.Bytes]() || field == "resumeIndex" || field == "digest" {
			return take
		} else if field == "starts" { // A wrong offset ends the process, which is another fault.
			return skip
		}
		return asAbove
	},
	carried: func(msg any) []reflect.Value {
		switch m := msg.(type) {
		case *meshpb.GotPiece:
			return placesIn(&m.Data, takeAll)
		case *meshpb.GotChunk:
			return placesIn(&m.Data, takeAll)
		}
		return nil
	},
}

// rot flips up to so many bits on a node, each at one chance in odds, until stop is called.
func (w *world) rot(kind rot, node model.NodeID, bits, odds int) (stop func()) {
	strike := func(at actor.Addr, places []reflect.Value) {
		if len(places) > 0 && bits > 0 {
			place := pick(w.rand, places...)
			flip(w.rand, place)
			w.log.Info("a bit flips", "at", w.net.Now(), "in", kind.name, "node", node, "port", at.Port, "type", place.Type())
			bits, w.corrupted[node] = bits-1, true
			w.result.Coverage.Flips++
		}
	}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if bits == 0 || from.Node != node && to.Node != node || w.rand.IntN(odds) > 0 {
			return true
		}
		if kind.carried != nil {
			strike(from, kind.carried(msg))
		}
		if from.Node == node && kind.after(msg) {
			w.net.After(0, func() { strike(from, placesIn(w.net.Node(node).Actor(from.Port), kind.held)) })
		}
		return true
	})
	return func() { bits = 0 }
}

// rotting returns a fault of the one worker whose memory may be bad.
func rotting(kind rot) fault {
	return fault{"bad memory in " + kind.name, func(w *world) (model.NodeID, func()) { return w.rotAndRestart(kind, w.workers[0].ID()) }}
}

// rotGridCheckpoints spares the rest of a journal node's memory, which is trusted. It keeps to one node, since two can flip the same bit and agree.
func (w *world) rotGridCheckpoints() (model.NodeID, func()) {
	w.badJournal = cmp.Or(w.badJournal, pick(w.rand, w.journals...).ID())
	return w.rotAndRestart(rotInCheckpoints, w.badJournal)
}

// rotAndRestart often ends with a restart of the node or of all its like, since a checkpoint does harm only once it is loaded.
func (w *world) rotAndRestart(kind rot, node model.NodeID) (model.NodeID, func()) {
	stop := w.rot(kind, node, pick(w.rand, 1, 5, 100), pick(w.rand, 1, 3, 20))
	return node, func() {
		stop()
		self, all := w.rand.IntN(2) == 0, w.rand.IntN(3) == 0
		for _, n := range w.machines() {
			if n.Up() && (self && n.ID() == node || all && n.ID().Role() == node.Role()) {
				n.Kill()
				n.Start()
			}
		}
	}
}
