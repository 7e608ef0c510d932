package clock

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Virtual machines can be paused without their systems' knowledge. Nothing shows that until their clocks are set, which looks like
// an error of those clocks. Devices then wait, as they do after a stop. After a true pause every right clock is ahead,
// so they go on if only one is, or if most of the cluster's machines side with logical time.

// watchForStep has a replica whose own clock has stepped ahead hear the others again, before it seals or tells the time.
func (k *Keeper) watchForStep() {
	before := k.ownOffset
	if k.ownOffset = k.env.Now() - model.Time(k.env.Uptime()); before != 0 && time.Duration(k.ownOffset-before) > handoverLeeway {
		k.listenAgain()
	}
}

// mostAhead reports whether most of the different clocks that have been heard, and at least two, read later than some time.
func (c wallClocks) mostAhead(of model.Time, own ownClock, uptime time.Duration) bool {
	type clock struct {
		id   uint64
		node model.NodeID // if the id is unknown
	}
	ahead, others := map[clock]bool{}, map[clock]bool{}
	count := func(node model.NodeID, id uint64, reading model.Time) {
		if id != 0 {
			node = 0
		}
		if reading > of {
			ahead[clock{id, node}] = true
		} else {
			others[clock{id, node}] = true
		}
	}
	count(own.node, own.id, own.now)
	for node, w := range c {
		if node != own.node {
			count(node, w.id, w.reads(uptime))
		}
	}
	return len(ahead) > max(len(others), 1)
}
