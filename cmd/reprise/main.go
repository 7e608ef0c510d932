// Reprise runs hybrid jobs on reserved device time, and replays any run exactly.
package main

import (
	"os"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/cli/commands"
	"github.com/reprise-grid/reprise/internal/platform/sysmon"
)

func init() {
	namesJournal := func(arg string) bool { return strings.HasPrefix(arg, "journal-") }
	if len(os.Args) > 1 && os.Args[1] == "node" && slices.ContainsFunc(os.Args, namesJournal) {
		sysmon.Calm()
	}
}

func main() { os.Exit(commands.Main(os.Args[1:])) }
