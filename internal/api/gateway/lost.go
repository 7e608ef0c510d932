package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history"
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
	settled := g.journalLoss(access.AuthorOf(ctx), lost)
	for _, node := range topology.Nodes {
		if !slices.Contains(lost, node.Id) {
			g.node.Post(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortMain}, &meshpb.NodesLost{Nodes: lost})
		}
	}
	if pending == "" && settled.Err() == nil {
		pending = "the journal has yet to save who declared the loss"
	}
	return respond(&reprisev1.DeclareLostResponse{Pending: pending}, ctx.Err())
}

// sameDeclarationFor outlasts a command's questions about one declaration.
const sameDeclarationFor = time.Minute

// journalLoss saves a declaration among the operators' acts, once however often it is repeated. No lane need have a leader
// yet, so that goes on after the call. The result is done once the act is saved, or a leader has refused it for now.
func (g *Gateway) journalLoss(author *reprisev1.Author, lost []uint32) (settled context.Context) {
	subject := "lost:"
	for _, id := range lost {
		subject += " " + model.NodeID(id).String()
	}
	key := [...]string{author.User, author.TokenId, subject}
	settled, settle := context.WithCancel(context.Background())
	if earlier, repeats := g.declarations.LoadOrStore(key, settled); repeats {
		settle()
		return earlier.(context.Context)
	}
	g.log.Info("an operator declares nodes lost", "user", author.User, "token_id", author.TokenId, "request", subject)
	act := g.packControls(author, []*journalpb.Control{{Kind: &journalpb.Control_ChangeTopology{ChangeTopology: subject}}})
	go func() {
		defer g.declarations.Delete(key)
		defer settle()
		for ctx := g.server.BaseContext(nil); ctx.Err() == nil; history.Sleep(ctx, statusWait/2) {
			_, err := g.uplink.SaveControls(ctx, act)
			if !errors.Is(err, producer.ErrNoMajority) {
				settle()
			}
			if err == nil {
				history.Sleep(ctx, sameDeclarationFor)
				return
			}
		}
	}()
	return settled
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
