package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
)

func TestAReplicaWaitsOnlyForThoseThatKeepUp(t *testing.T) {
	const segment, down = 100, 0
	for _, c := range []struct {
		first, second uint64
		waited        time.Duration
		want          bool
	}{
		{segment, segment, 0, false},
		{down, segment, 0, false},
		{down, down, 0, true},
		{segment - 50, down, 0, true},
		{segment, down, turnLength, true},
		{segment, segment, turnLength, false},
		{segment, segment, 2 * turnLength, true},
	} {
		journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{Replicas: []uint32{1, 2, 3}}}})
		a := &Archiver{Self: 3, Index: index.New(index.Config{Journal: journal}), Peer: func(_ context.Context, node model.NodeID) (uint64, error) {
			if archived := []uint64{c.first, c.second}[node-1]; archived != down {
				return archived, nil
			}
			return segment, errors.New("down")
		}}
		synctest.Test(t, func(t *testing.T) {
			if a.hasTurn(t.Context(), segment, time.Now().Add(-c.waited)) != c.want {
				t.Errorf("not so: %+v", c)
			}
		})
	}
}
