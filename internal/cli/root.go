// Package cli is the reprise command. Results go to standard output, and
// progress and errors to standard error.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command with these arguments, and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(args)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "reprise:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "reprise",
		Short:         "Run hybrid jobs on reserved device time, and replay any run exactly",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newUpCommand(),
		newDownCommand(),
		newInitCommand(),
		newRestoreCommand(),
		newNodeCommand(),
		newCircuitCommand(),
		newSimCommand(),
		newBenchCommand(),
		newReplayWorkerCommand(),
	)
	return root
}
