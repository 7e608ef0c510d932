package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/client"
)

func TestSavingReplacesTheFileBehindALinkAndKeepsItPrivate(t *testing.T) {
	link, file := filepath.Join(t.TempDir(), "client.json"), filepath.Join(t.TempDir(), "real.json")
	if err := errors.Join(os.WriteFile(file, []byte("{}"), 0o644), os.Symlink(file, link), client.Config{Token: "new"}.Save(link)); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(file); !strings.Contains(string(text), `"new"`) {
		t.Errorf("the file has %s, %v", text, err)
	}
	if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v, %v", info, err)
	}
}
