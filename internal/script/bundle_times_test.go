package script

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheTimesOfInputsDoNotRepeatTheirNames(t *testing.T) {
	t.Chdir(t.TempDir())
	folder := strings.Repeat("long", 50)
	_, _ = os.Mkdir(folder, 0o700), os.WriteFile("main.py", nil, 0o600) // Pack fails too.
	for n := range 100 {
		_ = os.WriteFile(filepath.Join(folder, fmt.Sprint(n)), nil, 0o600) // Likewise.
	}
	b, err := Pack("main.py", []string{folder}, nil)
	if err != nil {
		t.Fatal(err)
	} else if size := len(encode(b.Manifest.Times)); len(b.Manifest.Times) != 101 || size > 101*40 {
		t.Fatalf("%d times take %d bytes", len(b.Manifest.Times), size)
	}
}
