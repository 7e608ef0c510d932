package gateway

import (
	"context"
	"net"
	"path"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// trailKey holds the gateway's *access.Trail in the context of every request.
type trailKey struct{}

// note logs an event of a request whose author may be unknown.
func note(ctx context.Context, author *reprisev1.Author, event access.Event, cause error) {
	trail, _ := ctx.Value(trailKey{}).(*access.Trail)
	if e := exchangeOf(ctx); e != nil && trail != nil {
		event.User, event.TokenID, event.ActingFor = author.GetUser(), author.GetTokenId(), author.GetActingFor()
		event.Method = path.Base(e.request.URL.Path)
		event.From, _, _ = net.SplitHostPort(e.request.RemoteAddr)
		trail.Note(event, cause)
	}
}

// noteRead logs a read of another's job, or with 0, of many. An empty owner stands for everyone.
func noteRead(ctx context.Context, job uint64, owner string) {
	caller, author := access.CallerOf(ctx), access.KnownAuthor(ctx)
	if own := owner == caller.User && (author.GetActingFor() == "" || caller.Job != 0); !own && !caller.Unseen {
		note(ctx, author, access.Event{What: "read", Job: job, Owner: owner}, nil)
	}
}

// noteRefusal logs an error if it denies access. A job that is hidden from its caller is "not found".
func noteRefusal(ctx context.Context, author *reprisev1.Author, err error) {
	if err == nil {
		return
	} else if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeNotFound {
		note(ctx, author, access.Event{What: "refused"}, err)
	}
}

// noteListed logs a response that lists others' jobs: once for an operator, and otherwise once for each owner.
func noteListed(ctx context.Context, response any) {
	if list, lists := response.(interface{ GetJobs() []*reprisev1.Job }); lists {
		caller, last := access.CallerOf(ctx), ""
		for _, job := range list.GetJobs() {
			if caller.Operator && job.Owner != caller.User {
				noteRead(ctx, 0, "")
				return
			} else if job.Owner != last {
				last = job.Owner
				noteRead(ctx, 0, last)
			}
		}
	} else if list, lists := response.(*reprisev1.ListFaultsResponse); lists && len(list.Faults) > 0 {
		noteRead(ctx, 0, access.CallerOf(ctx).Viewer())
	}
}

// trailing logs the handlers' refusals and lists.
type trailing struct{}

func (trailing) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, req)
		if err != nil {
			noteRefusal(ctx, access.KnownAuthor(ctx), err)
		} else {
			noteListed(ctx, response.Any())
		}
		return response, err
	}
}

func (trailing) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, trailedStream{conn, func(response any) { noteListed(ctx, response) }})
		noteRefusal(ctx, access.KnownAuthor(ctx), err)
		return err
	}
}

func (trailing) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type trailedStream struct {
	connect.StreamingHandlerConn
	sending func(response any)
}

func (s trailedStream) Send(response any) error {
	s.sending(response)
	return s.StreamingHandlerConn.Send(response)
}
