package agreement

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Stretch is one cell's digests of the epochs After..Through.
type Stretch struct {
	After, Through model.Epoch
	Digests        []model.CellDigest
}

func (s Stretch) between(after, through model.Epoch) []model.CellDigest {
	return within(s.Digests, after, through)
}

// Match returns the furthest stretch on which two copies agree, or an empty one through epoch 0.
func Match(copies []Stretch) (best Stretch) {
	for i, a := range copies {
		for _, b := range copies[i+1:] {
			after, through := max(a.After, b.After), min(a.Through, b.Through)
			if through > after {
				if d := firstDifference(a.between(after, through), b.between(after, through)); d != nil {
					through = d.Epoch - 1
				}
			}
			if through > best.Through {
				after = min(after, through)
				best = Stretch{after, through, slices.Clip(a.between(after, through))}
			}
		}
	}
	return best
}
