package historytest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// EachDamage calls check with copies of a disk, in each of which one file is missing, is cut short, or
// has a flipped bit. The flips are spread evenly over each file; one with no more bytes than flips gets one in each.
func EachDamage(t *testing.T, sound *disk.Mem, flips int, check func(t *testing.T, damaged *disk.Mem)) {
	random := rand.New(rand.NewPCG(1, 2))
	if len(sound.Names()) == 0 {
		t.Fatal("the disk has no file to damage")
	}
	for _, name := range sound.Names() {
		content, err := disk.ReadFile(sound, name)
		if err != nil {
			t.Fatal(err)
		}
		try := func(what string, damage func(disk.FS) error) {
			t.Run(name+" "+what, func(t *testing.T) {
				damaged := sound.Clone()
				if err := damage(damaged); err != nil {
					t.Fatal(err)
				}
				check(t, damaged)
			})
		}
		try("missing", func(fs disk.FS) error { return fs.Remove(name) })
		try("cut short", func(fs disk.FS) error { return disk.WriteFile(fs, name, content[:len(content)/2]) })
		for i, parts := 0, min(flips, len(content)); i < parts; i++ {
			lo, hi := i*len(content)/parts, (i+1)*len(content)/parts
			at, flipped := lo+random.IntN(hi-lo), slices.Clone(content)
			flipped[at] ^= 1 << random.IntN(8)
			try(fmt.Sprint("flipped at ", at), func(fs disk.FS) error { return disk.WriteFile(fs, name, flipped) })
		}
	}
}
