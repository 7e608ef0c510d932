package gateway

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// withLostRevocations adds the revocations that a recovery may have given up, which the grid lacks until [Gateway.RevokeAgain] has saved them.
func (c Config) withLostRevocations(load access.Load) access.Load {
	return func(ctx context.Context) ([]*journalpb.Token, bool, error) {
		tokens, partial, err := load(ctx)
		if err == nil && c.Revoked != nil {
			tokens = slices.Clip(tokens)
			for _, token := range c.Revoked() {
				token = proto.CloneOf(token)
				token.Revoked, tokens = true, append(tokens, token) // A researcher's notice is the token as it was before.
			}
		}
		return tokens, partial, err
	}
}

// A user's revocation travels in the notice of a token that it has ended, and is repeated if the grid lacks the end of that token.
// One that ends no token makes a mark for this: a token that nobody has, and that is revoked at once.
const markPrefix = "mark-"

func isMark(t *journalpb.Token) bool { return strings.HasPrefix(t.Id, markPrefix) }

// markRevocation follows the saving of a user's revocation.
func (g *Gateway) markRevocation(ctx context.Context, user string) error {
	hash := pki.HashToken(pki.NewToken())
	notice := &journalpb.Token{Id: markPrefix + hash.ID(), User: user, Hash: hash[:], WithUser: true}
	err := g.controlAsNode(ctx, revocation(inGrid(notice))...)
	if err == nil {
		g.tokens.Revoked(ctx, notice)
	}
	return err
}

// inGrid returns the token that a notice tells of. A mark is not the user's, since a token would take their name.
func inGrid(notice *journalpb.Token) *journalpb.Token {
	token := proto.CloneOf(notice)
	if token.WithUser = false; isMark(token) {
		token.User = token.Id
	}
	return token
}
