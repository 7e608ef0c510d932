package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// burstBesideDeafLanes returns a world whose data lanes take no crossing until the faults would end.
func burstBesideDeafLanes() *world {
	w := newWorld(18, nil)
	w.calm = true
	w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Vouch); ok && w.net.Now() <= faultsFor {
			keepRuns(m, func(channel uint32) bool { return channel == uint32(model.ControlLane) || channel == gate.Replies })
		}
		return true
	})
	return w
}

func TestWorkersStayWithinTheirMemoryWhileNoLaneTakesABurst(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		w := burstBesideDeafLanes()
		w.net.After(faultsFor/8, func() {
			for _, n := range w.workers {
				if full {
					n.Disk().SetCapacity(0)
				}
			}
		})
		mustKeepPromises(t, w)
		if held := w.result.Coverage.Held; held < burstMemory/10 || held > burstMemory/2 {
			t.Errorf("with full disks (%v), a worker held up to %d KiB", full, held>>10)
		}
	}
}

func TestAWorkerThatKeepsABurstInMemoryIsNoticed(t *testing.T) {
	t.Parallel()
	w := burstBesideDeafLanes()
	w.unbudgeted = true
	mustViolate(t, w, Progress, "KiB of crossings")
}

// Once the lanes hear again, the cells have many epochs to catch up on. How far they got before a throttle came was a matter of timing.
func TestCellsThatCatchUpDoNotOutrunTheirThrottle(t *testing.T) {
	t.Parallel()
	for draws := range 4 {
		w := burstBesideDeafLanes()
		w.net.After(100*time.Millisecond, func() {
			for range draws {
				w.rand.Uint64()
			}
		})
		w.net.After(faultsFor/8, func() {
			for _, n := range w.workers {
				n.Disk().SetCapacity(0)
			}
		})
		if mustKeepPromises(t, w); w.result.Coverage.Held > burstMemory/3 {
			t.Errorf("after %d draws, a worker held up to %d KiB", draws, w.result.Coverage.Held>>10)
		}
	}
}
