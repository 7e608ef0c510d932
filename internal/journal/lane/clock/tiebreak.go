package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Two clocks cannot say which is wrong. While a replica is down and no device can run, the cluster's other machines
// stand in for it. Nodes that share a replica's machine share its clock, and so add nothing.

type ownClock struct {
	node model.NodeID
	id   uint64
	now  model.Time
}

// consult returns what the clocks say now. Once logical time is known and not doubted, only the replicas' count.
func (h *helm) consult(c wallClocks, replicas []uint32, own ownClock, last model.Time, uptime time.Duration) wallTime {
	wall := c.read(replicas, own.node, own.now, uptime)
	if !h.known && wall.known && last != 0 {
		wall.vetoed = c.veto(replicas, own, wall.least, last, uptime)
	}
	if h.known && !h.doubted || !wall.partial {
		return wall
	}
	readings, others := c.readings(replicas, own.node, own.now, uptime), c.otherMachines(replicas, own, uptime)
	for _, reading := range readings {
		agree := 0
		for _, other := range others {
			if time.Duration(other-reading).Abs() <= wrongBy {
				agree++
			}
		}
		if 2*agree > len(others) {
			return judge(append(readings, reading), len(replicas), own.now)
		}
	}
	// Failing those, the last seal does: it has been that late already.
	slices.Sort(readings)
	if at := slices.IndexFunc(readings, func(reading model.Time) bool { return time.Duration(last-reading) <= handoverLeeway }); at > 0 {
		return judge(append(readings, readings[at]), len(replicas), own.now)
	}
	return wall
}

// veto returns the time that most workers' machines have not passed, if that is long before the replicas' and not before the last seal, or else 0.
// One machine cannot veto, nor can agents, since it idles the devices.
func (c wallClocks) veto(replicas []uint32, own ownClock, least, last model.Time, uptime time.Duration) model.Time {
	heard := maps.Clone(c)
	maps.DeleteFunc(heard, func(node model.NodeID, _ *wallClock) bool {
		return node.Role() != model.Worker && !slices.Contains(replicas, uint32(node))
	})
	readings := slices.Sorted(maps.Values(heard.otherMachines(replicas, own, uptime)))
	if len(readings) < 2 {
		return 0
	} else if most := readings[len(readings)/2]; most > last && time.Duration(least-most) > vouchedFor {
		return most
	}
	return 0
}

// otherMachines returns a reading of each clock that is known to be none of the heard replicas'.
func (c wallClocks) otherMachines(replicas []uint32, own ownClock, uptime time.Duration) map[uint64]model.Time {
	counted := []uint64{own.id}
	for _, node := range replicas {
		if w := c[model.NodeID(node)]; w != nil {
			counted = append(counted, w.id)
		}
	}
	if slices.Contains(counted, 0) {
		return nil
	}
	others := map[uint64]model.Time{}
	for _, w := range c {
		if w.id != 0 && !slices.Contains(counted, w.id) {
			others[w.id] = max(others[w.id], w.reads(uptime))
		}
	}
	return others
}
