package archive

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestAFileThatNoReceiptNamesIsMissedToo(t *testing.T) {
	t.Parallel()
	a, piece := archivedOnly(t, t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)).Archive, []byte{1}
	noError(t, a.WriteClaim(t.Context(), "job-7-1/ab", &historypb.FileClaim{Job: 7, Files: []*reprisev1.FileLayout{{Pieces: [][]byte{piece}}}}))
	for _, want := range [][]uint64{{7}, nil} {
		if lacks, err := a.Inventory(t.Context(), nil); err != nil || !slices.Equal(lacks.Files, want) {
			t.Errorf("the jobs %v lack files, and not %v: %v", lacks.Files, want, err)
		}
		noError(t, a.WritePiece(t.Context(), 0, piece, []byte("data")))
	}
}

func TestAFileThatOnlyAParentsReceiptNamesIsMissed(t *testing.T) {
	t.Parallel()
	a, last := archivedOnly(t, t.TempDir(), historytest.NewScript(1, 1, 0, lastEpoch, 100)).Archive, segmentID{1, 0}
	receipt, _, err := a.receipt(t.Context(), last)
	noError(t, err)
	receipt.Files = []string{"job-7-1/ab"}
	noError(t, a.putMessage(t.Context(), a.key(last.stem()+receiptSuffix), receipt, new(historypb.Receipt), true))

	// The heir inherits no segment, and so archives that one again.
	location, name := t.TempDir(), &journalpb.ClusterName{Lineage: NewLineage(rand.Reader)}
	heir, err := OpenLineage(location, name.Lineage)
	noError(t, err)
	defer heir.Close()
	noError(t, heir.Begin(t.Context(), name, &historypb.Origin{Archive: a.Location(), Segments: []uint64{0, 0}, Extent: []uint64{0, 1}}))
	if lacks, err := heir.Inventory(t.Context(), []uint64{0, 0}); err != nil || !slices.Equal(lacks.Files, []uint64{7}) {
		t.Errorf("the jobs %v lack files: %v", lacks.Files, err)
	}
}
