package control

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestOnlyMuchWorkOnLittleStateBringsACheckpointForward(t *testing.T) {
	const usual = model.Time(30 * time.Second)
	for _, c := range []struct {
		inputs, otherLanesBytes uint64
		want                    model.Time
	}{{earlyInputs - 1, 0, usual}, {2 * earlyInputs, 100_000, earlyPeriod}, {20 * earlyInputs, 100 << 20, usual}} {
		l := &Standby{reports: []*laneReport{
			nil, {LaneReport: &meshpb.LaneReport{InputsSinceCheckpoint: c.inputs}}, {LaneReport: &meshpb.LaneReport{CellBytes: c.otherLanesBytes}},
		}}
		if got := l.checkpointPeriod(usual); got != c.want {
			t.Errorf("%+v: the period is %v", c, got)
		}
	}
}
