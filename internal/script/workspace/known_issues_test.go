package workspace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// A copy has only a placeholder for a repository, which is followed within its folder.
func TestARepositoryThatLeavesTheFolderGoesWithItsCheckout(t *testing.T) {
	knownbug.Fails(t, "the checkout has lost its repository")
	j := newJob(t, files{"a/.git/HEAD": "a"})
	j.crash(files{"log": "1"})
	w, elsewhere := j.start(files{"log": "1"}), filepath.Join(filepath.Dir(j.folder), "moved")
	j.publish(w, os.Rename(filepath.Join(w.Site().Working, "a"), elsewhere))
	if _, err := os.Stat(filepath.Join(elsewhere, ".git/HEAD")); err != nil {
		t.Errorf("the checkout has lost its repository: %v", err)
	}
}
