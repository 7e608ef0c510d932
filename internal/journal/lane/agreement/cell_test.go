package agreement

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestACellIsAgreedAsFarAsTwoCopiesMatch(t *testing.T) {
	// The cell has a block in every even epoch. A copy may be wrong in one epoch.
	copyOf := func(after, through, wrong model.Epoch) Stretch {
		s := Stretch{After: after, Through: through}
		for epoch := after + 1; epoch <= through; epoch++ {
			if epoch == wrong {
				s.Digests = append(s.Digests, model.CellDigest{Epoch: epoch, Digest: model.Hash{1}})
			} else if epoch%2 == 0 {
				s.Digests = append(s.Digests, model.CellDigest{Epoch: epoch})
			}
		}
		return s
	}
	for name, c := range map[string]struct {
		copies         []Stretch
		after, through model.Epoch
	}{
		"one copy":            {[]Stretch{copyOf(0, 9, 0)}, 0, 0},
		"one is behind":       {[]Stretch{copyOf(2, 9, 0), copyOf(0, 6, 0)}, 2, 6},
		"one is far behind":   {[]Stretch{copyOf(8, 9, 0), copyOf(0, 4, 0)}, 4, 4},
		"a wrong block":       {[]Stretch{copyOf(0, 9, 6), copyOf(0, 9, 0)}, 0, 5},
		"a block too many":    {[]Stretch{copyOf(0, 9, 0), copyOf(0, 9, 3)}, 0, 2},
		"a third decides":     {[]Stretch{copyOf(0, 9, 2), copyOf(0, 9, 0), copyOf(0, 8, 0)}, 0, 8},
		"a third is catching": {[]Stretch{copyOf(0, 1, 0), copyOf(0, 9, 0), copyOf(0, 9, 0)}, 0, 9},
	} {
		got, want := Match(c.copies), copyOf(c.after, c.through, 0)
		if got.After != want.After || got.Through != want.Through || !slices.Equal(got.Digests, want.Digests) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
