package restore

import (
	"context"
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

var errNoOperator = errors.New("every operator's token that this history and the configuration know has since been revoked; " +
	"make up a long random one, put its SHA-256 in operator_token_hash on every journal node, and restore again")

// checkOperators refuses a restore that nobody could operate: a revocation reaches it, though the token that took over may not.
func (s *source) checkOperators(ctx context.Context, first [][]byte, revoked []*journalpb.Token) error {
	if !slices.ContainsFunc(revoked, (*journalpb.Token).GetOperator) {
		return nil // A grid keeps its last such token.
	}
	g, err := rederive.GridAt(ctx, s.Source(), s.End)
	if err != nil {
		return err
	}
	lasting := map[string]bool{}
	for _, hash := range first {
		if len(hash) == len(pki.TokenHash{}) && pki.TokenHash(hash) != (pki.TokenHash{}) {
			lasting[pki.TokenHash(hash).ID()] = true
		}
	}
	for _, t := range g.Query(&journalpb.Query{Kind: &journalpb.Query_Tokens{Tokens: true}}).Tokens {
		lasting[t.Id] = t.Operator && !t.Maintainer && !t.Revoked && t.Expires == 0
	}
	for _, t := range revoked {
		lasting[t.Id] = false
	}
	for _, valid := range lasting {
		if valid {
			return nil
		}
	}
	return errNoOperator
}
