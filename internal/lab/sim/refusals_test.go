package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// For a moment every host sends wrong markers. The lanes outlive that, and it is the only violation.
func TestAnEntryThatALeaderRefusesIsNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.calm, w.faultsEnd = true, 4*time.Second
	wrong := model.Seal{Epoch: 1, Time: 1, Lanes: 1, Semantics: model.Semantics}.Input(model.KindMarker)
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Markers); ok && w.net.Now() > 3*time.Second && w.net.Now() < 3100*time.Millisecond {
			m.Entries = slices.Repeat([][]byte{s2.EncodeSnappy(nil, wrong.Append(nil))}, len(m.Entries))
		}
		return true
	})
	if found := w.run().Violations; len(found) != 1 || !strings.Contains(found[0].Detail, "that its ledger refuses") {
		t.Fatalf("violations: %v", found)
	}
}
