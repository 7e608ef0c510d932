package access

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// renewalWait bounds a renewal, which outlasts the request that began it.
const renewalWait = time.Minute

// ErrExpired is the cause with which a request's context ends when its token expires.
var ErrExpired = errors.New("the token has expired; run `reprise login`, or ask an operator for a new one")

// Renew renews a login's token if that is due and the key is its own. It returns the token as the grid then holds it, or nil.
type Renew func(ctx context.Context, id, key string) (*journalpb.Token, error)

// RenewBy has requests renew their tokens. Call it before any is served.
func (t *Tokens) RenewBy(renew Renew) { t.renew = renew }

// startRenewal joins the one that is under way, if any. Its value is when it began.
// Only the grid has what tells a wrong key from the right one, so a token's renewals are paced, whatever their keys.
func (t *Tokens) startRenewal(g *grant, key string) <-chan singleflight.Result {
	return t.renewing.DoChan(g.id+key, func() (any, error) {
		turn, stop := context.WithTimeout(context.Background(), refreshAge)
		defer stop()
		if g.renewals.Wait(turn) != nil {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("the token is being used with many renewal keys; run `reprise login` for a new one"))
		}
		ctx, cancel := context.WithTimeout(context.Background(), renewalWait)
		defer cancel()
		began := time.Now()
		token, err := t.renew(ctx, g.id, key)
		if token != nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.adopt([]*journalpb.Token{token}, true)
		}
		return began, err
	})
}

// unexpired returns a grant, or its successor, if its token holds now. A request waits for a renewal only once its token has expired.
func (t *Tokens) unexpired(ctx context.Context, g *grant, key string) (*grant, error) {
	if g == nil || g.token.Load().GetExpires() == 0 {
		return g, nil
	}
	for asked, tried := time.Now(), false; g != nil && g.valid.Err() == nil; {
		token := g.token.Load()
		renewAt := token.Login.GetRenewAt()
		renewable := t.renew != nil && renewAt != 0 && !tried
		if !bearer.Expired(token, asked.UnixNano()) {
			if renewable && key != "" && renewAt <= asked.UnixNano() {
				t.startRenewal(g, key)
			}
			break
		} else if !renewable {
			return g, connect.NewError(connect.CodeUnauthenticated, ErrExpired)
		}
		select {
		case result := <-t.startRenewal(g, key):
			if result.Err != nil {
				return g, result.Err
			}
			tried = !result.Val.(time.Time).Before(asked)
		case <-ctx.Done():
			return g, ctx.Err()
		}
		t.mu.Lock()
		g = t.grants[pki.TokenHash(token.Hash)]
		t.mu.Unlock()
	}
	return g, nil
}

// watchExpiry renews the token of an open request, and ends the request if the token expires.
func (t *Tokens) watchExpiry(ctx context.Context, end context.CancelCauseFunc, g *grant, key string) (stop func() bool) {
	if g.token.Load().GetExpires() == 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(refreshAge, func() {
		for ; ctx.Err() == nil; time.Sleep(refreshAge) {
			if _, err := t.unexpired(ctx, g, key); errors.Is(err, ErrExpired) {
				end(ErrExpired)
			} else if err != nil {
				end(ErrUnconfirmed)
			}
		}
	}).Stop
}
