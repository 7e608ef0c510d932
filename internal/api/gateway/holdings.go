package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// addHoldings asks the grid beside the control lane's leader who has each agent's devices, and how those are. Without an answer, it adds nothing.
func (g *Gateway) addHoldings(ctx context.Context, status *reprisev1.GetClusterResponse, topology *journalpb.Topology) {
	leader, err := model.ParseNode(status.Lanes[model.ControlLane].Leader)
	if err != nil || !rules.InForce(topology).HandsOverWindows() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait/2)
	defer cancel()
	answer, _ := g.node.Call(ctx, actor.Addr{Node: leader, Port: actor.PortGrid}, &meshpb.GetHoldings{})
	holdings, answered := answer.(*meshpb.Holdings)
	status.DeviceProblems, status.Warnings = holdings.GetProblems(), append(status.Warnings, holdings.GetWarnings()...)
	status.Problems = append(status.Problems, status.DeviceProblems...)
	for _, node := range status.Nodes {
		if id, _ := model.ParseNode(node.Node); answered && id.Role() == model.Agent {
			if node.Holding = holdings.ByAgent[uint32(id)]; node.Holding == nil {
				node.Holding = new(reprisev1.Holding)
			}
		}
	}
}

// stepAgent is stepTopology for a request that names an agent. A drain is of one process, and not of a name, so it changes no topology.
func (g *Gateway) stepAgent(ctx context.Context, current *journalpb.Topology, drain *reshape.AgentDrain, status *reprisev1.GetClusterResponse, from *uint64) (*connect.Response[reprisev1.ChangeTopologyResponse], error) {
	if drain.RestsOnAStandby(status) {
		history.Sleep(ctx, model.StandbyLease)
		if status, current = g.survey(ctx, true); current == nil {
			return nil, fmt.Errorf("%w of the control lane; see `reprise cluster`", producer.ErrNoMajority)
		}
	}
	ask, pending, err := drain.Step(current, status)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	agent, needsAGap := drain.NeedsAGap(status)
	version := reshape.HoldingOf(status, agent).GetVersion()
	// The topology's own version says nothing of an agent, so a request with that names none.
	isVersioned := version != 0 && from != nil && *from != current.Version
	response := &reprisev1.ChangeTopologyResponse{TopologyVersion: current.Version, Pending: pending}
	control := &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: ask}}
	switch {
	case needsAGap:
		response.Pending, err = g.openWindowOf(ctx, agent)
	case ask == nil:
	case !isVersioned:
		if err = g.pauses.refuseHeldUp(ctx); err == nil {
			err = g.control(ctx, control)
		}
	case *from != version:
		response.Pending, response.Stale = "the request names another version of the agent's drain", true
	default:
		ask.Replaces = version
		if err = g.control(ctx, control); err != nil {
			return nil, err
		}
		// Another change may have been saved in this one's place. The next request finds out.
		if version = g.nextVersion(ctx, current, status, agent); version != grid.VersionAfter(ask.Replaces, ask) {
			response.Pending = cmp.Or(pending, "the change is being saved")
		}
	}
	if response.Pending != "" && from != nil && *from != current.Version && rules.InForce(current).NumbersDrains() {
		response.TopologyVersion = version
	}
	return respond(response, err)
}

// nextVersion waits a while for that of an agent's Holding to change, and returns it.
func (g *Gateway) nextVersion(ctx context.Context, topology *journalpb.Topology, status *reprisev1.GetClusterResponse, agent model.NodeID) uint64 {
	const lookEvery = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	version := func() uint64 { return reshape.HoldingOf(status, agent).GetVersion() }
	for before := version(); version() == before && ctx.Err() == nil; g.addHoldings(ctx, status, topology) {
		history.Sleep(ctx, lookEvery)
	}
	return version()
}

// openWindowOf describes one that a restart of an agent would revoke, or returns "".
func (g *Gateway) openWindowOf(ctx context.Context, agent model.NodeID) (string, error) {
	const restartTakes = 3 * time.Second
	agents, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Agents{Agents: true}})
	provider := agents.GetAgents()[uint32(agent)]
	if provider == "" {
		return "", err
	}
	_, now := g.uplink.Jobs.Seal()
	soon := &reprisev1.ListReservationsRequest{Device: provider, Limit: math.MaxUint32, Until: timestamppb.New(time.Unix(0, int64(now)).Add(restartTakes))}
	if now == 0 {
		return "the grid has yet to say which windows are open", nil
	}
	windows, err := g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: soon}})
	for _, w := range windows.GetReservations() {
		if w.State == "granted" {
			return fmt.Sprintf("%s cannot drain, and %s has a window until %s; keep new ones off with `reprise maintenance`", agent, w.Device, w.End.AsTime().Format(time.RFC3339)), nil
		}
	}
	return "", err
}
