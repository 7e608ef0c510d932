//go:build unix

package replace

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestWhatACrashHasLeftIsDeletedAndALiveWritersFileIsNot(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{".a.key.DEAD.tmp", ".a.key.LIVE.tmp"} {
		if err := os.WriteFile(name, []byte("secret"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	defer lock(".a.key.LIVE.tmp").Close()
	err := File("a.key", nil, 0o600)
	if left, _ := filepath.Glob("*"); err != nil || !slices.Equal(left, []string{".a.key.LIVE.tmp", "a.key"}) {
		t.Errorf("left %v: %v", left, err)
	}
}
