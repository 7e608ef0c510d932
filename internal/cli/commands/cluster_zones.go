package commands

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/node/config"
)

// zoneName is a flag's value that is checked before its command does anything.
type zoneName string

func (z *zoneName) String() string { return string(*z) }

func (*zoneName) Type() string { return "name" }

func (z *zoneName) Set(text string) error {
	*z = zoneName(text)
	return zones.CheckName(text)
}

// withZone gives --zone to a command that adds nodes.
func withZone(command *cobra.Command) *cobra.Command {
	command.Flags().Var(new(zoneName), "zone", "the zone of the new machine, such as its rack")
	return command
}

func zoneRequest(zone string, nodes ...string) *reprisev1.ChangeTopologyRequest {
	return &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Zone{Zone: &reprisev1.SetZone{Zone: zone, Nodes: nodes}}}
}

// zoneFor returns a new node's zone. Only that of one on this machine is made up: its predecessor's, or the one with the fewest of its kind.
func (f folder) zoneFor(ctx context.Context, id, replaced model.NodeID, here bool) (string, error) {
	if asked := f.command.Flag("zone").Value.String(); asked != "" || !here && id.Role() != model.Journal {
		return asked, nil
	}
	status, err := f.live.Status(ctx)
	peers := map[string]int{}
	for _, node := range status.GetNodes() {
		switch other := config.ID(node.Node); {
		case node.Zone == "":
		case other == id || other == replaced && here:
			return node.Zone, nil
		case other.Role() == id.Role():
			peers[node.Zone]++
		default:
			peers[node.Zone] += 0
		}
	}
	if len(peers) == 0 {
		return "", err
	} else if !here {
		return "", errors.New("the cluster has zones; name that of the new machine with --zone")
	}
	return slices.MinFunc(slices.Sorted(maps.Keys(peers)), func(a, b string) int { return peers[a] - peers[b] }), nil
}

func newZoneCommands() []*cobra.Command {
	zone := patient(&cobra.Command{
		Use:   "zone ZONE NODE...",
		Short: "Say which nodes may fail together, as those of a rack do",
		Long: "Put nodes in a zone, or with \"\", in none. Copies of jobs spread over the zones by themselves.\n" +
			"Once every journal node has its zone, `reprise cluster balance` spreads the replicas.",
		Example: "  reprise cluster zone rack-1 journal-1 journal-4 worker-{1..20}",
		Args:    cobra.MinimumNArgs(2),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		status, err := cluster.StatusWithNames(ctx)
		if err != nil {
			return "", err
		}
		for _, name := range args[1:] {
			if id, err := model.ParseNode(name); err != nil || operator.NextName(status, id) == id {
				return "", fmt.Errorf("%q is not a node of this cluster; `reprise cluster` lists them", name)
			}
		}
		if err := cluster.Change(ctx, zoneRequest(args[0], args[1:]...)); err != nil {
			return "", err
		}
		status, err = cluster.Status(ctx)
		for _, node := range status.GetNodes() {
			if node.Up && node.Zone != args[0] && slices.Contains(args[1:], node.Node) {
				return "", fmt.Errorf("%s was started with --zone %s, which holds until it is started without", node.Node, node.Zone)
			}
		}
		return fmt.Sprintf("Set the zone of %d nodes.", len(args)-1), err
	})
	prefer := patient(&cobra.Command{
		Use:     "prefer-zone ZONE",
		Short:   "Lead the lanes from one zone while it is up",
		Long:    "Lead each lane that has a replica in ZONE from there, as when the devices and the clients are near it. \"\" prefers no zone.",
		Example: "  reprise cluster prefer-zone campus",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, cluster operator.Cluster, args []string) (string, error) {
		done := fmt.Sprintf("Each lane that has a replica in %s is led from there.", args[0])
		if args[0] == "" {
			done = "No zone is preferred. `reprise cluster balance` evens out the leaders."
		}
		return done, cluster.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_LeaderZone{LeaderZone: args[0]}})
	})
	return []*cobra.Command{zone, prefer}
}
