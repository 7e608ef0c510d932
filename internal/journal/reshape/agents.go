package reshape

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// DefaultLease leaves time to patch and reboot a machine. A drained agent's windows wait as long for its successor.
const DefaultLease = 30 * time.Minute

// AgentDrain is a request to drain, stop or resume an agent.
type AgentDrain struct {
	node model.NodeID
	// incarnation is as in a DrainNode.
	incarnation uint64
	// lasts is 0 to call a drain off.
	lasts *durationpb.Duration
	// insists says that an agent which cannot drain is an error. It may be stopped all the same.
	insists bool
}

// AgentDrainOf returns nil for any other request.
func AgentDrainOf(request *reprisev1.ChangeTopologyRequest) *AgentDrain {
	node, drain := request.GetResume(), &AgentDrain{lasts: durationpb.New(0)}
	if d := request.GetDrain(); d != nil {
		node, drain = d.Node, &AgentDrain{incarnation: d.Incarnation, lasts: durationpb.New(DefaultLease), insists: true}
	} else if lease := request.GetLeaseStop(); lease != nil && lease.Zone == "" {
		node, drain.lasts = lease.Node, lease.Lasts
	}
	if drain.node, _ = model.ParseNode(node); drain.node.Role() != model.Agent {
		return nil
	}
	return drain
}

// NeedsAGap returns the agent, if it is to be stopped but cannot be drained. Step then awaits nothing, and the caller must await the end of its open windows.
func (d *AgentDrain) NeedsAGap(status *reprisev1.GetClusterResponse) (agent model.NodeID, needs bool) {
	return d.node, d.lasts.AsDuration() != 0 && !d.canDrain(status)
}

func (d *AgentDrain) canDrain(status *reprisev1.GetClusterResponse) bool {
	return CannotDrain(status, d.node) == nil && findNode(status, d.node.String()) != nil
}

// RestsOnAStandby reports whether Step would grant a stop because a drained process is listed. That may have just been stopped.
func (d *AgentDrain) RestsOnAStandby(status *reprisev1.GetClusterResponse) bool {
	return d.incarnation == 0 && slices.ContainsFunc(HoldingOf(status, d.node).GetStandbys(), (*reprisev1.Standby).GetDrained)
}

// Step returns what to ask of the grid, if anything, and what is still awaited.
func (d *AgentDrain) Step(current *journalpb.Topology, status *reprisev1.GetClusterResponse) (ask *journalpb.AgentDrain, pending string, err error) {
	lasts, err := endOf(d.lasts, 0)
	if err != nil || d.insists && slices.Contains(current.Removed, uint32(d.node)) {
		return nil, "", err
	} else if _, err := (&plan{next: current, status: status}).member(d.node.String()); err != nil {
		return nil, "", err
	}
	node := findNode(status, d.node.String())
	if why := CannotDrain(status, d.node); why != nil && d.insists {
		return nil, "", why
	} else if node == nil && d.insists {
		return nil, "", fmt.Errorf("%s has sent no status, so it cannot be drained; stop it between its windows", d.node)
	}
	if !d.canDrain(status) {
		return nil, "", nil
	}
	holding := node.Holding
	if holding == nil {
		return nil, "the grid has yet to say which process has the devices of " + node.Node, nil
	}
	ask = &journalpb.AgentDrain{Incarnation: holding.Incarnation, Lasts: lasts}
	switch state := holding.State; {
	case state == reprisev1.Holding_STATE_UNSPECIFIED, state == reprisev1.Holding_STATE_SILENT, d.incarnation != 0 && d.incarnation != holding.Incarnation:
		return nil, "", nil
	case lasts == 0, state == reprisev1.Holding_STATE_HANDED_OVER:
		return ask, "", nil
	case d.RestsOnAStandby(status):
		return nil, "", nil
	case d.incarnation == 0 && holding.Fresh:
		return nil, node.Node + " has only just taken over", nil
	case state == reprisev1.Holding_STATE_HOLDING:
		return ask, node.Node + " has yet to finish its commands, and hand over", nil
	case state == reprisev1.Holding_STATE_DRAINING:
		return nil, node.Node + " has yet to finish its commands, and hand over", nil
	}
	return nil, node.Node + " is not heard, and may still be running commands", nil
}

// CannotDrain says why an agent's stop must revoke its open windows, or returns nil.
func CannotDrain(status *reprisev1.GetClusterResponse, agent model.NodeID) error {
	if !rules.Named(status.Semantics).HandsOverWindows() {
		return fmt.Errorf("%s can drain only once the upgrade is complete; run `reprise cluster finalize` first, or stop it between its windows", agent)
	}
	if node := findNode(status, agent.String()); node.GetUp() && !rules.Named(node.Semantics).HandsOverWindows() {
		return fmt.Errorf("%s runs the release %s, which cannot drain; stop it between its windows, and start it with this one", agent, node.Release)
	}
	return nil
}

// holdingProblems is NodeProblems for an agent that its standbys or its drain explain, and otherwise reports false.
func holdingProblems(node *reprisev1.NodeStatus) (problems []string, known bool) {
	switch holding := node.Holding; {
	case holding.GetState() == reprisev1.Holding_STATE_HANDED_OVER:
		return []string{node.Node + " has handed over, and its devices run nothing; start it again or start a standby, or undo a drain with `reprise cluster resume " + node.Node + "`"}, true
	case holding.GetState() == reprisev1.Holding_STATE_QUIET && len(holding.Standbys) > 0:
		return []string{node.Node + " is down or cut off; its standby takes over once it must have let go of its devices"}, true
	}
	return nil, false
}

// HoldingOf returns an agent's, or nil if the status does not say.
func HoldingOf(status *reprisev1.GetClusterResponse, agent model.NodeID) *reprisev1.Holding {
	return findNode(status, agent.String()).GetHolding()
}
