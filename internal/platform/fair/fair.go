// Package fair divides a scarce thing so that nobody gains at the cost of one who has less.
package fair

import (
	"math"
	"slices"
)

// Level returns the most that any one may have, if the demands must fit in a total. It is infinite if they all do.
func Level(demands []float64, total float64) float64 {
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		if even := total / float64(len(demands)-i); demand > even {
			return even
		}
		total -= demand
	}
	return math.Inf(1)
}
