package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Replies pushes the replies that a session hears.
func (g *Gateway) Replies(ctx context.Context, r *connect.Request[reprisev1.RepliesRequest], stream *connect.ServerStream[reprisev1.RepliesResponse]) error {
	address, err := sessionAddress(ctx, r.Msg.Session)
	if err != nil {
		return err
	}
	if err := firstInvalid(atMost("the number of jobs", len(r.Msg.Jobs), maxNames)); err != nil {
		return err
	} else if err := g.lookUp(ctx, r.Msg.Jobs, map[uint64]*outline{}); err != nil {
		return err
	}
	sealed := g.uplink.Jobs.Epoch()
	if sealed == 0 {
		// This node has just started. If all have, word may follow of replies that were lost before.
		now, err := g.query(ctx, &journalpb.Query{})
		if err != nil {
			return err
		}
		sealed = now.Epoch
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listener := g.uplink.Listen(ctx, address, g.uplink.Ended(model.Epoch(sealed)), exchangeOf(ctx))
	if err := stream.Send(&reprisev1.RepliesResponse{Address: address}); err != nil {
		return err
	}
	sieve := newSieve(ctx, g.newHearing(r.Msg.Jobs), address, exchangeOf(ctx), listener.Ready)
	for {
		if err := g.await(ctx, listener.Ready); err != nil {
			return err
		}
		replies, through, err := listener.Take(responseBytes)
		if err == nil {
			replies, err = sieve.pass(replies)
		}
		if err == nil && len(replies) > 0 {
			err = inBatches(replies, func(some []*reprisev1.Reply, last bool) error {
				response := &reprisev1.RepliesResponse{Replies: some}
				if last {
					response.ThroughEpoch = sieve.vouch(uint64(through))
				}
				return stream.Send(response)
			})
		}
		if err != nil {
			return err
		}
	}
}
