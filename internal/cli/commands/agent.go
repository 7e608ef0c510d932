package commands

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/cli/devicepipe"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/provider"
)

const standbyHelp = "take over the agent's devices only once no other process has them"

func newAgentCommand() *cobra.Command {
	agent := provider.Config{Release: version()}
	command := &cobra.Command{
		Use:   "agent NAME",
		Short: "Run a provider's agent, for devices that the parent process drives",
		Long: "Run a provider's agent, for devices that the parent process drives through standard input and output.\n" +
			"The Python kit, reprise.provider, starts this by itself. It stops when standard input closes, or its parent ends.",
		Example: "  reprise agent agent-3 --cluster /etc/reprise/reprise.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			agent.Node = args[0]
			// A service manager may signal this process as well as its parent, which passes that on. The second must not cut commands short.
			// Nor must a call to a parent that has died, while its results are being saved.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGPIPE)
			return devicepipe.ServeParent(command.Context(), agent, command.InOrStdin(), command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&agent.Cluster, "cluster", config.FileName, "the cluster's configuration file")
	command.Flags().BoolVar(&agent.Standby, "standby", false, standbyHelp)
	command.Flags().DurationVar(&agent.StopsWithin, "stops-within", 0, "how long the equipment may go on after a command is cancelled, or this agent dies (default: the next agent waits for the window's end)")
	return command
}
