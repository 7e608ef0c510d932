package commands

import (
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/replay"
)

// replayWorkerCommand is what a replay of the whole grid starts its processes with.
const replayWorkerCommand = "replay-worker"

func newReplayWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    replayWorkerCommand,
		Short:  "Run cells for the replay at the other end of standard input and output",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			go node.PaceCollector(command.Context())
			return replay.ServeWorker(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
