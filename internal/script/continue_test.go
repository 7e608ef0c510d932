package script

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestARecordsFilesStayInTheirFolder(t *testing.T) {
	parent := t.TempDir()
	escaped := filepath.Join(parent, "escaped")
	for i, name := range []string{"../escaped", "a/../../escaped", escaped} {
		r := &record.Record{
			Manifest: &record.Manifest{Main: name, Files: []record.File{{Name: name, SHA256: "hash"}}},
			Files:    map[string][]byte{"hash": []byte("content")},
		}
		err := Unpack(r, filepath.Join(parent, strings.Repeat("f", i+1)))
		if _, missing := os.Stat(escaped); err == nil || missing == nil {
			t.Errorf("%s was unpacked, with the error %v", name, err)
		}
	}
}
