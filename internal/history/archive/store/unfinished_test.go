package store

import (
	"io"
	"slices"
	"testing"
)

func TestAFolderListsNothingOfAnUnfinishedWrite(t *testing.T) {
	dir := t.TempDir()
	kept := &folder{path: dir, watchdog: &watchdog{folder: dir}}
	err := kept.Write(t.Context(), "lineage/lane/first", func(io.Writer) error {
		names, err := kept.List(t.Context(), "")
		if len(names) > 0 {
			t.Errorf("during the write, it lists %q", names)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if names, err := kept.List(t.Context(), ""); !slices.Equal(names, []string{"lineage"}) {
		t.Errorf("after the write, it lists %q, %v", names, err)
	}
}
