package commands

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
)

var balanceRequest = &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Balance{Balance: &reprisev1.BalanceReplicas{}}}

func lanesRequest(total uint32) *reprisev1.ChangeTopologyRequest {
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Lanes{Lanes: total}}
}

func newLaneCommands() []*cobra.Command {
	addLane := patient(&cobra.Command{
		Use:   "add-lane [COUNT]",
		Short: "Add data lanes, on the idlest journal nodes",
		Long:  "Add one data lane, or COUNT. New jobs go there until the lanes are about even; running jobs stay where they are. A lane cannot be removed.",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		count, err := parseCount("number of lanes", append(args, "1")[0])
		if err != nil {
			return "", err
		}
		status, err := cluster.Status(ctx)
		if err != nil {
			return "", err
		}
		total := uint32(len(status.Lanes)-1) + count
		return fmt.Sprintf("The cluster has %d data lanes.", total), cluster.Change(ctx, lanesRequest(total))
	})
	replicas := patient(&cobra.Command{
		Use:     "replicas LANE NODE...",
		Short:   "Choose the journal nodes that replicate a lane",
		Long:    "Choose the journal nodes that replicate a lane. A node that is newly put first is handed the lead, unless it is slow\nor outside the preferred zone. The lead may move on to a node with more room.",
		Example: "  reprise cluster replicas 0 journal-1 journal-2 journal-3 journal-4 journal-5",
		Args:    cobra.MinimumNArgs(2),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		lane, err := parseCount("lane", args[0])
		if err != nil {
			return "", err
		}
		set := &reprisev1.SetReplicas{Lane: lane, Nodes: args[1:]}
		request := &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: set}}
		return fmt.Sprintf("Lane %d is on %s.", lane, strings.Join(set.Nodes, ", ")), cluster.Change(ctx, request)
	})
	balance := patient(&cobra.Command{Use: "balance", Short: "Even out replicas and leaders over the journal nodes", Args: cobra.NoArgs},
		func(ctx context.Context, cluster operator.Cluster, _ []string) (string, error) {
			return "The lanes are balanced.", cluster.Change(ctx, balanceRequest)
		})
	return []*cobra.Command{addLane, replicas, balance}
}
