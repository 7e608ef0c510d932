package live

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestLanesHearThatAPeersConnectionHasEnded(t *testing.T) {
	tier.RealClock(t)
	journal, worker := connected(t)
	heard := make(chan any, 1)
	sink(journal, actor.LanePort(1), func(msg any) { offer(heard, msg) })
	worker.Close()
	select {
	case msg := <-heard:
		if msg != (actor.Closed{}) {
			t.Errorf("the lane heard %v", msg)
		}
	case <-time.After(2 * time.Second):
		t.Error("the lane heard nothing")
	}
}
