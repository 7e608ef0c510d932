package placement

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestNoWorkerIsJudgedSlowWhileAllAreSwamped(t *testing.T) {
	r := newRace(1, 2, 3, 4)
	for range 100 {
		r.NoteSwamped(1)
		r.race(1, slowOn(1))
	}
	if len(r.Verdicts()) > 0 || r.started > 0 {
		t.Fatalf("%d copies were started, on the verdicts %v", r.started, r.Verdicts())
	}
	if r.race(100, slowOn(1)); len(r.Verdicts()) != 1 {
		t.Errorf("once the worker is slow by itself, the verdicts are %v", r.Verdicts())
	}
}

func TestOverloadDoesNotShieldAWorkerThatCrawls(t *testing.T) {
	for twins, verdicts := range map[model.Epoch]int{100: 1, 9: 1, 2: 0} {
		r := newRace(1, 2, 3, 4)
		for range 150 {
			for node := range model.NodeID(4) {
				r.NoteSwamped(node + 1)
			}
			r.race(1, func(_ int, node model.NodeID) model.Epoch {
				if node == 1 {
					return 1
				}
				return twins
			})
		}
		if len(r.Verdicts()) != verdicts {
			t.Errorf("with twins that are %d times as fast, the verdicts are %v", twins, r.Verdicts())
		}
	}
}
