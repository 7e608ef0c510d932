package commands

import (
	"context"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

func describeHolder(node *reprisev1.NodeStatus) string {
	switch node.Holding.State {
	case reprisev1.Holding_STATE_UNSPECIFIED:
		return ""
	case reprisev1.Holding_STATE_DRAINING:
		return "holder on " + node.Machine + ", draining"
	case reprisev1.Holding_STATE_HANDED_OVER:
		return "handed over"
	case reprisev1.Holding_STATE_QUIET, reprisev1.Holding_STATE_SILENT:
		return "holder unheard"
	default:
	}
	if node.Machine == "" {
		return "holder"
	}
	return "holder on " + node.Machine
}

func describeStandby(standby *reprisev1.Standby) string {
	if standby.Drained {
		return "standby, drained"
	}
	return "standby"
}

// stopNote says, of an agent that may be stopped, which of its processes is meant, or that it must be stopped at once.
func stopNote(ctx context.Context, cluster operator.Cluster, name string) string {
	id, _ := model.ParseNode(name)
	if id.Role() != model.Agent {
		return ""
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return ""
	} else if reshape.CannotDrain(status, id) != nil {
		return " It has no window open now, but cannot drain, so stop it at once."
	}
	standbys := reshape.HoldingOf(status, id).GetStandbys()
	if at := slices.IndexFunc(standbys, (*reprisev1.Standby).GetDrained); at >= 0 {
		return fmt.Sprintf(" Its drained process is on %s.", standbys[at].Machine)
	}
	return ""
}
