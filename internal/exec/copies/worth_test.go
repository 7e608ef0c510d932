package copies

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A log is compacted only behind a lasting checkpoint, and a slow or full lane may miss the one that its inputs paid for.
func TestInputsStillCountAfterTheirCheckpointWasMissed(t *testing.T) {
	const inputBytes, stateBytes = 8 << 20, 3 << 20
	f, _ := started()
	epoch := model.Epoch(0)
	// cut passes a checkpoint that never reaches the lane, and returns the most that it could add and be lasting.
	cut := func() int64 {
		for _, checkpoint := range []bool{true, false} {
			epoch++
			seal := model.Seal{Epoch: epoch, Time: model.Time(epoch) * model.Time(time.Second), Lanes: 1, Semantics: 2, Checkpoint: checkpoint}
			marker := seal.Input(model.KindMarker)
			give(f, &meshpb.Feed{Entries: [][]byte{marker.Append(nil)}})
		}
		return f.uploads.cuts[len(f.uploads.cuts)-1].worth
	}
	cut()
	give(f, &meshpb.Feed{Entries: [][]byte{(&model.Input{Kind: model.KindPiece, Body: make([]byte, inputBytes)}).Append(nil)}})
	if worth := cut(); worth < stateBytes {
		t.Fatalf("the checkpoint right after the inputs is worth only %d bytes", worth)
	}
	for range 60 {
		if cut() >= stateBytes {
			return
		}
	}
	t.Fatal("no checkpoint in two minutes after the missed one would be lasting, so the log keeps those inputs")
}
