package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// DeclareLost tells every journal node that some are gone for good, and says what is still awaited. It needs no leader.
func (g *Gateway) DeclareLost(ctx context.Context, req *connect.Request[reprisev1.DeclareLostRequest]) (*connect.Response[reprisev1.DeclareLostResponse], error) {
	if err := operatorOnly(ctx, "declare a node lost"); err != nil {
		return nil, err
	}
	status, _ := g.survey(ctx, true)
	topology := g.uplink.Topology()
	lost, pending, err := reshape.Lost(topology, g.configured, status, req.Msg.Nodes)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	// A revocation is known to a majority. Until this node has asked one, the caller's word changes nothing.
	if few := reshape.TooFewUp(topology, status); few != "" {
		return respond(&reprisev1.DeclareLostResponse{Pending: few}, ctx.Err())
	}
	_, done, err := g.tokens.Identify(ctx, req.Header(), true)
	if err != nil {
		return nil, err
	}
	done()
	subject := "lost:"
	for _, id := range lost {
		subject += " " + model.NodeID(id).String()
	}
	act := &journalpb.Control{Kind: &journalpb.Control_ChangeTopology{ChangeTopology: subject}, Author: access.AuthorOf(ctx)}
	held := g.losses.hold(act, true)
	g.tellJournals(&meshpb.NodesLost{Nodes: lost, Act: act, Journaled: held.saved.Err() != nil})
	if pending == "" && !held.settled() {
		pending = "the journal has yet to save who declared the loss"
	}
	return respond(&reprisev1.DeclareLostResponse{Pending: pending}, ctx.Err())
}

// tellJournals sends a word to every journal node that it does not name.
func (g *Gateway) tellJournals(word *meshpb.NodesLost) {
	for _, node := range g.uplink.Topology().Nodes {
		if !slices.Contains(word.Nodes, node.Id) {
			g.node.Post(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}, word)
		}
	}
}

// explain adds to the lack of a majority what an operator must do about it, if this node knows.
func (g *Gateway) explain(err error) error {
	if _, coded := errors.AsType[*connect.Error](err); coded || g.stuck == nil || !errors.Is(err, producer.ErrNoMajority) {
		return err
	}
	if reason := g.stuck(); reason != "" {
		return fmt.Errorf("%w: %s", producer.ErrNoMajority, reason)
	}
	return err
}
