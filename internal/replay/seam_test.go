package replay

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Some differences in a checkpoint would change no record for a long time, or ever.
func TestJoinNoticesEveryDifference(t *testing.T) {
	due, spare := &model.Input{Kind: model.KindCrossing, Source: 5, Seq: 2, Body: []byte("due")}, &model.Input{Kind: model.KindCrossing, Source: 5, Seq: 1, Body: []byte("spare")}
	for name, spoil := range map[string]func(before, after *stretch){
		"":           func(_, _ *stretch) {},
		"grid":       func(_, after *stretch) { after.opening.grid[0]++ },
		"state":      func(_, after *stretch) { after.opening.cells[7] = cellPrint{state: model.Hash{1}} },
		"program":    func(_, after *stretch) { after.opening.cells[7] = cellPrint{program: model.Hash{1}} },
		"extra cell": func(_, after *stretch) { after.opening.cells[8] = cellPrint{} },
		"lost crossing": func(_, after *stretch) {
			delete(after.opening.inFlight, keyOf(due))
			after.closing.awaited[keyOf(due)] = true
		},
		"other crossing":   func(_, after *stretch) { after.opening.inFlight[keyOf(due)] = model.Hash{1} },
		"doubled crossing": func(_, after *stretch) { after.opening.addOutbox(due.Append(nil)) },
		"spare used":       func(_, after *stretch) { clear(after.closing.inFlight) },
		"irregular":        func(before, _ *stretch) { before.closing.irregular = true },
	} {
		before, after := &stretch{closing: newSeam()}, &stretch{opening: newSeam(), closing: newSeam()}
		for _, s := range []*seam{before.closing, after.opening} {
			s.cells[7] = cellPrint{}
			s.addOutbox(due.Append(nil))
		}
		after.opening.addOutbox(spare.Append(nil))
		after.closing.addOutbox(spare.Append(nil))
		spoil(before, after)
		if joined := join(before, after); joined != (name == "") || joined && len(after.closing.inFlight) > 0 {
			t.Errorf("%q: joined is %t, and %d crossings are left", name, joined, len(after.closing.inFlight))
		}
	}
}
