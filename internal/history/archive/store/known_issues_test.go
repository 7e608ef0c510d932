package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// The folder is empty, and on the root file system. Nobody has said that this is meant, and a script mounts the archive's disk there later.
func TestNoArchiveBeginsBeneathAMountThatIsMadeByHand(t *testing.T) {
	knownbug.Fails(t, "the archive may begin")
	dir := resolved(t.TempDir())
	present, point := filepath.Join(dir, "present"), filepath.Join(dir, "backup")
	noError(t, os.WriteFile(present, []byte("/dev/a / ext4\n"), 0o600))
	noError(t, os.Mkdir(point, 0o700))
	if checkMounted(point, dir, present) == nil {
		t.Error("the archive may begin beneath the mount point")
	}
}
