package uplink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestAStreamIsOwedEveryEpochThatSomeLaneHasNotEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent = 0
		var lanes laneEpochs
		for _, c := range []struct {
			open         []model.Epoch
			sealed, want model.Epoch
			takes        time.Duration
		}{
			{[]model.Epoch{101, silent}, 100, 0, firstLanePatience},
			{[]model.Epoch{101, 91}, 100, 90, 0},
			{[]model.Epoch{201, silent}, 200, 90, lanePatience},
			{[]model.Epoch{305, 305}, 300, 300, 0},
			{[]model.Epoch{401, 401, silent}, 400, 0, lanePatience},
		} {
			began := time.Now()
			for range 2 {
				got := lanes.endedByAll(c.sealed, len(c.open), func(ctx context.Context, lane model.LaneID) *reprisev1.LaneStatus {
					if c.open[lane-1] == silent {
						<-ctx.Done()
					}
					return &reprisev1.LaneStatus{Epoch: uint64(c.open[lane-1])}
				})
				if took := time.Since(began); got != c.want || took != c.takes {
					t.Errorf("%+v: epoch %d, after %v", c, got, took)
				}
			}
			time.Sleep(2 * renewEvery)
		}
	})
}
