package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// mayAnswer judges an answer by the sharing that is in force as it leaves.
func (g *Gateway) mayAnswer(ctx context.Context, answer any) error {
	r, _ := ctx.Value(relianceKey{}).(*reliance)
	sent, isSend := answer.(*reprisev1.SendResponse)
	if r == nil || isSend && len(sent.Replies) == 0 || g.stillShared(ctx, r) {
		return nil
	} else if isSend {
		return afterOffer(errUnshared)
	}
	return errUnshared
}

// answerJudge applies mayAnswer to the calls that come alone, and to each message of a stream.
type answerJudge struct{ g *Gateway }

func (j answerJudge) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, req)
		if err != nil {
			return nil, err
		} else if err := j.g.mayAnswer(ctx, response.Any()); err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (answerJudge) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (j answerJudge) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, &judgedStream{conn, j.g, ctx, j.g.known.amendments.Load()})
	}
}

// A judgedStream may rest on thousands of jobs, so it judges them again only if the node has heard of an amendment.
type judgedStream struct {
	connect.StreamingHandlerConn
	g          *Gateway
	ctx        context.Context
	amendments uint64
}

func (s *judgedStream) Send(answer any) error {
	if err := access.MustBeValid(s.ctx); err != nil {
		return err
	} else if heard := s.g.known.amendments.Load(); heard != s.amendments {
		if err := s.g.mayAnswer(s.ctx, answer); err != nil {
			return err
		}
		s.amendments = heard
	}
	return s.StreamingHandlerConn.Send(answer)
}
