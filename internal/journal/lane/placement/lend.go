package placement

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// A lane is lent workers once its busiest needs lendAbove millicores, if that then needs under relievedTo as much.
	lendAbove  = 1000
	relievedTo = 0.8
	// It gives them back once its own would need under returnBelow each.
	returnBelow = lendAbove / 2
	// MostWorkers is one for each copy of a lane's shards.
	MostWorkers = Copies * model.ShardsPerLane
)

// Loan gives a busy lane some workers beyond its even share. They go on serving their other lanes.
type Loan struct {
	Lane    uint32
	Workers []*Enlisted
}

// serving returns the workers of a lane.
func (r *Roster) serving(lane uint32) []*Enlisted {
	return slices.DeleteFunc(slices.Clone(r.workers), func(w *Enlisted) bool { return !slices.Contains(w.Lanes, lane) })
}

// BestLoan takes what one copy of each lane's cells uses, from lane 1. The loan has no workers if none is worth its moves.
func (r *Roster) BestLoan(millicores []float64, drained []uint32) (best Loan) {
	loads, heaviest := map[*Enlisted]float64{}, 0.0
	for i, used := range millicores {
		serving := r.serving(uint32(i + 1))
		for _, w := range serving {
			each := Copies * used / float64(len(serving))
			if loads[w] += each; each > heaviest {
				best.Lane, heaviest = uint32(i+1), each
			}
		}
	}
	if best.Lane == 0 {
		return best
	}
	byLoad := func(a, b *Enlisted) int { return cmp.Compare(loads[a], loads[b]) }
	own := r.serving(best.Lane)
	others := slices.DeleteFunc(slices.Clone(r.workers), func(w *Enlisted) bool { return slices.Contains(own, w) || slices.Contains(drained, uint32(w.Node)) })
	// Among equals, the zones take turns.
	type kind struct {
		zone string
		load float64
	}
	turn, seen := map[*Enlisted]int{}, map[kind]int{}
	for _, w := range others {
		seen[kind{w.Zone, loads[w]}]++
		turn[w] = seen[kind{w.Zone, loads[w]}]
	}
	slices.SortStableFunc(others, func(a, b *Enlisted) int { return cmp.Or(byLoad(a, b), turn[a]-turn[b]) })
	busiest := loads[slices.MaxFunc(own, byLoad)]
	least := relievedTo * busiest
	for n := 1; busiest > lendAbove && n <= min(len(others), MostWorkers-len(own)); n++ {
		each := heaviest * float64(len(own)) / float64(len(own)+n)
		if after := max(busiest-heaviest, loads[others[n-1]]) + each; after < least {
			best.Workers, least = others[:n], after
		}
	}
	return best
}

// Lend makes a loan that BestLoan has just returned.
func (r *Roster) Lend(loan Loan) {
	r.setLent(loan.Lane, r.lent[loan.Lane]+len(loan.Workers))
	for _, w := range loan.Workers {
		w.Lanes = append(slices.Clip(w.Lanes), loan.Lane)
	}
}

func (r *Roster) setLent(lane uint32, workers int) {
	if r.lent == nil {
		r.lent = map[uint32]int{}
	}
	r.lent[lane] = workers
}

// NeedlessLoan returns a lane that can do without its loan, or 0.
func (r *Roster) NeedlessLoan(millicores []float64) uint32 {
	for i, used := range millicores {
		if lane := uint32(i + 1); r.lent[lane] > 0 && Copies*used < returnBelow*float64(max(1, len(r.serving(lane))-r.lent[lane])) {
			return lane
		}
	}
	return 0
}

// Recall ends a lane's loan at the next Balance.
func (r *Roster) Recall(lane uint32) { delete(r.lent, lane) }

// AdoptLoans takes the workers that busy lanes have beyond their shares for an earlier leader's loans.
func (r *Roster) AdoptLoans(millicores []float64, drained []uint32) {
	workers := len(slices.DeleteFunc(slices.Clone(r.workers), func(w *Enlisted) bool { return slices.Contains(drained, uint32(w.Node)) }))
	for i := range millicores {
		r.setLent(uint32(i+1), max(0, len(r.serving(uint32(i+1)))-evenShare(i+1, len(millicores), workers)))
	}
	for lane := r.NeedlessLoan(millicores); lane != 0; lane = r.NeedlessLoan(millicores) {
		r.Recall(lane)
	}
}
