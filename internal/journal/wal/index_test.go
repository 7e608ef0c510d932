package wal

import (
	"bytes"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAnIndexFileWithAnyFlippedBitIsWrittenAgain(t *testing.T) {
	sound := disk.NewMem(1)
	fill(t, open(t, sound), 100)
	name := sound.Names()[0]
	index, err := disk.ReadFile(sound, name)
	if err != nil || !strings.HasSuffix(name, ".idx") {
		t.Fatal(name, err)
	}
	for at := range index {
		fs, flipped := sound.Clone(), bytes.Clone(index)
		flipped[at] ^= 1 << (at % 8)
		must(t, disk.WriteFile(fs, name, flipped))
		if terms, damaged := readAll(t, open(t, fs), 0); len(terms) != 100 {
			t.Fatalf("byte %d: entries %v cannot be read", at, damaged)
		}
		if mended, _ := disk.ReadFile(fs, name); !bytes.Equal(mended, index) {
			t.Fatalf("byte %d: the file is still damaged", at)
		}
	}
}
