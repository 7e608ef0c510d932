package audit_test

import (
	"os"
	"testing"

	"github.com/reprise-grid/reprise/internal/cli/commands"
	"github.com/reprise-grid/reprise/internal/lab/hog"
)

// TestMain lets the test binary stand in for reprise in the processes that an audit starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == hog.Command) {
		os.Exit(commands.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}
