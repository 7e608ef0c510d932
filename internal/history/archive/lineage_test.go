package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

func TestAnArchiveThatHasTakenThePlaceOfItsParentSaysSo(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	old, own := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "own")
	restored, err := Open(own)
	must(err)
	must(errors.Join(restored.Begin(t.Context(), nil, &historypb.Origin{Archive: old, Segments: []uint64{1}}), restored.Close()))
	must(os.Symlink(own, old))
	a, err := Open(own)
	must(err)
	defer a.Close()

	// This comes first, since a read that went on would take all memory.
	must(a.connect(t.Context()))
	if a.parent.connect(t.Context()) == nil {
		t.Fatal("it is taken for its own parent")
	}
	_, unsummed := a.Summary(t.Context(), 0, 0)
	_, unpacked := a.ReadPack(t.Context(), 0, &journalpb.Pack{Size: 1})
	for _, err := range []error{unsummed, unpacked} {
		if !errors.Is(err, history.ErrNoArchive) || !strings.Contains(err.Error(), "put the old one back at "+old) {
			t.Errorf("a read gives %v", err)
		}
	}
	must(errors.Join(os.Remove(old), os.Mkdir(old, 0o700)))
	if _, err := a.Summary(t.Context(), 0, 0); !errors.Is(err, ErrMissing) {
		t.Errorf("once another folder is there, a read gives %v", err)
	}
}

func TestARootLineageHasBegunThoughASweepHasEmptiedIt(t *testing.T) {
	a := mustOpen(t, t.TempDir())
	if err := a.noteEnd(t.Context(), 0, segmentID{}.stem()+receiptSuffix); err != nil {
		t.Fatal(err)
	}
	if ids, err := a.lineageIDs(t.Context()); len(ids) != 1 || ids[0] != Root {
		t.Errorf("the lineages are %q: %v", ids, err)
	}
}
