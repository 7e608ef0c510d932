package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// lastingAct lists the requests that give access, which would outlast the grace of one whom the identity provider may have removed.
func lastingAct(request any) (act string, lasts bool) {
	switch r := request.(type) {
	case *reprisev1.JobSpec: // Every kind of submission shows its spec, once it is known to be no retry.
		return "make schedules or shared jobs", r.Schedule != nil || len(r.SharedWith)+len(r.ReadableBy) > 0
	case *reprisev1.AmendJobRequest:
		return "share jobs", len(r.SharedWith)+len(r.ReadableBy) > 0
	case *reprisev1.ShareRequest:
		return "share jobs", len(r.With) > 0
	case *reprisev1.CreateTokenRequest:
		return "make tokens", true
	case *reprisev1.RevokeTokenRequest:
		return "free a name", r.FreeName
	case *reprisev1.SetQuotaRequest:
		return "set quotas", true
	case *reprisev1.SetShareRequest:
		return "set shares", true
	}
	return "", false
}

func (l logins) refuseInGrace(ctx context.Context, request any) error {
	act, lasts := lastingAct(request)
	if !lasts || l.provider == nil || access.HasPlainToken(ctx) || access.AuthorOf(ctx).TokenId == "" {
		return nil
	}
	held, err := l.g.heldToken(ctx, access.AuthorOf(ctx).TokenId)
	if l.provider.InGrace(held) {
		return refuse(connect.CodePermissionDenied, "the identity provider was down at this login's last renewal, so it may not %s; run `reprise login`, or use a plain token", act)
	}
	return err
}

func (g *Gateway) graceChecks() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if err := g.logins.refuseInGrace(ctx, request.Any()); err != nil {
				return nil, err
			}
			return next(ctx, request)
		}
	}
}
