package config

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// edited founds a cluster, changes its file, and loads that.
func edited(t *testing.T, edit func(text []byte) []byte) (*Cluster, error) {
	t.Helper()
	c, err := found(t.TempDir())
	must(t, err)
	text, err := os.ReadFile(c.Path())
	must(t, err)
	must(t, os.WriteFile(c.Path(), edit(text), 0o600))
	return Load(c.Path())
}

func TestADurationNeedsAUnit(t *testing.T) {
	for _, key := range []string{"epoch", "checkpoint_every", "keep_local", "scrub_every", "Keep_Local"} {
		for value, refused := range map[string]bool{"3600000": true, "0": false, `"100ms"`: false} {
			_, err := edited(t, func(text []byte) []byte { return append([]byte(key+" = "+value+"\n"), text...) })
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "unit") {
				t.Errorf("%s = %s: %v", key, value, err)
			}
		}
	}
}

func TestAJournalNodeIsAddedInTheFilesOwnEncoding(t *testing.T) {
	for _, saved := range []encoding.Encoding{
		unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		c, err := edited(t, func(text []byte) []byte {
			text, err := saved.NewEncoder().Bytes(text)
			must(t, err)
			return text
		})
		must(t, err)
		must(t, c.AddJournal(Journal{Name: "journal-2", API: "j2:7400", Mesh: "j2:7401"}))
		if c, err = Load(c.Path()); err != nil || len(c.Journals) != 2 {
			t.Errorf("%v: %v", saved, err)
		}
	}
}
