package commands

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// release is set by scripts/release, through the linker.
var release string

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version, and the newest semantics that it can replay", Args: cobra.NoArgs}
	out := newPrinter(command)
	command.RunE = func(*cobra.Command, []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		return out.result(object("version", version(), "semantics", model.Semantics, "go", runtime.Version(), "platform", platform),
			fmt.Sprintf("reprise %s, semantics %d, %s, %s", version(), model.Semantics, runtime.Version(), platform))
	}
	return command
}
