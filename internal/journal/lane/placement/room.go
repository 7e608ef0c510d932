package placement

import (
	"math"
	"slices"
)

// Room returns how much the cells may hold, counting one copy of each, so that they
// still fit when the largest worker is lost. There is no limit unless every worker has one.
func (r *Roster) Room(drained []uint32) int64 {
	var sum, largest, workers int64
	for _, w := range r.workers {
		if slices.Contains(drained, uint32(w.Node)) {
			continue
		}
		if w.Share <= 0 || w.Share > math.MaxInt64>>16 {
			return math.MaxInt64
		}
		sum, largest, workers = sum+w.Share, max(largest, w.Share), workers+1
	}
	switch workers {
	case 0:
		return math.MaxInt64
	case 1:
		return sum
	}
	// No worker runs two copies of one shard, so the last one left runs one of each.
	return (sum - largest) / min(2, workers-1)
}

// Crowding lists the owners whose busy jobs get too little of the cores of at least half of the workers. One slow worker does not count.
func (r *Roster) Crowding() (owners []string) {
	workers := map[string]int{}
	for _, w := range r.workers {
		for _, owner := range w.Crowding {
			if workers[owner]++; workers[owner] == (len(r.workers)+1)/2 {
				owners = append(owners, owner)
			}
		}
	}
	return owners
}

// Bytes returns about how much memory one copy of every shard takes.
func (l *Lane) Bytes() (bytes int64) {
	for _, shard := range l.bytes {
		bytes += shard
	}
	return bytes
}
