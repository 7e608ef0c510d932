package archive

import (
	"bytes"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// A stall lasts for stalledFor epochs, and these two of its segments are compared. The first few hold its digests, and would be no measure.
const stalledFor, earlySegment, lateSegment = 10_000, 3, 18

// soundEpoch is an entry of a lane that runs, and sends crossings with those marks.
func soundEpoch(epoch, chained model.Epoch, marks uint64) []byte {
	seal := model.Seal{Epoch: epoch, Time: historytest.TimeOf(epoch), Lanes: 2, Semantics: model.Semantics, Chained: chained}
	digests := &journalpb.Digests{FromEpoch: uint64(epoch), ThroughEpoch: uint64(epoch), Sent: []uint64{marks}}
	return (&model.Input{Kind: model.KindDigests, Body: model.Marshal(digests)}).Append(new(seal.Input(model.KindMarker)).Append(nil))
}

// besideAStall archives a lane none of whose epochs is chained, as when another is down.
func besideAStall(t *testing.T, marks uint64) *replica {
	script := &historytest.Script{Lane: 1}
	for epoch := range model.Epoch(stalledFor) {
		script.Entries = append(script.Entries, soundEpoch(1+epoch, 0, marks))
	}
	r := startReplica(t, t.TempDir(), script, replicaOptions{semantics: model.Semantics})
	historytest.Eventually(t, "the segments to be archived", func() bool {
		_, err := r.Archive.Summary(t.Context(), 1, lateSegment)
		return err == nil
	})
	return r
}

func (r *replica) ledgerAfter(t *testing.T, segment uint64) (indexedBytes int, archived []byte) {
	summary, err := r.Index.Summary(segment)
	if err == nil {
		archived, err = r.Archive.State(t.Context(), 1, segment)
	}
	if err != nil {
		t.Fatal(err)
	}
	return int(summary.Resume.Size), archived
}

func (r *replica) checkGrowth(t *testing.T) {
	indexed, archived := r.ledgerAfter(t, earlySegment)
	indexedLater, archivedLater := r.ledgerAfter(t, lateSegment)
	if indexedLater > 2*indexed {
		t.Errorf("the index's ledger grew from %d to %d bytes", indexed, indexedLater)
	}
	if len(archivedLater) > 2*len(archived) {
		t.Errorf("the archive's ledger grew from %d to %d bytes", len(archived), len(archivedLater))
	}
}

func TestASegmentDoesNotGrowWithTheLengthOfAStall(t *testing.T) {
	besideAStall(t, 0).checkGrowth(t)
}

func TestNorDoesAnArchivedOneWhoseLaneSendsCrossings(t *testing.T) {
	besideAStall(t, 7).checkGrowth(t)
}

func TestALogThatBeginsWithinAStallHasWhatARecoveryAndTheChainNeed(t *testing.T) {
	r := besideAStall(t, 7)
	archived, err := r.Archive.Base(t.Context(), r.Index, lateSegment)
	if err != nil {
		t.Fatal(err)
	}
	begun, err := ledger.Load(1, archived)
	if err != nil {
		t.Fatal(err)
	}
	whole, base := ledger.New(1), begun.Seal.Epoch
	if first, last := begun.Balance(1), begun.Balance(base); first != 7 || last != 7 {
		t.Errorf("its first and last balances are %d and %d", first, last)
	}
	for i, entry := range append(r.script.Entries, soundEpoch(stalledFor+1, base, 7)) {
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

// A recovery may cut off the hashes that came after the stall, and the chain then asks for its digests again.
func TestALogThatLetsPartOfAStallGoKeepsItsDigests(t *testing.T) {
	r := besideAStall(t, 7)
	segment, err := r.Index.Summary(lateSegment)
	if err != nil {
		t.Fatal(err)
	}
	base, err := r.baseAfter(t.Context(), segment)
	if err != nil {
		t.Fatal(err)
	}
	books, err := ledger.Load(1, base)
	if err != nil {
		t.Fatal(err)
	}
	if books.Index != segment.End.Index || books.FirstUnchained() != 1 || books.Verified != books.Seal.Epoch || books.Balance(1) != 7 {
		t.Errorf("after entry %d, it has the digests of epochs %d to %d of %d", books.Index, books.FirstUnchained(), books.Verified, books.Seal.Epoch)
	}
}
