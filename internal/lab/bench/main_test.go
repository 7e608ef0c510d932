package bench_test

import (
	"os"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/cli/commands"
)

// TestMain lets the test binary stand in for reprise in the processes that a benchmark starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "replay-worker" || strings.HasPrefix(os.Args[1], "bench-")) {
		os.Exit(commands.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}
