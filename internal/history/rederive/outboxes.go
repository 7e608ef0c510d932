package rederive

import (
	"context"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// inFlight returns the crossings that were sent by the horizon and stamped after it. No replay reaches them, but its checkpoint has them.
func (c *Carriers) inFlight(ctx context.Context, wanted scope, head history.Head) (*bodies, error) {
	b := &bodies{scope: wanted, through: head.Horizon, found: map[stamp][]byte{}}
	for lane, config := range head.Topology.GetLanes() {
		for shard := 0; lane > 0 && config.AfterEpoch < uint64(head.Horizon) && shard < model.ShardsPerLane; shard++ {
			_, checkpoint, err := c.src.Checkpoint(ctx, model.LaneID(lane), shard, head.Horizon)
			if err != nil {
				return nil, err
			}
			for in := range model.Inputs(checkpoint.GetOutbox()) {
				b.keep(in)
			}
		}
	}
	c.share(b)
	return b, nil
}
