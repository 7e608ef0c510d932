package commands

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/overview"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// Without --all, the report has at most so many lines of each kind.
const mostLanes, mostNodes, mostZones, mostProblems = 8, 24, 8, 20

func showCluster(ctx context.Context, r remote, _ []string) error {
	status, err := operator.Cluster{API: r.api}.Status(ctx)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		status, err = r.api.Cluster(ctx, &reprisev1.GetClusterRequest{})
	}
	if err != nil {
		return err
	}
	operator.WarnOfUpgrade(status)
	all, _ := r.command.Flags().GetBool("all")
	return r.result(format.Message(status), clusterReport(status, all))
}

func clusterReport(status *reprisev1.GetClusterResponse, all bool) string {
	sections := []string{
		fmt.Sprintf("Epoch %d, verified through %d. Topology %d, semantics %d.\n", status.Epoch, status.VerifiedEpoch, status.TopologyVersion, status.Semantics),
		laneSection(status.Lanes, all),
	}
	var offers []string
	for _, node := range status.Nodes {
		if node.Offers != "" && node.Up {
			offers = append(offers, node.Node+" offers "+node.Offers)
		}
	}
	if len(status.Nodes) > mostNodes && !all {
		sections = append(sections, zoneSection(status))
	} else if len(status.Nodes) > 0 {
		sections = append(sections, nodeTable(status).String(), paragraph("%s.", offers))
	}
	if status.Tolerance != nil {
		sections = append(sections, paragraph("%s", strings.Split(status.Tolerance.Summary, "\n")))
	}
	if status.Shortage != "" {
		sections = append(sections, paragraph("Submissions wait: %s.", []string{status.Shortage}))
	}
	warnings := status.Warnings
	if !all {
		warnings = overview.Fold(warnings)
	}
	sections = append(sections, paragraph("Warning: %s.", warnings), problemSection(status, all))
	return strings.TrimSuffix(strings.Join(slices.DeleteFunc(sections, func(s string) bool { return s == "" }), "\n"), "\n")
}

// paragraph gives each text a line of that form.
func paragraph(form string, texts []string) string {
	var out strings.Builder
	for _, text := range texts {
		fmt.Fprintf(&out, form+"\n", format.Text(text))
	}
	return out.String()
}

func problemSection(status *reprisev1.GetClusterResponse, all bool) string {
	if len(status.Problems) == 0 {
		return "No problems."
	} else if all {
		return "Problems:\n" + paragraph("  %s", status.Problems)
	}
	// Every cause is worth more than any effect.
	var lines []string
	spare, hidden := max(0, mostProblems-len(status.Causes)), max(0, len(status.Causes)-mostProblems)
	for _, group := range status.Causes[:len(status.Causes)-hidden] {
		shown := min(spare, len(group.Effects))
		lines, spare, hidden = append(lines, group.Cause), spare-shown, hidden+len(group.Effects)-shown
		for _, effect := range group.Effects[:shown] {
			lines = append(lines, "  "+effect)
		}
	}
	if hidden > 0 {
		lines = append(lines, fmt.Sprintf("and %d more, which --all lists", hidden))
	}
	return "Problems:\n" + paragraph("  %s", lines)
}

func laneMillicores(lane *reprisev1.LaneStatus) (millicores int) {
	for _, shard := range lane.Shards {
		millicores += int(shard.Millicores)
	}
	return millicores
}

// laneSection shows, of many lanes, the control lane, those without a leader, and the busiest.
func laneSection(lanes []*reprisev1.LaneStatus, all bool) string {
	if len(lanes) <= mostLanes || all {
		return laneTable(lanes).String()
	}
	shown := slices.Clone(lanes)
	slices.SortStableFunc(shown[1:], func(a, b *reprisev1.LaneStatus) int {
		return cmp.Or(min(1, len(a.Leader))-min(1, len(b.Leader)), laneMillicores(b)-laneMillicores(a))
	})
	shown = shown[:mostLanes]
	slices.SortFunc(shown, func(a, b *reprisev1.LaneStatus) int { return cmp.Compare(a.Lane, b.Lane) })
	return fmt.Sprintf("%s--all lists all %d lanes.\n", laneTable(shown), len(lanes))
}

// zoneSection counts the nodes of each zone. Of many zones, those with the most trouble get a line each.
func zoneSection(status *reprisev1.GetClusterResponse) string {
	census, unready := overview.Census(status), map[string]int{}
	for place, nodes := range census {
		unready[place.Zone] += nodes.All - nodes.Ready
	}
	rows := newTable("ZONE", "JOURNAL NODES", "WORKERS", "RUNNERS", "AGENTS")
	add := func(label string, zones ...string) {
		row := []any{label}
		for _, role := range []model.Role{model.Journal, model.Worker, model.Runner, model.Agent} {
			ready, all := 0, 0
			for _, zone := range zones {
				nodes := census[overview.Place{Zone: zone, Role: role}]
				ready, all = ready+nodes.Ready, all+nodes.All
			}
			if row = append(row, ""); all > 0 {
				row[len(row)-1] = fmt.Sprintf("%d of %d ready", ready, all)
			}
		}
		rows.add(row...)
	}
	zones, others := slices.Sorted(maps.Keys(unready)), []string(nil)
	if len(zones) > mostZones {
		slices.SortStableFunc(zones, func(a, b string) int { return unready[b] - unready[a] })
		zones, others = zones[:mostZones-1], zones[mostZones-1:]
	}
	for _, zone := range zones {
		add(zone, zone)
	}
	if len(others) > 0 {
		add(fmt.Sprintf("%d others", len(others)), others...)
	}
	return rows.String() + nodeTotals(status.Nodes)
}

func nodeTotals(nodes []*reprisev1.NodeStatus) string {
	releases, working, drained := map[string]bool{}, 0, 0
	for _, node := range nodes {
		if working += min(1, int(node.Copies)); node.Drained {
			drained++
		}
		if node.Up {
			releases[node.Release] = true
		}
	}
	return fmt.Sprintf("--all lists all %d nodes. Workers with copies: %d. Drained: %d. Releases: %s.\n",
		len(nodes), working, drained, cell(slices.Sorted(maps.Keys(releases))))
}

func laneTable(lanes []*reprisev1.LaneStatus) *table {
	rows := newTable("LANE", "LEADER", "EPOCH", "VERIFIED", "CHECKPOINT", "ARCHIVED", "CORES", "REPLICAS (ENTRIES BEHIND)")
	for _, lane := range lanes {
		replicas := lane.WantedReplicas
		if lane.Leader != "" {
			replicas = nil
		}
		for _, replica := range lane.Replicas {
			replicas = append(replicas, describeReplica(lane, replica))
		}
		rows.add(lane.Lane, lane.Leader, nonZero(lane.Epoch), nonZero(lane.VerifiedEpoch), nonZero(lane.CheckpointEpoch),
			nonZero(lane.ArchivedEpoch), fmt.Sprintf("%.2f", float64(laneMillicores(lane))/1000), replicas)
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
	rows := newTable("NODE", "STATE", "ZONE", "RELEASE", "SEMANTICS", "RUNS", "DISK FREE", "STARTED")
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
		} else if node.Holding != nil {
			runs = describeHolder(node)
		}
		if node.DiskFreeBytes > 0 {
			free = fmt.Sprintf("%.1f GiB", float64(node.DiskFreeBytes)/(1<<30))
		}
		rows.add(node.Node, state, node.Zone, node.Release, nonZero(node.Semantics), runs, free, node.StartedAt)
		for _, standby := range node.Holding.GetStandbys() {
			rows.add(node.Node, describeStandby(standby), "", standby.Release, "", "standby on "+standby.Machine, "", "")
		}
	}
	return rows
}
