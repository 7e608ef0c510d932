package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func newMayStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "may-stop (NODE | --zone ZONE)",
		Short: "Wait for a lease to stop a node or a zone without a stall",
		Long: "Wait until each of its lanes would keep a majority that is current and holds its checkpoints, none of them is moving,\n" +
			"and each of its shards would keep two copies that have finished a new epoch. The node or zone then has a lease, which\n" +
			"ends once it has restarted and caught up. Meanwhile it is not replaced, and no node that stands in for it gets a lease.\n" +
			"An agent is drained, unless one of its processes is already. One that cannot drain must have no window open.",
		Example: "  reprise cluster may-stop journal-2 && ssh j2 sudo systemctl restart reprise@journal-2\n  reprise cluster may-stop --zone rack-2 --for 4h",
		Args:    cobra.MaximumNArgs(1),
	}
	lease := new(reprisev1.LeaseStop)
	command.Flags().StringVar(&lease.Zone, "zone", "", "stop this zone's journal nodes and workers together")
	lasts := command.Flags().Duration("for", operator.DefaultLease, "end the lease after this long, even if the nodes are not back")
	release := command.Flags().Bool("release", false, "give the lease back, as the stop will not happen")
	// Lets a small cluster restart a node. Off, as inputs or hashes stop while the node is away: set it when such a cluster can bear the
	// pause. Gain not measured (journal/bugs/may-stop-counted-nobody.md).
	command.Flags().BoolVar(&lease.AllowStall, "allow-stall", false, "accept a stall while the nodes are away, in a cluster that is too small to do without them")
	command.MarkFlagsMutuallyExclusive("for", "release")
	return patient(command, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		if *lasts <= 0 {
			return "", errors.New("--for must be more than 0s")
		}
		lease.Node, lease.Lasts = strings.Join(args, ""), durationpb.New(*lasts)
		done := " may be stopped."
		if *release {
			done, lease.Lasts = " has no lease to stop.", durationpb.New(0)
		}
		err := cluster.LeaseStop(ctx, lease)
		if err == nil && !*release {
			done += stopNote(ctx, cluster, lease.Node)
		}
		return cmp.Or(lease.Node, "Zone "+lease.Zone) + done, err
	})
}

func newPauseRepairCommand() *cobra.Command {
	return patient(&cobra.Command{
		Use:     "pause-repair DURATION",
		Short:   "For a time, replace no silent journal node",
		Long:    "For this long, up to a week, leave the replicas of silent journal nodes where they are. 0s ends a pause.",
		Example: "  reprise cluster pause-repair 2h",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		lasts, err := time.ParseDuration(args[0])
		if err != nil {
			return "", fmt.Errorf("%q is not a duration like 2h or 30m", args[0])
		}
		done := fmt.Sprintf("Repair is paused for %v.", lasts)
		if lasts == 0 {
			done = "Repair goes on."
		}
		return done, cluster.PauseRepair(ctx, lasts)
	})
}

func newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart [NODE]...",
		Short: "Restart this machine's nodes one at a time",
		Long: "Restart nodes of a cluster from `reprise up`, each once the cluster can spare it, with this executable, as in an upgrade.\n" +
			"Without names, that is every node but the agents. An agent is drained first, and keeps its windows.",
		Example: "  reprise cluster restart worker-2",
	}
	return withFolder(command, func(ctx context.Context, f folder, args []string) (string, error) {
		nodes := slices.DeleteFunc(f.Nodes(), func(id model.NodeID) bool {
			return len(args) == 0 && id.Role() == model.Agent || len(args) > 0 && !slices.Contains(args, id.String())
		})
		if !f.Running() || len(nodes) < len(args) {
			return "", fmt.Errorf("name only nodes that run from %s; for other machines, see `reprise cluster may-stop --help`", f.Path())
		}
		status, err := f.live.Status(ctx)
		if err != nil {
			return "", err
		}
		// An interrupted run may have left a lease, for which the others would wait.
		var leased, others []model.NodeID
		for _, id := range nodes {
			if slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool { return node.Leased && node.Node == id.String() }) {
				leased = append(leased, id)
			} else {
				others = append(others, id)
			}
		}
		for _, id := range append(leased, others...) {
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
