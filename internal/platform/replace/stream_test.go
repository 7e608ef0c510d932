package replace

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAStreamReplacesALinkWholeOrNotAtAll(t *testing.T) {
	folder := t.TempDir()
	name, target := filepath.Join(folder, "link"), filepath.Join(folder, "target")
	if err := errors.Join(os.WriteFile(target, []byte("old"), 0o644), os.Symlink(target, name)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		failure error
		want    string
	}{{errors.New("the source broke off"), "old"}, {nil, "new"}} {
		err := Stream(name, func(f *os.File) error {
			_, err := f.WriteString("new")
			return errors.Join(err, step.failure)
		})
		got, _ := os.ReadFile(name)
		behind, _ := os.ReadFile(target)
		entries, _ := os.ReadDir(folder)
		if !errors.Is(err, step.failure) || string(got) != step.want || string(behind) != "old" || len(entries) != 2 {
			t.Errorf("after %v, the name has %q and the link's target %q, among %v", err, got, behind, entries)
		}
	}
}
