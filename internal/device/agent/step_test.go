package agent_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestAStepOfTimeEndsAWindowThoughItsNewsComesAfterAGap(t *testing.T) {
	w := newWorld(t, 1)
	w.grant(1, 0, 300*ms, 800*ms)
	w.runTo(200 * ms)
	w.tellTime(0)
	w.command(1, 1)
	w.runTo(250 * ms)
	w.frozen = true
	w.post(&meshpb.ScheduleUpdate{Since: w.epoch + 1, Epoch: w.epoch + 2, Time: int64(at(1100 * ms))})
	w.runTo(900 * ms)
	w.checkStarted()
}
