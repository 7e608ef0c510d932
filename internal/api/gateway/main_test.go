package gateway

import (
	"testing"

	"github.com/reprise-grid/reprise/test/atonce"
)

// TestMain runs few clusters at once. They are on real clocks, and scripts/test leaves a package four cores.
// Dozens in one process starve each other for over a second, which a node cannot tell from a lost majority.
// The tests that move hundreds of megabytes run alone.
func TestMain(m *testing.M) {
	atonce.Limit(3)
	m.Run()
}
