package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

const (
	maxLoginBytes, maxRefreshTokenBytes = 128 << 10, 8 << 10
	renewalPoll                         = 50 * time.Millisecond
)

// logins implements reprisev1connect.SignOnServiceHandler. Its provider is nil in a cluster that has none.
type logins struct {
	g        *Gateway
	provider *signon.Provider
}

// ServeLogins lets people log in at a provider, which may be nil. Call it before Serve.
func (g *Gateway) ServeLogins(provider *signon.Provider) {
	l := logins{g, provider}
	g.logins = l
	g.mux.Handle(reprisev1connect.NewSignOnServiceHandler(l,
		serving.Options(maxLoginBytes), connect.WithInterceptors(trailing{}, g.metrics, errorCodes{g.explain})))
	if provider != nil {
		g.tokens.RenewBy(l.renew)
	}
}

func noProvider() error {
	return refuse(connect.CodeFailedPrecondition, "this cluster has no identity provider; ask an operator for a token, or to add [sign_on] to reprise.toml")
}

func (l logins) GetProvider(context.Context, *connect.Request[reprisev1.GetProviderRequest]) (*connect.Response[reprisev1.GetProviderResponse], error) {
	if l.provider == nil {
		return nil, noProvider()
	}
	return respond(l.provider.Describe(), nil)
}

func (l logins) LogIn(ctx context.Context, r *connect.Request[reprisev1.LogInRequest]) (*connect.Response[reprisev1.LogInResponse], error) {
	req := r.Msg
	if l.provider == nil {
		return nil, noProvider()
	} else if req.IdToken == "" || len(req.Hash) != len(pki.TokenHash{}) || !pki.IsRenewalKey(req.Renewal) {
		return nil, invalid(`a login needs an id_token, the hash of a new token, and as its renewal "renew_" and 26 random characters`)
	} else if err := firstInvalid(atMost("the size of refresh_token", len(req.RefreshToken), maxRefreshTokenBytes)); err != nil {
		return nil, err
	}
	var named *journalpb.Answer
	var unanswered error
	step, err := l.provider.LogIn(ctx, req, func(ctx context.Context, p *journalpb.Person) (string, error) {
		named, unanswered = l.g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokenId: pki.TokenHash(req.Hash).ID(), Person: p})
		if known := named.GetPerson(); bearer.SamePerson(known, p) {
			return known.User, nil
		}
		return "", unanswered
	})
	if unanswered != nil {
		return nil, unanswered
	} else if errors.Is(err, signon.ErrRefused) {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	} else if err != nil {
		return nil, refuse(connect.CodeUnauthenticated, "the identity cannot be verified: %.300s", err)
	}
	if req.PlainToken != "" {
		shown, err := l.g.tokens.Look(ctx, req.PlainToken)
		if err != nil {
			return nil, err
		}
		step.HoldsName = shown.GetUser() == step.Token.User && shown.Joins == "" && !shown.Revoked && !bearer.Expired(shown, time.Now().UnixNano())
	}
	held := findToken(named.Tokens, step.Token.Id)
	if held == nil && step.Token.Id != l.g.tokens.Bootstrap().GetId() {
		held, err = l.begin(ctx, step, named)
	}
	switch {
	case err != nil:
		return nil, err
	case held == nil:
		return nil, refuse(connect.CodePermissionDenied, "the name %s is in use, or has %d logins that have yet to expire; if you have a token of that name, "+
			"run `reprise login` on its file, or else ask an operator for one, or for `reprise token revoke --user NAME --free-name`", step.Token.User, bearer.MaxLogins)
	case held.Revoked || held.Login.GetSubject() != step.Token.Login.Subject:
		return nil, refuse(connect.CodeAlreadyExists, "token %s is taken; make a new one", held.Id)
	case held.Operator:
		l.g.tokens.Spread(ctx)
	}
	return respond(&reprisev1.LogInResponse{Info: l.g.tokenInfo(held), Projects: step.Person.Projects}, nil)
}

// begin saves a login's first step, and returns nil if it is refused.
// The grid forgets ended jobs, so the catalog says whether a name that the grid does not know owns any.
func (l logins) begin(ctx context.Context, step *journalpb.LoginStep, named *journalpb.Answer) (*journalpb.Token, error) {
	name := step.Token.User
	if err := l.g.door.spend(access.Caller{User: name}, controls, 1, proto.Size(step)); err != nil {
		return nil, err
	}
	if named.Person == nil && !step.HoldsName {
		owned := &journalpb.Query{Viewer: name, Kind: &journalpb.Query_Jobs{Jobs: &reprisev1.ListJobsRequest{Owner: name, Limit: 1}}}
		if answer, err := l.g.catalogFor(access.AsHolder(ctx, step.Token), owned, named.Epoch); err != nil || len(answer.Jobs) > 0 {
			return nil, err
		}
	}
	return l.save(ctx, step)
}

// checkSubmission refuses what only a login that the provider still vouches for may do.
func (l logins) checkSubmission(ctx context.Context, spec *reprisev1.JobSpec) error {
	caller := access.CallerOf(ctx)
	if l.provider == nil || !access.HasPlainToken(ctx) || caller.Operator {
		return l.refuseInGrace(ctx, spec)
	}
	present, err := l.g.query(ctx, new(journalpb.Query))
	if err != nil {
		return err
	}
	payer := spec.Project
	if payer == "" || payer == caller.User {
		payer = present.UnvouchedPayer
	}
	switch {
	case present.ViewerRefused:
		return refuse(connect.CodePermissionDenied, "the identity provider has refused %s, whose tokens submit nothing until the next login; run `reprise login`, or ask an operator", caller.User)
	case payer != "" && !slices.Contains(present.Projects, payer):
		return refuse(connect.CodePermissionDenied, "%s is no member of project %s by its quota or by a valid login; run `reprise login`, or ask an operator to list you in its quota", caller.User, payer)
	}
	return nil
}

func (l logins) LogOut(ctx context.Context, r *connect.Request[reprisev1.LogOutRequest]) (*connect.Response[reprisev1.LogOutResponse], error) {
	held, err := l.g.tokens.Look(ctx, r.Msg.Token)
	if err != nil || held == nil {
		return respond(&reprisev1.LogOutResponse{}, err)
	} else if held.Login == nil {
		return nil, refuse(connect.CodeFailedPrecondition, "the token is not a login's; an operator can end it with `reprise token revoke %s`", held.Id)
	}
	if ctx = context.WithoutCancel(ctx); !held.Revoked {
		err = l.end(access.AsHolder(ctx, held), held, r.Msg.Renewal)
	} else {
		l.g.tokens.Revoked(ctx, held) // The attempt that revoked it may not have come this far.
	}
	return respond(&reprisev1.LogOutResponse{}, err)
}

// end revokes a login here, and then at the provider, whose failure leaves nobody logged in.
func (l logins) end(ctx context.Context, login *journalpb.Token, key string) error {
	refreshToken, err := l.lastRefreshToken(ctx, login, key)
	if err == nil {
		err = l.g.revoke(ctx, login, false)
	}
	if err == nil && refreshToken != "" && !l.endAtProvider(ctx, login, refreshToken) {
		go l.retryAtProvider(ctx, login, refreshToken)
	}
	return err
}

func (l logins) endAtProvider(ctx context.Context, login *journalpb.Token, refreshToken string) (ended bool) {
	failure := l.provider.Revoke(ctx, refreshToken)
	if failure != nil {
		l.g.trail.Note(access.Event{What: "a login was not ended at the provider", User: login.User, TokenID: login.Id}, failure)
	}
	return failure == nil
}

// retryAtProvider goes on for about a day, unless the node stops or the person logs in again.
func (l logins) retryAtProvider(ctx context.Context, login *journalpb.Token, refreshToken string) {
	for wait := time.Second; wait < 12*time.Hour; wait *= 2 {
		select {
		case <-time.After(wait):
		case <-l.g.closed:
			return
		}
		if hasOther, err := l.hasOtherLogin(ctx, login); hasOther || err == nil && l.endAtProvider(ctx, login, refreshToken) {
			return
		}
	}
}

func (l logins) hasOtherLogin(ctx context.Context, login *journalpb.Token) (bool, error) {
	all, err := l.g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}})
	return slices.ContainsFunc(all.GetTokens(), func(t *journalpb.Token) bool {
		return t.User == login.User && t.Id != login.Id && !t.Revoked && t.Login.GetRenewAt() != 0
	}), err
}

// lastRefreshToken returns nothing if the person has another login that can be renewed.
// A provider may end all of a person's with one, and their refusal would pause that person's schedules.
func (l logins) lastRefreshToken(ctx context.Context, login *journalpb.Token, key string) (string, error) {
	if l.provider == nil || key == "" {
		return "", nil
	}
	if hasOther, err := l.hasOtherLogin(ctx, login); hasOther || err != nil {
		return "", err
	}
	held, err := l.g.heldToken(ctx, login.Id)
	if held == nil {
		return "", err
	}
	return l.provider.Unseal(held, key), nil
}

// save returns the token as it stands after a step, which the grid may have rejected.
func (l logins) save(ctx context.Context, step *journalpb.LoginStep) (*journalpb.Token, error) {
	if err := l.g.control(access.AsHolder(ctx, step.Token), &journalpb.Control{Kind: &journalpb.Control_Login{Login: step}}); err != nil {
		return nil, err
	}
	return l.g.heldToken(ctx, step.Token.Id)
}

// renew implements access.Renew.
func (l logins) renew(ctx context.Context, id, key string) (_ *journalpb.Token, err error) {
	defer func() { err = public(ctx, l.g.explain(err)) }()
	for turn := new(signon.Turn); ; history.Sleep(ctx, renewalPoll) {
		held, err := l.g.heldToken(ctx, id)
		if err != nil || held == nil || l.provider.Unseal(held, key) == "" {
			return held, err
		}
		if turn.HasCome(held.Login) {
			claim := signon.Claim(held)
			if held, err = l.save(ctx, claim); err != nil {
				return nil, err
			} else if proto.Equal(held, claim.Token) {
				return l.finishRenewal(ctx, held, key)
			}
		} else if held.Login.Ticket == 0 {
			return held, nil
		}
	}
}

func (l logins) finishRenewal(ctx context.Context, claimed *journalpb.Token, key string) (*journalpb.Token, error) {
	step, err := l.provider.Renew(ctx, claimed, key)
	if err != nil {
		l.g.trail.Note(access.Event{What: "a login was not renewed", User: claimed.User, TokenID: claimed.Id}, err)
	}
	// The step may hold the only refresh token that is still good.
	for ; ; history.Sleep(ctx, renewalPoll) {
		if held, err := l.save(ctx, step); err == nil || ctx.Err() != nil {
			return held, err
		}
	}
}
