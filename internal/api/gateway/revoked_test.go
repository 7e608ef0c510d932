package gateway

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestARevocationThatARecoveryGaveUpHoldsBeforeTheGridHasItAgain(t *testing.T) {
	hash := pki.HashToken("olga's")
	held := func() []*journalpb.Token { return []*journalpb.Token{{Id: hash.ID(), User: "olga", Hash: hash[:]}} }
	for known, want := range []error{nil, access.ErrRevoked} {
		config := Config{Revoked: func() []*journalpb.Token { return held()[:known] }}
		tokens := access.NewTokens(pki.TokenHash{}, config.withLostRevocations(func(context.Context) ([]*journalpb.Token, bool, error) {
			return held(), false, nil
		}))
		go tokens.Run(t.Context())
		_, done, err := tokens.Identify(t.Context(), http.Header{"Authorization": {"Bearer olga's"}}, false)
		if err == nil {
			done()
		}
		if !errors.Is(err, want) {
			t.Errorf("with %d known to be revoked: got %v, want %v", known, err, want)
		}
	}
}
