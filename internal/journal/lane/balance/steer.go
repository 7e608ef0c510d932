package balance

import (
	"math"
	"slices"
)

// A lane is heavy if it is ahead of the lightest by heavyBy of a full lane, and as much of the lightest's load.
const heavyBy = 0.1

// weight is a load as a share of a full lane's.
func (l Limits) weight(load Load) float64 {
	return max(load.BytesPerS/l.BytesPerS, load.Millicores/l.Millicores) + load.Cells/l.Cells
}

// Passes returns how many turns each lane should give up, or nil if none is heavy. That is twice the number of cells of the mean
// weight by which it is ahead. So a burst of jobs, whose load does not show yet, at worst turns the imbalance round.
func (s Survey) Passes(limits Limits) (passes []uint32) {
	var weights []float64
	var total, cells float64
	for _, load := range s.Loads {
		weights = append(weights, limits.weight(load))
		total, cells = total+limits.weight(load), cells+load.Cells
	}
	lightest, mean := slices.Min(weights), total/max(1, cells)
	for i, weight := range weights {
		if ahead := weight - lightest; ahead > heavyBy*(1+lightest) {
			if passes == nil {
				passes = make([]uint32, len(weights))
			}
			passes[i] = uint32(math.Ceil(2 * ahead / mean))
		}
	}
	return passes
}

// Lanes are added before they are full, since only new jobs can go there. Jobs come before their load, so cells count soonest.
const roomyBytes, roomyCores, roomyCells, roomyWorkers = 0.6, 0.75, 0.4, 32

// Needed returns among how many lanes the load would leave each some room.
func (s Survey) Needed(limits Limits) int {
	var all Load
	for _, l := range s.Loads {
		all = Load{all.BytesPerS + l.BytesPerS, all.Millicores + l.Millicores, all.Cells + l.Cells, all.Workers + l.Workers}
	}
	return int(math.Ceil(max(all.BytesPerS/limits.BytesPerS/roomyBytes, all.Millicores/limits.Millicores/roomyCores,
		all.Cells/limits.Cells/roomyCells, all.Workers/roomyWorkers)))
}
