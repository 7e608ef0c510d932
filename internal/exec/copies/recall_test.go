package copies

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// It would give up its state and its replies, and return to the latest checkpoint seconds later.
func TestACopyDoesNotGoBackToWhereTheLogIsGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		f, _ := picky(nil)
		offer(f, replica, 10)
		session := f.Session()
		if !f.Recall(8) {
			t.Fatal("it does not ask for an earlier checkpoint")
		}
		f.Receive(store, &meshpb.FoundCheckpoint{Session: session, Checkpoint: &journalpb.CheckpointRef{Epoch: 5, Indexes: []uint64{1}}, LogGone: gone})
		if stays := f.Restored() && f.Session() == session; stays != gone || f.News.Origin != 10 {
			t.Errorf("the log is gone: %t; the copy stays: %t, and began at epoch %d", gone, stays, f.News.Origin)
		}
	}
}
