package archive

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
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
