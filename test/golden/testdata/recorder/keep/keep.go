// Package keep writes tapes into the folder $CORPUS.
package keep

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// Tape writes the inputs under a name, unless that is taken. Up to about that many more epochs, evenly
// spread and including the last, get a checkpoint.
func Tape(name string, inputs []model.Input, checkpoints int) {
	epochs := 0
	for _, in := range inputs {
		if in.Kind == model.KindSeal || in.Kind == model.KindMarker {
			epochs++
		}
	}
	var packed []byte
	left := epochs
	for _, in := range inputs {
		if in.Kind == model.KindSeal || in.Kind == model.KindMarker {
			seal, _ := in.Seal()
			left--
			seal.Checkpoint = seal.Checkpoint || checkpoints > 0 && left%(1+epochs/(checkpoints+1)) == 0
			in = seal.Input(in.Kind)
		}
		packed = in.Append(packed)
	}
	path := filepath.Join(os.Getenv("CORPUS"), name+".tape")
	if _, err := os.Stat(path); err == nil {
		return
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		panic(err)
	}
	if err := os.WriteFile(path, packed, 0o644); err != nil {
		panic(err)
	}
}

// Journal writes a tape for each lane of a journal.
func Journal(name string, j *journaltest.Journal, checkpoints int) {
	for number, lane := range j.Lanes {
		Tape(fmt.Sprintf("%s-lane%d", name, number), slices.Concat(lane.Epochs...), checkpoints)
	}
}

// TestName returns a name for the next tape of a test, in a folder.
func TestName(folder string, t *testing.T) string {
	naming.Lock()
	defer naming.Unlock()
	named[t]++
	return fmt.Sprintf("%s/%s%d", folder, strings.ReplaceAll(strings.TrimPrefix(t.Name(), "Test"), "/", "-"), named[t])
}

var (
	naming sync.Mutex
	named  = map[*testing.T]int{}
)
