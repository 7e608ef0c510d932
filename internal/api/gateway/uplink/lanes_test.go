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
			verified     model.Epoch
			takes        time.Duration
		}{
			{[]model.Epoch{101, silent}, 100, 0, 0, firstLanePatience},
			{[]model.Epoch{101, 91}, 100, 90, 81, 0},
			{[]model.Epoch{201, silent}, 200, 90, 81, lanePatience},
			{[]model.Epoch{305, 305}, 300, 300, 295, 0},
			{[]model.Epoch{401, 401, silent}, 400, 0, 0, lanePatience},
		} {
			began := time.Now()
			for range 2 {
				got := lanes.endedByAll(c.sealed, len(c.open), func(ctx context.Context, lane model.LaneID) *reprisev1.LaneStatus {
					if c.open[lane-1] == silent {
						<-ctx.Done()
						return nil
					}
					return &reprisev1.LaneStatus{Epoch: uint64(c.open[lane-1]), VerifiedEpoch: uint64(c.open[lane-1] - 10)}
				})
				if took := time.Since(began); got != c.want || lanes.verifiedByAll() != c.verified || took != c.takes {
					t.Errorf("%+v: epoch %d, verified %d, after %v", c, got, lanes.verifiedByAll(), took)
				}
			}
			time.Sleep(2 * renewEvery)
		}
	})
}
