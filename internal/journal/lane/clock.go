package lane

import (
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// clockTolerance is how far the leader's clock may be from the replicas' median and still be used.
	clockTolerance = 250 * time.Millisecond
	// A reading is used for clockLife.
	clockLife = 5 * time.Second
)

// clocks estimates the other control replicas' wall clocks, so that one wrong
// clock cannot carry logical time, which never goes back, into the future.
type clocks struct{ peers []*peerClock }

type peerClock struct {
	node model.NodeID
	// offsets are the latest readings less this node's uptime. Delay only lowers them.
	offsets []model.Time
	heard   time.Duration
}

func (c *clocks) add(node model.NodeID, now model.Time, uptime time.Duration) {
	at := slices.IndexFunc(c.peers, func(p *peerClock) bool { return p.node == node })
	if at < 0 {
		at, c.peers = len(c.peers), append(c.peers, &peerClock{node: node})
	}
	p := c.peers[at]
	p.offsets, p.heard = append(p.offsets[max(0, len(p.offsets)-2):], now-model.Time(uptime)), uptime
}

// now returns the time to seal with, and false until a majority of the replicas' clocks is known.
func (c *clocks) now(self model.NodeID, own model.Time, uptime time.Duration, replicas int) (model.Time, bool) {
	readings := []model.Time{own}
	for _, p := range c.peers {
		if p.node != self && uptime-p.heard < clockLife {
			readings = append(readings, slices.Max(p.offsets)+model.Time(uptime))
		}
	}
	slices.Sort(readings)
	median := readings[(len(readings)-1)/2]
	if time.Duration(own-median).Abs() <= clockTolerance {
		median = own
	}
	return median, len(readings) > replicas/2
}
