package spill

import (
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestAFileHoldsWhatWasWrittenAndHasNoName(t *testing.T) {
	fs, log := disk.NewMem(1), slog.New(slog.DiscardHandler)
	if _, err := New(fs, math.MaxInt64/2, log).Create(math.MaxInt64 / 2); err == nil {
		t.Error("the disk's reserve was used")
	}
	f, err := New(fs, 0, log).Create(0)
	if err != nil {
		t.Fatal(err)
	}
	var want []byte
	for _, size := range []int{0, 1, blockBytes - 1, blockBytes, 5, 777} {
		piece := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(piece)
		if _, err := f.Write(piece); err != nil {
			t.Fatal(err)
		}
		want = append(want, piece...)
	}
	if err := iotest.TestReader(io.NewSectionReader(f, 0, f.Size()), want); err != nil {
		t.Error(err)
	}
	if names, _ := fs.List("."); len(names) > 0 {
		t.Errorf("a crash would leave %v behind", names)
	}
}
