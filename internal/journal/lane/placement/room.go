package placement

import (
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

// Room returns how much the cells may hold, counting one copy of each, so that they
// still fit when the largest worker is lost. There is no limit unless every worker has one.
func (r *Roster) Room(drained []uint32) int64 {
	var shares []int64
	for _, w := range r.workers {
		if slices.Contains(drained, uint32(w.Node)) {
			continue
		}
		if w.Share <= 0 || w.Share > math.MaxInt64>>16 {
			return math.MaxInt64
		}
		shares = append(shares, w.Share)
	}
	if slices.Sort(shares); len(shares) > 1 {
		shares = shares[:len(shares)-1]
	}
	// A worker runs at most one copy of everything, however large it is. The smaller ones must hold the other copies.
	room, sum := int64(math.MaxInt64), int64(0)
	for i, share := range shares {
		sum += share
		if copies := min(Copies, len(shares)) - len(shares[i+1:]); copies > 0 {
			room = min(room, sum/int64(copies))
		}
	}
	return room
}

// Cores returns how many busy cells can run at once, with all their copies.
func (r *Roster) Cores() (cores int) {
	for _, w := range r.workers {
		cores += w.Cores
	}
	return cores / min(Copies, max(Quorum, len(r.workers)))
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

// UnderShare reports whether an owner holds less than a fair share of that room, when all together hold that much.
// An owner who holds little leaves the rest of its share to the others.
func (r *Roster) UnderShare(owner string, held, room int64) bool {
	holdings, total := map[string]int64{}, int64(0)
	for _, w := range r.workers {
		for name, bytes := range w.Holdings {
			holdings[name], total = holdings[name]+bytes, total+bytes
		}
	}
	if total == 0 {
		return false
	}
	scale := float64(held) / float64(total)
	// What is of nobody yet may be this owner's, who also wants more.
	own, demands := float64(holdings[owner]+holdings[""])*scale, []float64{math.Inf(1)}
	for name, bytes := range holdings {
		if name != owner && name != "" {
			demands = append(demands, float64(bytes)*scale)
		}
	}
	return own < fair.Level(demands, float64(room))
}

// Cells returns how many cells the lane has.
func (l *Lane) Cells() (cells int) {
	for _, n := range l.cells {
		cells += n
	}
	return cells
}

// NoteCells takes a worker's count of a shard's cells. The oldest copy has the say, since a new one shows the past.
func (l *Lane) NoteCells(node model.NodeID, shard, cells int) {
	if workers := l.Workers[shard]; len(workers) > 0 && workers[0] == node {
		l.cells[shard] = cells
	}
}

// Bytes returns about how much memory one copy of every shard takes.
func (l *Lane) Bytes() (bytes int64) {
	for _, shard := range l.bytes {
		bytes += shard
	}
	return bytes
}
