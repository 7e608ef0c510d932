package verify

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
)

// A leader that cannot propose an entry stops its node, and so would the next.
func TestABacklogOfDigestsIsJournaledInInputsThatFit(t *testing.T) {
	const epochs, cells = 300, 5000
	digests := make([]model.CellDigest, epochs*cells)
	for i := range digests {
		digests[i] = model.CellDigest{Epoch: model.Epoch(1 + i/cells), Cell: model.CellOf(model.JobID(1+i%cells), 0, 1)}
	}
	v := Verifier{Shards: []*agreement.Shard{agreement.New(0)}}
	v.Shards[0].Run(1, 1, 0).Add(0, epochs, digests)
	v.Shards[0].Compare(1)

	through, journaled := uint64(0), 0
	for v.news = true; v.news; {
		next := v.take()
		saved, err := model.ReadDigests(next.Cells)
		if err != nil || next.FromEpoch != through+1 || len(next.Cells) > model.MaxBody {
			t.Fatalf("after epoch %d, an input from epoch %d has %d bytes: %v", through, next.FromEpoch, len(next.Cells), err)
		}
		through, journaled = next.ThroughEpoch, journaled+len(saved)
	}
	if through != epochs || journaled != len(digests) {
		t.Errorf("%d digests were journaled, through epoch %d", journaled, through)
	}
}
