package ceilings

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestABrakeTakesTwoWordsAndNoTwoCopiesThatKeepUp(t *testing.T) {
	// A copy names the cell, keeps up, or is silent and behind.
	for copies, wanted := range map[string]bool{"nnn": true, "knn": true, "nn-": true, "kkn": false, "k-n": false, "kknn": false, "k-nn": true} {
		var b Brakes
		var running []Copy
		for i, state := range copies {
			running = append(running, Copy{Worker: model.NodeID(i + 1), KeepsUp: state == 'k'})
			if state == 'n' {
				b.Hear(model.NodeID(i+1), []uint64{7}, nil, 0)
			}
		}
		decide := func(now time.Duration) (braked, released int) {
			decided := b.Decide(now, func(int) []Copy { return running })
			return len(decided.GetBraked()), len(decided.GetReleased())
		}
		if braked, _ := decide(0); braked > 0 != wanted {
			t.Errorf("with the copies %s, %d cells are braked", copies, braked)
		}
		if braked, _ := decide(renewBrakeAfter); braked > 0 != wanted {
			t.Errorf("with the copies %s, %d brakes are renewed", copies, braked)
		}
		if _, released := decide(floodsLife); released > 0 != wanted || b.Len() > 0 {
			t.Errorf("once the copies %s are silent, %d cells are released", copies, released)
		}
	}
}
