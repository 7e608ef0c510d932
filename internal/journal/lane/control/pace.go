package control

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// pace is what the leader has heard of how far its work has come.
type pace struct {
	// grids has the epoch that each other node's grid has executed.
	grids map[model.NodeID]model.Epoch
	// lag is the workers', as of the seal of lagEpoch.
	lag      time.Duration
	lagEpoch model.Epoch
}

func (p *pace) hear(host model.NodeID, epoch model.Epoch) {
	if p.grids == nil {
		p.grids = map[model.NodeID]model.Epoch{}
	}
	p.grids[host] = epoch
}

// executed returns the epoch that two grids have executed, since a marker needs two. Their digests say the same, but later.
func (c *Leader) executed() model.Epoch {
	first, second := c.standby.gridAt, c.verifier.Shards[0].Agreed
	if c.log.Quorum(model.ControlLane) == 1 {
		return max(first, second)
	}
	for _, epoch := range c.pace.grids {
		first, second = max(first, epoch), max(second, min(first, epoch))
	}
	return second
}

// workersLag returns that of the median lane. One that is silent or swamped holds up no start in the others.
func (c *Leader) workersLag() time.Duration {
	if p := &c.pace; p.lagEpoch != c.writer.Epoch {
		var lags []time.Duration
		for _, r := range c.standby.reports {
			if r != nil && c.env.Uptime()-r.at <= crewLife {
				lags = append(lags, time.Duration(r.WorkersLag))
			}
		}
		if p.lag, p.lagEpoch = 0, c.writer.Epoch; len(lags) > 0 {
			slices.Sort(lags)
			p.lag = lags[(len(lags)-1)/2]
		}
	}
	return c.pace.lag
}
