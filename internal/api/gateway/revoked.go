package gateway

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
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
