package script

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestARecordsFilesStayInTheirFolder(t *testing.T) {
	parent := t.TempDir()
	escaped := filepath.Join(parent, "escaped")
	for i, name := range []string{"../escaped", "a/../../escaped", escaped} {
		r := &record.Record{
			Manifest: &record.Manifest{Main: name, Files: []record.File{{Name: name, SHA256: "hash", Size: 7}}},
			Fetch: func(_ context.Context, _ string, to io.Writer) error {
				_, err := io.WriteString(to, "content")
				return err
			},
		}
		err := Unpack(t.Context(), r, filepath.Join(parent, strings.Repeat("f", i+1)), Options{})
		if _, missing := os.Stat(escaped); err == nil || missing == nil {
			t.Errorf("%s was unpacked, with the error %v", name, err)
		}
	}
}

func TestACorrectedScriptKeepsAllButTheSourcesOfItsManifest(t *testing.T) {
	fixed := filepath.Join(t.TempDir(), "fixed.py")
	if err := os.WriteFile(fixed, []byte("pass\n"), 0o666); err != nil {
		t.Fatal(err)
	}
	old := record.Manifest{
		Format: record.Version, Main: "wrong.py", Args: []string{"--no-mitigate"}, Off: []string{"--no-mitigate"}, Folders: []string{"scans"},
		Files: []record.File{{Name: "scans/a.txt", Input: true}}, Threads: 2, RetryUnknown: true, Given: "{}",
	}
	b, err := RerunOptions{Program: fixed}.bundle(&record.Record{Manifest: &old})
	if err != nil {
		t.Fatal(err)
	}
	want := old
	want.Main, want.Files = "fixed.py", []record.File{b.Manifest.Files[0], old.Files[0]}
	if want.Requirements = b.Manifest.Requirements; !reflect.DeepEqual(b.Manifest, want) {
		t.Errorf("got %+v, want %+v", b.Manifest, want)
	}
}
