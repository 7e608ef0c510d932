package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// throughCouriers runs a seed, with its faults, in which couriers also drop in spells all that they should pass on.
// It returns how many entries they did pass on.
func throughCouriers(seed uint64, plant func(*meshpb.Onward)) (passed int, _ []Violation) {
	const spell = 900 * time.Millisecond
	w := newWorld(seed, nil)
	w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
		onward, ok := msg.(*meshpb.Onward)
		if !ok || from.Node == model.NodeID(onward.From) {
			return true
		} else if !w.healed && w.net.Now()%spell < spell/10 {
			return false
		}
		passed += len(onward.Append.GetEntries())
		plant(onward)
		return true
	})
	violations := w.run().Violations
	return passed, violations
}

// The planted bug is a courier that passes entries on without their inputs.
func TestPassengersCommitWhatTheirLeaderProposed(t *testing.T) {
	t.Parallel()
	const seed = 3 // it has five replicas
	if passed, violations := throughCouriers(seed, func(*meshpb.Onward) {}); passed == 0 || len(violations) > 0 {
		t.Errorf("couriers passed on %d entries; violations: %v", passed, violations)
	}
	_, violations := throughCouriers(seed, func(onward *meshpb.Onward) {
		onward.Append = proto.CloneOf(onward.Append)
		for _, entry := range onward.Append.Entries {
			entry.Data = nil
		}
	})
	if !slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "another entry") }) {
		t.Errorf("the planted bug gave only %v", violations)
	}
}
