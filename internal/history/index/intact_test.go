package index

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// A repair opens a closed segment again. Its summary then names no sections, and its file is written afresh.
func TestAnIndexThatIsBeingWrittenAgainIsNotIntact(t *testing.T) {
	for _, size := range []int{0, RowBytes - 1, RowBytes} {
		if Intact(make([]byte, size), new(historypb.Summary)) {
			t.Errorf("a file of %d bytes passes", size)
		}
	}
}
