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

func TestACheckpointComesEarlyForACopyOnlyOnceItSparesMoreThanItCosts(t *testing.T) {
	const second, usual = model.Time(time.Second), model.Time(30 * time.Second)
	for _, c := range []struct {
		millicores uint32
		bytes      uint64
		want       model.Time
	}{{0, 0, usual}, {5, 0, usual}, {2000, 4 << 20, shorthandedPeriod}, {2000, 156 << 20, 5 * second}, {2000, 2400 << 20, usual}} {
		l := &Standby{reports: []*laneReport{
			nil, {LaneReport: &meshpb.LaneReport{ShorthandedMillicores: c.millicores}}, {LaneReport: &meshpb.LaneReport{CellBytes: c.bytes}},
		}}
		if got := l.checkpointPeriod(usual); got != c.want {
			t.Errorf("%+v: the period is %v", c, time.Duration(got))
		}
	}
}

func TestManyJobsThatWereNeverSavedCountAsMuchState(t *testing.T) {
	const usual = model.Time(30 * time.Second)
	for cells, want := range map[uint32]model.Time{10: earlyPeriod, 10_000: usual} {
		l := &Standby{reports: []*laneReport{nil, {LaneReport: &meshpb.LaneReport{InputsSinceCheckpoint: 10 * earlyInputs, Cells: cells}}}}
		if got := l.checkpointPeriod(usual); got != want {
			t.Errorf("with %d cells, the period is %v", cells, time.Duration(got))
		}
	}
}
