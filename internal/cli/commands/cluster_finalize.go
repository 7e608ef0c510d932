package commands

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/api/operator"
)

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "End an upgrade, and turn on the new release's rules and formats",
		Long: "Until this is run, an upgraded cluster keeps the rules and formats of the release before, and any node can go back to that.\n" +
			"Afterwards none can. It is refused while a journal node, worker or runner has the old release, or is down. Agents may lag\n" +
			"by one release. Jobs run on through the switch, and the command may be repeated.",
		Example: "  reprise cluster finalize",
		Args:    cobra.NoArgs,
	}
	// Saves removing a machine that is away for repair. Off, as a node that is down may be on its way back to the old release, and then
	// could not start: set it if each will be upgraded first. It has no gain to measure (journal/one-protocol.md).
	ignoreDown := command.Flags().Bool("ignore-down", false, "go ahead although some nodes are down; each must have this release when it starts")
	return patient(command, func(ctx context.Context, cluster operator.Cluster, _ []string) (string, error) {
		semantics, before, err := cluster.Finalize(ctx, *ignoreDown)
		if before {
			return fmt.Sprintf("Semantics %d was in force already.", semantics), err
		}
		return fmt.Sprintf("Semantics %d is in force. No node can go back to an earlier release.", semantics), err
	})
}
