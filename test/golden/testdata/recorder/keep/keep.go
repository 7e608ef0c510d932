// Package keep writes tapes into the folder $CORPUS.
package keep

import (
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/internal/core/model"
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
