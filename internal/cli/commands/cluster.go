package commands

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/cli/format"
	"github.com/reprise-grid/reprise/internal/cli/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/node/founding"
)

func newClusterCommand() *cobra.Command {
	command := connected(&cobra.Command{
		Use:   "cluster",
		Short: "Show leaders, lag, nodes and anything unhealthy; or change the cluster",
		Long: "Show each lane's leader, replicas and progress, each node and its release, and anything unhealthy.\n" +
			"Only operators see the nodes. The subcommands change the cluster while it runs.",
		Example: "  reprise cluster\n  reprise cluster --json\n  reprise cluster wait --timeout 30s",
		Args:    cobra.NoArgs,
	}, showCluster)
	command.AddCommand(newWaitCommand(), newMayStopCommand(), newTargetsCommand(), newRestartCommand(), newAcceptClocksCommand())
	command.AddCommand(newLaneCommands()...)
	command.AddCommand(newZoneCommands()...)
	command.AddCommand(newMemberCommands()...)
	command.AddCommand(newCredentialCommands()...)
	return command
}

func showCluster(ctx context.Context, r remote, _ []string) error {
	status, err := operator.Cluster{API: r.api}.Status(ctx)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		status, err = r.api.Cluster(ctx, &reprisev1.GetClusterRequest{})
	}
	if err != nil {
		return err
	}
	sections := []string{
		fmt.Sprintf("Epoch %d, verified through %d. Topology %d, semantics %d.\n", status.Epoch, status.VerifiedEpoch, status.TopologyVersion, status.Semantics),
		laneTable(status.Lanes).String(),
	}
	if len(status.Nodes) > 0 {
		sections = append(sections, nodeTable(status).String())
	}
	if status.Shortage != "" {
		sections = append(sections, "Submissions wait: "+format.Text(status.Shortage)+".\n")
	}
	for _, node := range status.Nodes {
		if node.Offers != "" && node.Up {
			sections = append(sections, node.Node+" offers "+format.Text(node.Offers)+".\n")
		}
		if warning := reshape.DiskWarning(node); warning != "" {
			sections = append(sections, "Warning: "+format.Text(warning)+".\n")
		}
	}
	for _, lane := range status.Lanes {
		for _, warning := range reshape.SlowWorkers(lane) {
			sections = append(sections, "Warning: "+format.Text(warning)+".\n")
		}
	}
	verdict := "No problems."
	if len(status.Problems) > 0 {
		verdict = "Problems:"
	}
	for _, problem := range status.Problems {
		verdict += "\n  " + format.Text(problem)
	}
	return r.result(format.Message(status), strings.Join(append(sections, verdict), "\n"))
}

func laneTable(lanes []*reprisev1.LaneStatus) *table {
	rows := newTable("LANE", "LEADER", "EPOCH", "VERIFIED", "CHECKPOINT", "ARCHIVED", "CORES", "REPLICAS (ENTRIES BEHIND)")
	for _, lane := range lanes {
		replicas, millicores := lane.WantedReplicas, uint32(0)
		if lane.Leader != "" {
			replicas = nil
		}
		for _, replica := range lane.Replicas {
			replicas = append(replicas, describeReplica(lane, replica))
		}
		for _, shard := range lane.Shards {
			millicores += shard.Millicores
		}
		rows.add(lane.Lane, lane.Leader, nonZero(lane.Epoch), nonZero(lane.VerifiedEpoch), nonZero(lane.CheckpointEpoch),
			nonZero(lane.ArchivedEpoch), fmt.Sprintf("%.2f", float64(millicores)/1000), replicas)
	}
	return rows
}

func describeReplica(lane *reprisev1.LaneStatus, replica *reprisev1.ReplicaStatus) string {
	state := ""
	switch {
	case !slices.Contains(lane.WantedReplicas, replica.Node):
		state = " leaving"
	case replica.Learner:
		state = " joining"
	case !replica.Healthy:
		state = " unhealthy"
	}
	return fmt.Sprintf("%s (%d)%s", replica.Node, replica.Lag, state)
}

func nodeTable(status *reprisev1.GetClusterResponse) *table {
	rows := newTable("NODE", "STATE", "RELEASE", "SEMANTICS", "RUNS", "DISK FREE", "STARTED")
	for _, node := range status.Nodes {
		state, runs, free := "down", "", ""
		if node.Ready {
			state = "ready"
		} else if node.Up {
			state = "not ready"
		} else if slices.Contains(status.Unreached, node.Node) {
			state = "unreached"
		}
		if node.Drained {
			state += ", drained"
		}
		if len(node.Replicas) > 0 {
			runs = fmt.Sprintf("%d lanes", len(node.Replicas))
		} else if node.Offers != "" {
			runs = fmt.Sprintf("%d scripts", node.Scripts)
		} else if node.Copies > 0 {
			runs = fmt.Sprintf("%d copies", node.Copies)
		}
		if node.DiskFreeBytes > 0 {
			free = fmt.Sprintf("%.1f GiB", float64(node.DiskFreeBytes)/(1<<30))
		}
		rows.add(node.Node, state, node.Release, nonZero(node.Semantics), runs, free, node.StartedAt)
	}
	return rows
}

// clusterFunc is the body of a command that waits for the cluster. It returns what to tell the user.
type clusterFunc func(ctx context.Context, cluster operator.Cluster, args []string) (done string, err error)

// patient gives a command --timeout, and makes it say what it is waiting for.
func patient(command *cobra.Command, run clusterFunc) *cobra.Command {
	timeout := command.Flags().Duration("timeout", 0, "give up after this long; a change that was begun carries on (default: never)")
	return connected(command, func(ctx context.Context, r remote, args []string) error {
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		const quiet = 2 * time.Second
		said, saidAt := "", time.Now()
		done, err := run(ctx, operator.Cluster{API: r.api, Waiting: func(reason string) {
			if reason != said && time.Since(saidAt) > quiet {
				said, saidAt = reason, time.Now()
				for line := range strings.SplitSeq(reason, "\n") {
					r.note("waiting: %s", format.Text(line))
				}
			}
		}}, args)
		if err != nil {
			return err
		}
		return r.result(object("done", done), done)
	})
}

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until the cluster has no problems",
		Long: "Wait until the cluster has no problems. The first time, with the client.json from `reprise init`, this founds\n" +
			"the cluster, as soon as all its journal nodes are up. It may be interrupted and repeated.",
		Args: cobra.NoArgs,
	}
	return patient(command, func(ctx context.Context, cluster operator.Cluster, _ []string) (string, error) {
		path := clientConfigPath(command.Flag("config").Value.String())
		if err := cluster.Until(ctx, func() (string, error) { return founding.Step(ctx, cluster.API, path) }); err != nil {
			return "", err
		}
		return "The cluster is healthy.", cluster.AwaitHealthy(ctx)
	})
}

func newTargetsCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "targets",
		Short:   "List the journal nodes and workers as a Prometheus file_sd file",
		Example: "  reprise cluster targets > /etc/prometheus/reprise.json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error {
		status, err := operator.Cluster{API: r.api}.Status(ctx)
		if err != nil {
			return err
		}
		groups := []format.Object{}
		for _, node := range status.Nodes {
			// An agent is outside the cluster, and must not choose what Prometheus connects to.
			if id, _ := model.ParseNode(node.Node); node.MetricsAddress != "" && id.Role() != model.Agent {
				groups = append(groups, object("targets", []string{node.MetricsAddress}, "labels", object("instance", node.Node, "role", id.Role().String())))
			}
		}
		return writeJSON(r.command.OutOrStdout(), groups)
	})
}
