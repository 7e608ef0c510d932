package control

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestThePaceIsThatOfTheSecondFastestGrid(t *testing.T) {
	for name, grids := range map[string][3]model.Epoch{"its own has stopped": {0, 50, 40}, "its own is fastest": {50, 3, 40}, "its own is second": {40, 50, 3}} {
		c, _ := smallLeader()
		c.log.Topology.Lanes[model.ControlLane].Replicas = make([]uint32, len(grids))
		c.writer.Streams.Advance(model.Seal{Epoch: 60, Time: 1, Semantics: model.Semantics})
		c.standby.gridAt = grids[0]
		for i, epoch := range grids[1:] {
			c.Receive(actor.Addr{Node: model.NodeOf(model.Journal, 2+i)}, &meshpb.Executed{Epoch: uint64(epoch)})
		}
		if executed := c.executed(); executed != 40 {
			t.Errorf("when %s, the leader goes by epoch %d", name, executed)
		}
	}
}
