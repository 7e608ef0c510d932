package script

import (
	"context"
	"io"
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
