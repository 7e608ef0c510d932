package cell

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// The parameters of book that came with the queue, by their positions.
const (
	argQueue = 9 + iota
	argPriority
	argDeadline
	argIdle
	argNeeds
)

// These values are part of the semantics.
const (
	defaultIdle = model.Time(5 * time.Second)
	maxIdle     = model.Time(time.Minute)
	maxNeeded   = 256 // gates, or providers
)

// turnOf returns nil unless the call asks for the queue.
func (c *Cell) turnOf(a *arguments, w *wish, devices int) *turn {
	priority, deadline, idle := a.at(argPriority), a.at(argDeadline), a.at(argIdle)
	if !a.flag(argQueue, false) {
		if !priority.IsNone() || !deadline.IsNone() || !idle.IsNone() {
			a.fail(vm.CodeValue, "priority, deadline and idle are for the queue; add queue = True")
		}
		return nil
	}
	if w.at != 0 || w.movable || w.spread {
		a.fail(vm.CodeValue, "a turn from the queue starts when a device is free, and is kept by its own part's commands; leave out at, movable and spread")
	}
	t := &turn{idle: defaultIdle, since: c.now, call: party{first: c.lastReservation + 1, size: devices}}
	if !priority.IsNone() {
		t.priority = int32(a.between("priority", priority, math.MinInt32, math.MaxInt32))
	}
	if !deadline.IsNone() {
		t.deadline = a.instant("deadline", deadline)
	}
	if !idle.IsNone() {
		if t.idle = a.duration("idle", idle); t.idle == 0 || t.idle > maxIdle {
			a.fail(vm.CodeValue, "idle must be more than 0, and at most %d seconds", maxIdle/model.Time(time.Second))
		}
	}
	return t
}

// needsOf returns nil if the call needs nothing.
func needsOf(a *arguments) *reprisev1.Needs {
	given, needs := a.at(argNeeds), new(reprisev1.Needs)
	if given.IsNone() {
		return nil
	}
	if given.Kind() != vm.KindDict {
		a.mistyped("needs", "a dict", given)
		return nil
	}
	for key, value := range given.Items {
		switch which := a.choice("each key of needs", key, []string{"qubits", "gates", "providers"}); {
		case value.IsNone():
		case which == 0:
			needs.Qubits = uint32(a.between("qubits", value, 0, math.MaxUint32))
		case which == 1:
			needs.Gates = neededNames(a, "gates", value)
		default:
			needs.Providers = neededNames(a, "providers", value)
		}
	}
	if proto.Size(needs) == 0 {
		return nil
	}
	return needs
}

// neededNames sorts them, so that equal needs wait in one line.
func neededNames(a *arguments, key string, v vm.Value) (names []string) {
	given := a.list(key, v)
	if len(given) > maxNeeded {
		a.fail(codeLimit, "needs may name at most %d %s", maxNeeded, key)
		return nil
	}
	for _, name := range given {
		names = append(names, a.name("each of "+key, name))
	}
	slices.Sort(names)
	return slices.Compact(names)
}
