package script

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAWorkingFolderThatHasBecomeALinkIsNotFollowed(t *testing.T) {
	elsewhere, working := t.TempDir(), filepath.Join(t.TempDir(), "work")
	if err := os.WriteFile(filepath.Join(elsewhere, "notes"), nil, 0o600); err != nil {
		t.Fatal(err)
	} else if err := os.Symlink(elsewhere, working); err != nil {
		t.Fatal(err)
	}
	h := newHost(new(record.Record), newBatches(), Options{}, nil)
	unkept, err := h.keepFiles(t.Context(), nil, working)
	if err != nil || len(unkept) != 1 || unkept[0].Name != "." || len(h.outputs.saved) > 0 {
		t.Errorf("saved %v, and left %v: %v", h.outputs.saved, unkept, err)
	}
}
