package faults

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

// lateWriter renames a file when the copy is about to open it, as a process does that has yet to stop.
type lateWriter struct{ files fstest.MapFS }

func (w lateWriter) Open(name string) (fs.File, error) {
	if name == "b.tmp" {
		w.files["a"] = w.files[name]
		delete(w.files, name)
	}
	return w.files.Open(name)
}

func TestABackUpIsOfOneMoment(t *testing.T) {
	to := filepath.Join(t.TempDir(), "backup")
	err := copyStill(to, lateWriter{fstest.MapFS{"a": {Data: []byte("old")}, "b.tmp": {Data: []byte("newer")}}})
	if content, _ := os.ReadFile(filepath.Join(to, "a")); err != nil || string(content) != "newer" {
		t.Errorf("the copy has %q: %v", content, err)
	}
}
