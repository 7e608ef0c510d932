package archive

import (
	"bytes"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// soundEpoch is an entry of a lane that runs, and sends something in each epoch.
func soundEpoch(epoch, chained model.Epoch) []byte {
	seal := model.Seal{Epoch: epoch, Time: historytest.TimeOf(epoch), Lanes: 2, Semantics: model.Semantics, Chained: chained}
	digests := &journalpb.Digests{FromEpoch: uint64(epoch), ThroughEpoch: uint64(epoch), Sent: []uint64{uint64(epoch)}}
	return (&model.Input{Kind: model.KindDigests, Body: model.Marshal(digests)}).Append(new(seal.Input(model.KindMarker)).Append(nil))
}

func TestASegmentDoesNotGrowWithTheLengthOfAStall(t *testing.T) {
	const last, early, late = 10_000, 1, 18
	script := &historytest.Script{Lane: 1}
	for epoch := range model.Epoch(last) {
		script.Entries = append(script.Entries, soundEpoch(1+epoch, 0))
	}
	r := startReplica(t, t.TempDir(), script, replicaOptions{semantics: model.Semantics})
	historytest.Eventually(t, "the segments to be archived", func() bool {
		_, err := r.Archive.Summary(t.Context(), 1, late)
		return err == nil
	})
	ledgerAfter := func(number uint64) (indexedBytes int, archived []byte) {
		summary, err := r.Index.Summary(number)
		if err == nil {
			archived, err = r.Archive.State(t.Context(), 1, number)
		}
		if err != nil {
			t.Fatal(err)
		}
		return int(summary.Resume.Size), archived
	}
	indexed, archived := ledgerAfter(early)
	indexedLater, archivedLater := ledgerAfter(late)
	if indexedLater > 2*indexed || len(archivedLater) > 2*len(archived) {
		t.Errorf("the ledger grew from %d to %d bytes in the index, and from %d to %d in the archive", indexed, indexedLater, len(archived), len(archivedLater))
	}

	// A log that begins there must give the chain the same later epochs as a whole one.
	begun, err := ledger.Load(1, archivedLater)
	if err != nil {
		t.Fatal(err)
	}
	whole, base := ledger.New(1), begun.Seal.Epoch
	for i, entry := range append(script.Entries, soundEpoch(last+1, base)) {
		index := uint64(i + 1)
		if err = whole.Apply(index, entry); err == nil && index > begun.Index {
			err = begun.Apply(index, entry)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(whole.Unchained) == 0 || !bytes.Equal(begun.Save(), whole.Save()) {
		t.Errorf("once epoch %d is chained, a log that began there has %d digests, and a whole one %d", base, len(begun.Unchained), len(whole.Unchained))
	}
}
