package access

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// Authenticate passes on the requests that carry a valid token, with their Caller, and
// ends their contexts when it is revoked. A node that cannot reach a majority refuses
// and ends all requests, except that for the paths given it goes by the tokens that it last knew.
func (t *Tokens) Authenticate(next http.Handler, lastKnownPaths ...string) http.Handler {
	failures := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, done, err := t.identify(r.Context(), r.Header, slices.Contains(lastKnownPaths, r.URL.Path),
			r.URL.Path == reprisev1connect.RepriseServiceGetClusterProcedure)
		if err == nil {
			defer done()
			err = CallerOf(ctx).MayCall(r.URL.Path)
		}
		if err != nil {
			if t.Refused != nil {
				t.Refused(r.Context(), RefusedAuthor(cmp.Or(ctx, r.Context()), err), err)
			}
			if connect.CodeOf(err) == connect.CodeUnauthenticated {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			_ = failures.Write(w, r, err) // The caller has gone.
			return
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// Identify returns the context that Authenticate would pass on for those headers, and a function that ends it.
func (t *Tokens) Identify(ctx context.Context, header http.Header, lastKnown bool) (_ context.Context, done func(), _ error) {
	return t.identify(ctx, header, lastKnown, false)
}

func (t *Tokens) identify(ctx context.Context, header http.Header, lastKnown, forStatus bool) (_ context.Context, done func(), _ error) {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, nil, connect.NewError(connect.CodeUnauthenticated, errors.New("no token; run `reprise login`, or send \"Authorization: Bearer TOKEN\", with the token from client.json"))
	}
	if job, secret := pki.ParseJobToken(token); job != 0 && t.jobs != nil {
		return t.jobs.identify(ctx, header, job, secret)
	}
	token, key := pki.SplitBearer(token)
	g, confirmed, err := t.find(ctx, pki.HashToken(token), lastKnown, forStatus)
	if err != nil {
		return nil, nil, err
	}
	if g, err = t.unexpired(ctx, g, key); err == nil && time.Since(confirmed) > trustAge { // A renewal has taken long.
		g, confirmed, err = t.find(ctx, pki.HashToken(token), lastKnown, forStatus)
	}
	caller, refusal := callerOf(g, header)
	if err = cmp.Or(err, refusal); g == nil {
		return nil, nil, err
	}
	author := g.caller.author(g.id)
	if err != nil {
		return nil, nil, refusalError{err, author}
	}
	if caller != g.caller {
		author.ActingFor = caller.User
	} else if g.plain {
		ctx = context.WithValue(ctx, plainKey{}, true)
	}
	ctx, cancel := context.WithCancelCause(withCaller(ctx, caller, author))
	ctx = context.WithValue(ctx, validityKey{}, validity{g.valid, cancel})
	stop, stopWatching := context.AfterFunc(g.valid, func() { cancel(context.Cause(g.valid)) }), func() bool { return false }
	stopRenewing := t.watchExpiry(ctx, cancel, g, key)
	if !lastKnown {
		stopWatching = t.watch(ctx, cancel, confirmed)
	}
	return ctx, func() { stop(); stopWatching(); stopRenewing(); cancel(nil) }, nil
}

type validityKey struct{}

type validity struct {
	grant context.Context
	end   context.CancelCauseFunc
}

// MustBeValid fails, and ends the request, if the node knows that its token has ended. Otherwise the request ends only a moment later.
func MustBeValid(ctx context.Context) error {
	v, has := ctx.Value(validityKey{}).(validity)
	if !has || v.grant.Err() == nil {
		return nil
	}
	v.end(context.Cause(v.grant))
	return context.Cause(v.grant)
}

// refusalError turns away a token that the cluster knows.
type refusalError struct {
	error
	author *reprisev1.Author
}

func (e refusalError) Unwrap() error { return e.error }

// RefusedAuthor returns whom an error has turned away, or nil if that is not known.
func RefusedAuthor(ctx context.Context, err error) *reprisev1.Author {
	if refusal, known := errors.AsType[refusalError](err); known {
		return refusal.author
	}
	return KnownAuthor(ctx)
}

// callerOf returns who acts with a grant, which may be nil.
func callerOf(g *grant, header http.Header) (Caller, error) {
	refuse := func(code connect.Code, err error) (Caller, error) { return Caller{}, connect.NewError(code, err) }
	user, acting := header[UserHeader]
	switch {
	case g == nil:
		return refuse(connect.CodeUnauthenticated, errors.New("this cluster does not know the token; check client.json, run `reprise login`, or ask an operator for one"))
	case errors.Is(context.Cause(g.valid), ErrRevoked):
		return refuse(connect.CodeUnauthenticated, ErrRevoked)
	case !acting:
		return g.caller, nil
	case !g.caller.Operator || g.caller.Maintainer:
		if user[0] == g.caller.User {
			return g.caller, nil
		}
		return refuse(connect.CodePermissionDenied, errors.New("only an operator may act for another; leave out "+UserHeader))
	}
	if err := CheckUser(UserHeader, user[0]); err != nil {
		return refuse(connect.CodeInvalidArgument, err)
	}
	return Caller{User: user[0]}, nil
}
