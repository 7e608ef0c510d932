package gateway

import (
	"context"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// tokenLoader asks only for changes, since a busy node asks every second.
func (g *Gateway) tokenLoader() access.Load {
	var mark uint64
	return func(ctx context.Context) ([]*journalpb.Token, bool, error) {
		answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokensSince: mark})
		if err != nil {
			return nil, false, public(ctx, g.explain(err))
		}
		mark = answer.GetTokensMark()
		return answer.GetTokens(), answer.GetTokensPartial(), nil
	}
}

// Remember gives the gateway what it knows operators by while it cannot reach a majority. Call it before Serve.
func (g *Gateway) Remember(operators access.Memory) { g.tokens.Remember(operators) }

// Epoch returns the latest that the gateway has heard of.
func (g *Gateway) Epoch() uint64 { return g.uplink.Jobs.Epoch() }

// Time returns that of the latest epoch.
func (g *Gateway) Time() model.Time {
	_, now := g.uplink.Jobs.Seal()
	return now
}

// tokensWith returns every token, or given an id, perhaps no others. It adds the bootstrap token, which the grid holds only once it is revoked.
func (g *Gateway) tokensWith(ctx context.Context, id string) ([]*journalpb.Token, error) {
	if err := operatorOnly(ctx, "manage tokens"); err != nil {
		return nil, err
	}
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokenId: id})
	tokens := slices.DeleteFunc(slices.Clone(answer.GetTokens()), isMark)
	if bootstrap := g.tokens.Bootstrap(); bootstrap != nil && findToken(tokens, bootstrap.Id) == nil {
		tokens = append([]*journalpb.Token{bootstrap}, tokens...)
	}
	return tokens, err
}

func findToken(tokens []*journalpb.Token, id string) *journalpb.Token {
	if at := slices.IndexFunc(tokens, func(t *journalpb.Token) bool { return t.Id == id }); at >= 0 {
		return tokens[at]
	}
	return nil
}

// heldToken returns the grid's token with an id, or nil.
func (g *Gateway) heldToken(ctx context.Context, id string) (*journalpb.Token, error) {
	answer, err := g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}, TokenId: id})
	return findToken(answer.GetTokens(), id), err
}

func (g *Gateway) tokenInfo(t *journalpb.Token) *reprisev1.TokenInfo {
	info := &reprisev1.TokenInfo{
		Id: t.Id, User: t.User, Operator: t.Operator && !t.Maintainer, Maintainer: t.Maintainer, Joins: t.Joins, Revoked: t.Revoked,
		Bootstrap: t.Id == g.tokens.Bootstrap().GetId(), Renewable: t.Login.GetRenewAt() != 0 && !t.Revoked,
	}
	if t.Expires != 0 {
		info.ExpiresAt = timestamppb.New(time.Unix(0, t.Expires))
	}
	return info
}

func grant(token *journalpb.Token) *journalpb.Control {
	return &journalpb.Control{Kind: &journalpb.Control_GrantToken{GrantToken: token}}
}

// Inherit grants the first operators' tokens of the clusters that this one was restored from. One that is revoked stays so.
func (g *Gateway) Inherit(ctx context.Context, hashes [][]byte) error {
	for _, hash := range hashes {
		token := access.FirstToken(pki.TokenHash(hash))
		held, err := g.heldToken(ctx, token.Id)
		if err == nil && held == nil {
			err = g.controlAsNode(ctx, grant(token))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// revocation begins with a grant for the bootstrap token, which does nothing to one that the grid holds.
func revocation(token *journalpb.Token) []*journalpb.Control {
	return []*journalpb.Control{grant(token), {Kind: &journalpb.Control_RevokeToken{RevokeToken: token.Id}}}
}

func forgetUser(name string) *journalpb.Control {
	return &journalpb.Control{Kind: &journalpb.Control_ForgetUser{ForgetUser: name}}
}

// RevokeAgain saves the revocations of these tokens that the grid lacks.
func (g *Gateway) RevokeAgain(ctx context.Context, tokens []*journalpb.Token) error {
	for _, token := range tokens {
		held, err := g.heldToken(ctx, token.Id)
		if err == nil && !held.GetRevoked() {
			controls := revocation(token)
			if token.WithUser { // It comes first, since a revocation that is saved is not repeated.
				controls = append([]*journalpb.Control{forgetUser(token.User)}, revocation(inGrid(token))...)
			}
			err = g.controlAsNode(ctx, controls...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WhoAmI returns the caller, and the rules that its calls meet.
func (g *Gateway) WhoAmI(ctx context.Context, _ *connect.Request[reprisev1.WhoAmIRequest]) (*connect.Response[reprisev1.WhoAmIResponse], error) {
	caller := access.CallerOf(ctx)
	return respond(&reprisev1.WhoAmIResponse{
		User: caller.User, Operator: caller.Operator && !caller.Maintainer, Maintainer: caller.Maintainer, Semantics: g.Rules().Version(),
	}, nil)
}

// lateGrant lets a request for a short-lived token be slow, or be retried.
const lateGrant = time.Minute

// CreateToken grants a token. Only its hash is saved.
func (g *Gateway) CreateToken(ctx context.Context, r *connect.Request[reprisev1.CreateTokenRequest]) (*connect.Response[reprisev1.CreateTokenResponse], error) {
	req, response := r.Msg, &reprisev1.CreateTokenResponse{}
	if err := operatorOnly(ctx, "manage tokens"); err != nil {
		return nil, err
	}
	if err := firstInvalid(access.CheckUser("user", req.User), checkJoinToken(req)); err != nil {
		return nil, err
	}
	if req.Operator && req.Maintainer {
		return nil, invalid("a token has one role; set operator or maintainer")
	} else if ends := req.ExpiresAt.AsTime(); req.ExpiresAt != nil && (ends.Before(time.Now().Add(-lateGrant)) || ends.Year() > 2200) {
		return nil, invalid("expires_at must be still to come, and before the year 2200; leave it out for a token that never expires")
	}
	var hash pki.TokenHash
	switch len(req.Hash) {
	case 0:
		response.Token = pki.NewToken()
		hash = pki.HashToken(response.Token)
	case len(hash):
		hash = pki.TokenHash(req.Hash)
	default:
		return nil, invalid("hash has %d bytes; give the token's SHA-256, or leave it out", len(req.Hash))
	}
	token := &journalpb.Token{Id: hash.ID(), User: req.User, Operator: req.Operator || req.Maintainer, Maintainer: req.Maintainer, Joins: req.Joins, Hash: hash[:]}
	token.Expires = req.ExpiresAt.AsTime().UnixNano() // 0 if it is unset
	tokens, err := g.tokensWith(ctx, token.Id)
	if err != nil {
		return nil, err
	}
	if old := findToken(tokens, token.Id); old != nil && !proto.Equal(old, token) {
		return nil, refuse(connect.CodeAlreadyExists, "token %s is revoked or is another user's; make a new one", token.Id)
	}
	response.Info = g.tokenInfo(token)
	if err = g.control(ctx, grant(token)); err == nil && token.Operator {
		g.tokens.Spread(ctx)
	}
	return respond(response, err)
}

// ListTokens returns every token's id and holder.
func (g *Gateway) ListTokens(ctx context.Context, _ *connect.Request[reprisev1.ListTokensRequest]) (*connect.Response[reprisev1.ListTokensResponse], error) {
	tokens, err := g.tokensWith(ctx, "")
	response := &reprisev1.ListTokensResponse{}
	for _, token := range tokens {
		response.Tokens = append(response.Tokens, g.tokenInfo(token))
	}
	return respond(response, err)
}

// RevokeToken ends a token, or all of a user's.
func (g *Gateway) RevokeToken(ctx context.Context, r *connect.Request[reprisev1.RevokeTokenRequest]) (*connect.Response[reprisev1.RevokeTokenResponse], error) {
	id, user := r.Msg.Id, r.Msg.User
	tokens, err := g.tokensWith(ctx, "")
	if err != nil {
		return nil, err
	}
	stays := func(t *journalpb.Token) bool { return t.Id != id && (user == "" || t.User != user) }
	ending := slices.DeleteFunc(slices.Clone(tokens), stays)
	switch {
	case id != "" && user != "":
		return nil, invalid("set id or user, and not both")
	case r.Msg.FreeName && user == "":
		return nil, invalid("free_name needs a user")
	case len(ending) == 0 && user == "":
		// The id is not repeated, in case the token itself was given by mistake.
		return nil, refuse(connect.CodeNotFound, "no token has that id; list the tokens to find it")
	case access.CallerOf(ctx).Maintainer && (user != "" || ending[0].Operator && !ending[0].Maintainer):
		return nil, access.RefuseToMaintainer("revoke a user, or an operator's token")
	case !slices.ContainsFunc(tokens, func(t *journalpb.Token) bool {
		return stays(t) && t.Operator && !t.Maintainer && !t.Revoked && t.Expires == 0
	}):
		return nil, refuse(connect.CodeFailedPrecondition, "that is the last operator's token that never expires; create another first")
	}
	if user != "" {
		if err := g.checkUsersVersion(ctx, r.Msg, tokens); err != nil {
			return nil, err
		}
	}
	// Operators may revoke the very token that they are using, and should still hear that it worked.
	ctx = context.WithoutCancel(ctx)
	for _, token := range ending {
		if err := g.revoke(ctx, token, user != ""); err != nil {
			return nil, err
		}
	}
	if user != "" {
		controls := []*journalpb.Control{forgetUser(user)}
		if r.Msg.FreeName {
			controls = append(controls, &journalpb.Control{Kind: &journalpb.Control_FreeName{FreeName: user}})
		}
		if err = firstInvalid(access.CheckUser("user", user)); err == nil {
			err = g.control(ctx, controls...)
		}
		if err == nil && !slices.ContainsFunc(ending, func(t *journalpb.Token) bool { return !t.Revoked }) {
			err = g.markRevocation(ctx, user)
		}
	}
	return respond(&reprisev1.RevokeTokenResponse{Unarchived: err == nil && g.tokens.Unarchived()}, err)
}

// versionOfUser changes when a user gets a token. To revoke one does not change it, so a retry can finish what an attempt has begun.
func versionOfUser(user string, tokens []*journalpb.Token) string {
	var sum uint64
	for _, token := range tokens {
		if token.User == user {
			sum += model.Checksum([]byte(token.Id))
		}
	}
	return strconv.FormatUint(sum, 10)
}

func (g *Gateway) checkUsersVersion(ctx context.Context, req *reprisev1.RevokeTokenRequest, tokens []*journalpb.Token) error {
	if req.Replaces == "" {
		return g.pauses.refuseHeldUp(ctx)
	} else if req.Replaces != versionOfUser(req.User, tokens) {
		return refuse(connect.CodeFailedPrecondition, "the tokens of %s have changed since this was asked; list them, and ask again if need be", req.User)
	}
	return nil
}

func (g *Gateway) revoke(ctx context.Context, token *journalpb.Token, withUser bool) error {
	controls := revocation(token)
	if token.Id != g.tokens.Bootstrap().GetId() {
		controls = controls[1:] // The grant would be listed as an act.
	}
	err := g.control(ctx, controls...)
	if g.tokens.Changed(); err == nil {
		notice := proto.CloneOf(token)
		notice.WithUser = withUser
		g.tokens.Revoked(ctx, notice)
	}
	return err
}
