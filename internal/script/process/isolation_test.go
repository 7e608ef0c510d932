package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestACondaEnvironmentBehindALinkIsShownUnderBothNames(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip(err)
	}
	folder := resolved(t.TempDir())
	target, link := filepath.Join(folder, "target"), filepath.Join(folder, "link")
	if said, err := exec.CommandContext(t.Context(), python, "-m", "venv", "--without-pip", target).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, err := range []error{os.Mkdir(filepath.Join(target, "conda-meta"), 0o700), os.Symlink(target, link)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	p := &Python{executable: filepath.Join(link, "bin", "python3")}
	installed, err := p.Describe(t.Context())
	if err != nil || !slices.Contains(installed.Folders, link) || !slices.Contains(installed.Folders, target) {
		t.Fatalf("the folders are %q: %v", installed.Folders, err)
	}
}
