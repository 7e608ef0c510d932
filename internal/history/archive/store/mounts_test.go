package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoArchiveBeginsBeneathAMountThatIsListedAndMissing(t *testing.T) {
	dir := resolved(t.TempDir())
	planned, present := filepath.Join(dir, "fstab"), filepath.Join(dir, "present")
	write := func(name, text string) {
		noError(t, os.WriteFile(name, []byte(strings.ReplaceAll(text, "DIR", dir)), 0o600))
	}
	write(planned, "/dev/a / ext4\nnas:/a DIR/my\\040nas/ nfs\n# nas:/b DIR/old nfs\nnas:/c DIR/up nfs\n/dev/b none swap\n")
	write(present, "overlay / overlay\nnas:/c DIR/up nfs\nnas:/d DIR/my\\040nas/own nfs\n")
	noError(t, os.MkdirAll(filepath.Join(dir, "systemd", "system"), 0o700))
	write(filepath.Join(dir, "systemd", "system", "unit.mount"), "[Mount]\nWhat=nas:/e\nWhere = DIR/unit\n#Where=DIR/old\n")
	write(filepath.Join(dir, "auto.master"), "DIR/auto /etc/auto.nas\n/- /etc/auto.direct\n")
	write(filepath.Join(dir, "auto.direct"), "DIR/direct -rw nas:/f\nDIR/up nas:/c\n")
	noError(t, os.MkdirAll(filepath.Join(dir, "my nas", "begun"), 0o700))
	noError(t, os.Symlink("my nas", filepath.Join(dir, "link")))
	write(filepath.Join(dir, "my nas", "begun", ProbedKey), "")
	for folder, refused := range map[string]bool{"my nas": true, "my nas/a/b": true, "link/a": true, "my nas/begun": false, "my nas/own/a": false, "my nas2": false, "old": false, "up/a": false,
		"unit/a": true, "auto/a": true, "direct": true} {
		if err := checkMounted(filepath.Join(dir, folder), dir, present); (err != nil) != refused {
			t.Errorf("%s: %v", folder, err)
		}
	}
}
