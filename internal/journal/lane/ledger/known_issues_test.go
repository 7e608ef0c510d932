package ledger

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Each archived segment ends with one.
func TestABaseDoesNotGrowWithTheJobsThatHaveEndedInAStall(t *testing.T) {
	knownbug.Fails(t, "the base grew")
	books, early := New(model.ControlLane), 0
	for epoch := model.Epoch(1); epoch <= 10*mostBaseEpochs; epoch++ {
		seal := model.Seal{Epoch: epoch, Time: model.Time(epoch), Lanes: 1, Semantics: model.Semantics}.Input(model.KindSeal)
		end := model.Input{Kind: model.KindCrossing, Source: uint64(model.CellOf(model.JobID(epoch), 0, 1)), Seq: 1, Epoch: epoch}
		if err := books.Apply(uint64(epoch), end.Append(seal.Append(nil))); err != nil {
			t.Fatal(err)
		}
		if epoch == 2*mostBaseEpochs {
			early = len(books.SaveBase())
		}
	}
	if late := len(books.SaveBase()); late > 2*early {
		t.Errorf("the base grew from %d to %d bytes", early, late)
	}
}
