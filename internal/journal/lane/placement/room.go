package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

// LanesFor returns how many lanes it takes to give that many workers a copy each.
func LanesFor(workers int) int { return max(1, (workers+MostWorkers-1)/MostWorkers) }

// MostLanes returns how many lanes that many journal machines and workers can put to use. A lane's leader is held back
// by its link, and its followers' links are used too, so more than one for three machines only add packets.
func MostLanes(machines, workers int) int { return max(LanesFor(workers), machines/3) }

// Usable are workers that can be given copies.
type Usable []*Enlisted

// Usable leaves out the drained workers, and those that none of their lanes hears.
func (r *Roster) Usable(drained []uint32) Usable {
	return slices.DeleteFunc(slices.Clone(r.workers), func(w *Enlisted) bool {
		heard := len(w.Lanes) == 0 || slices.ContainsFunc(w.Lanes, func(lane uint32) bool { return w.absences[lane].cause != Unheard })
		return !heard || slices.Contains(drained, uint32(w.Node))
	})
}

// largest returns, in order, as many of the workers' amounts as those lanes have copies for.
func largest(amounts []int64, lanes int) []int64 {
	slices.Sort(amounts)
	return amounts[max(0, len(amounts)-max(1, lanes)*MostWorkers):]
}

// Room returns how much the cells of that many lanes may hold, counting one copy of each, so that they still fit when the
// largest worker is lost, or the third largest zone. There is no limit unless every worker has one.
func (u Usable) Room(lanes int) int64 {
	if len(u) == 0 || slices.ContainsFunc(u, func(w *Enlisted) bool { return w.Share <= 0 || w.Share > math.MaxInt64>>16 }) {
		return math.MaxInt64
	}
	inZone := map[string]int64{}
	for _, w := range u {
		inZone[w.Zone] += w.Share
	}
	delete(inZone, "")
	largestWorker := slices.MaxFunc(u, func(a, b *Enlisted) int { return cmp.Compare(a.Share, b.Share) })
	room := u.roomWithout(lanes, func(w *Enlisted) bool { return w == largestWorker && len(u) > 1 })
	if len(inZone) >= Copies {
		// To spare a larger one, a cluster would lose room by gaining the first worker of a third zone, and gain room by losing the last.
		third := slices.SortedFunc(maps.Keys(inZone), func(a, b string) int { return cmp.Or(cmp.Compare(inZone[b], inZone[a]), cmp.Compare(a, b)) })[Copies-1]
		room = min(room, u.roomWithout(lanes, func(w *Enlisted) bool { return w.Zone == third }))
	}
	return room
}

func (u Usable) roomWithout(lanes int, lost func(*Enlisted) bool) int64 {
	var shares []int64
	for _, w := range u {
		if !lost(w) {
			shares = append(shares, w.Share)
		}
	}
	shares = largest(shares, lanes)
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

// Cores returns how many busy cells of that many lanes can run at once, with all their copies.
func (u Usable) Cores(lanes int) (cores int) {
	var each []int64
	for _, w := range u {
		each = append(each, int64(w.Cores))
	}
	for _, n := range largest(each, lanes) {
		cores += int(n)
	}
	return cores / min(Copies, max(Quorum, len(u)))
}

// Crowding lists the owners whose busy jobs get too little of the cores of at least half of the workers that those lanes can use.
// One slow worker does not count.
func (u Usable) Crowding(lanes int) (owners []string) {
	workers := map[string]int{}
	for _, w := range u {
		for _, owner := range w.Crowding {
			if workers[owner]++; workers[owner] == (min(len(u), lanes*MostWorkers)+1)/2 {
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

// Seated returns how many workers run a copy.
func (l *Lane) Seated() int {
	seated := slices.Concat(l.Workers[:]...)
	slices.Sort(seated)
	return len(slices.Compact(seated))
}
