package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Every copy of one cell sends a crossing that no lane takes, as a bug would have it, until that is mended.
func TestACrossingThatIsAlwaysRefusedStallsOnlyItsShardAndIsNotLost(t *testing.T) {
	t.Parallel()
	const mendedAt = 12 * time.Second
	for _, named := range []bool{true, false} {
		w := newWorld(1, nil)
		w.calm = true
		var bad model.CellID
		var troubled []uint32
		w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
			switch m := msg.(type) {
			case *meshpb.Trouble:
				if strings.Contains(m.Cause, "the journal refused a message of") {
					troubled = append(troubled, m.Shard)
				}
			case *meshpb.OfferReply:
				if !named && from.Node.Role() == model.Journal {
					m.RefusedCell = 0 // as from an earlier release
				}
			}
			for in := range model.Inputs(offerIn(msg).GetInputs()) {
				if now := w.net.Now(); in.Kind == model.KindCrossing && now > time.Second && now < mendedAt && (bad == 0 || in.Source == uint64(bad)) {
					bad, in.Body[0] = model.CellID(in.Source), in.Body[0]+1
				}
			}
			return true
		})
		mustKeepPromises(t, w)
		slices.Sort(troubled)
		if troubled = slices.Compact(troubled); !slices.Contains(troubled, uint32(bad.Shard())) || named && len(troubled) > 1 {
			t.Errorf("%v was refused, and shards %v say so", bad, troubled)
		}
	}
}
