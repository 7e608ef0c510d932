package commands

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func newMayStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "may-stop NODE",
		Short: "Wait until a node can be stopped and started again without a stall",
		Long: "Wait until every other journal node is current and holds its checkpoints, no lane is moving, each of\n" +
			"a worker's lanes has two others, and two copies of every shard have verified a new epoch.\n" +
			"Restart one node at a time, and run this before each.",
		Example: "  reprise cluster may-stop journal-2 && ssh j2 sudo systemctl restart reprise@journal-2",
		Args:    cobra.ExactArgs(1),
	}
	// Lets a small cluster restart a node. Off, as inputs or hashes stop while the node is away: set it when such a cluster can bear the
	// pause. Gain not measured (journal/bugs/may-stop-counted-nobody.md).
	allowStall := command.Flags().Bool("allow-stall", false, "accept a stall while the node is away, in a cluster with under three replicas or workers")
	return patient(command, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		id, err := model.ParseNode(args[0])
		if err != nil {
			return "", err
		}
		return id.String() + " may be stopped.", cluster.AwaitMayStop(ctx, id, *allowStall)
	})
}

func newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart [NODE]...",
		Short: "Restart this machine's nodes one at a time",
		Long: "Restart nodes of a cluster from `reprise up`, each once the cluster can spare it, as after a change of settings.\n" +
			"Without names, that is every journal node and worker. Restarting an agent revokes its windows that are\n" +
			"open or start within a second.",
		Example: "  reprise cluster restart worker-2",
	}
	return withFolder(command, func(ctx context.Context, f folder, args []string) (string, error) {
		nodes := slices.DeleteFunc(f.Nodes(), func(id model.NodeID) bool {
			return len(args) == 0 && id.Role() == model.Agent || len(args) > 0 && !slices.Contains(args, id.String())
		})
		if !f.Running() || len(nodes) < len(args) {
			return "", fmt.Errorf("name only nodes that run from %s; for other machines, see `reprise cluster may-stop --help`", f.Path())
		}
		for _, id := range nodes {
			f.note("Restarting %s.", id)
			if err := f.Restart(ctx, f.live, id); err != nil {
				return "", err
			}
		}
		return fmt.Sprintf("%d nodes run release %s.", len(nodes), version()), nil
	})
}

func parseCount(what, text string) (uint32, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the %s must be a whole number, not %q", what, text)
	}
	return uint32(number), nil
}
