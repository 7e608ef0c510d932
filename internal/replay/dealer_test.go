package replay_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

func isDecision(in *model.Input) bool { return in.Kind == model.KindDecision }

// What a lane says of decisions only lets cells run ahead. If it is wrong, the verdict is still the journal's.
func TestWrongNamesOfDecisionsChangeNoVerdict(t *testing.T) {
	for name, spoil := range map[string]func(*journaltest.Journal){
		"none, as from the first release": func(j *journaltest.Journal) {
			for _, lane := range j.Lanes {
				for e, inputs := range lane.Epochs {
					lane.Epochs[e] = slices.DeleteFunc(inputs, func(in model.Input) bool { return isDecision(&in) })
				}
			}
		},
		"one is missing": func(j *journaltest.Journal) {
			epoch, _ := findInput(t, j, 1, 50, isDecision)
			j.Lanes[1].Epochs[epoch] = slices.Delete(j.Lanes[1].Epochs[epoch], 1, 2)
		},
		"one is invented": func(j *journaltest.Journal) {
			epoch, in := findInput(t, j, 1, 50, isDecision)
			j.Lanes[1].Epochs[epoch] = append(j.Lanes[1].Epochs[epoch], *in)
		},
		"one is for another cell": func(j *journaltest.Journal) {
			_, in := findInput(t, j, 1, 50, isDecision)
			_, other := findInput(t, j, 1, 50, func(other *model.Input) bool { return isCrossing(other) && other.Cell != in.Cell })
			in.Cell = other.Cell
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := eventful(t, 6)
			spoil(j)
			all := []replay.Options{{WithoutCarried: true}, {Workers: 7}, outposts(t, 3, func() history.Source { return j })}
			for _, options := range all {
				report, err := replay.Grid(t.Context(), j, options)
				if err != nil || report.Divergence != nil || report.Hash != j.EpochHashes[j.Epoch()] || !report.Misled {
					t.Fatalf("%+v, %v", report, err)
				}
			}
			want := plants["altered input"](t, j)
			for _, options := range all {
				report, err := replay.Grid(t.Context(), j, options)
				must(t, err)
				checkDivergence(t, report, want)
			}
		})
	}
}
