package script

import (
	"path/filepath"
	"testing"
)

func TestAJobThatBeganInACopyKeepsToOne(t *testing.T) {
	working := t.TempDir()
	b := &Bundle{Folder: filepath.Join(working, "reprise-job-7")}
	if at, found := b.siteHere(working, 7); found {
		t.Errorf("it would run at %v", at)
	}
}
