package access

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// UserHeader names the researcher for whom an operator acts.
	UserHeader = "Reprise-User"
	// BootstrapUser is the operator whose token hash is in the node's configuration.
	BootstrapUser = "operator"

	// A table is read again in the background after refreshAge, and is not trusted after
	// trustAge. So a node that misses a revocation honours the token for trustAge at most.
	refreshAge, trustAge = time.Second, 3 * time.Second
	// refreshGap bounds the load that unknown tokens can put on the grid.
	refreshGap = 25 * time.Millisecond
)

// ErrRevoked is the cause with which a request's context ends when its token is revoked.
var ErrRevoked = errors.New("the token has been revoked; ask an operator for a new one")

// Tokens is a node's copy of the grid's tokens. It is safe for concurrent use.
type Tokens struct {
	bootstrap pki.TokenHash
	load      Load
	wake      chan struct{}

	mu     sync.Mutex
	grants map[pki.TokenHash]*grant
	// loaded is when the latest successful load began, and changed is the latest news of a change.
	loaded, changed time.Time
	// next is the load that has yet to begin.
	next *refresh
}

type grant struct {
	caller Caller
	valid  context.Context
	revoke context.CancelFunc
}

type refresh struct {
	done chan struct{}
	err  error
}

// Load returns every token, or with partial, those that have changed since its last success.
// It must reflect all that was saved before it was called, and is never called concurrently.
type Load func(context.Context) (tokens []*journalpb.Token, partial bool, _ error)

// NewTokens returns a table that Run keeps current. The bootstrap token holds until the grid lists it as revoked.
func NewTokens(bootstrap pki.TokenHash, load Load) *Tokens {
	t := &Tokens{
		bootstrap: bootstrap, load: load, wake: make(chan struct{}, 1),
		grants: map[pki.TokenHash]*grant{}, next: &refresh{done: make(chan struct{})},
	}
	t.adopt(nil, false)
	return t
}

// Bootstrap returns the configured token as the grid would hold it, or nil if there is none.
func (t *Tokens) Bootstrap() *journalpb.Token {
	if t.bootstrap == (pki.TokenHash{}) {
		return nil
	}
	return &journalpb.Token{Id: t.bootstrap.ID(), User: BootstrapUser, Operator: true, Hash: t.bootstrap[:]}
}

// Changed says that the grid's tokens may have changed. It does not block.
func (t *Tokens) Changed() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changed = time.Now()
	t.request()
}

func (t *Tokens) request() {
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// Run loads the tokens on demand until ctx ends, so an idle node loads nothing.
func (t *Tokens) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		}
		t.mu.Lock()
		current, began := t.next, time.Now()
		t.next = &refresh{done: make(chan struct{})}
		t.mu.Unlock()

		tokens, partial, err := t.load(ctx)
		t.mu.Lock()
		if current.err = err; err == nil {
			t.loaded = began
			t.adopt(tokens, partial)
		} else if t.changed.After(t.loaded) {
			t.request()
		}
		t.mu.Unlock()
		close(current.done)
		time.Sleep(refreshGap - time.Since(began))
	}
}

func (t *Tokens) adopt(tokens []*journalpb.Token, partial bool) {
	grants := t.grants
	if !partial {
		grants = make(map[pki.TokenHash]*grant, len(tokens)+1)
	}
	for _, token := range append([]*journalpb.Token{t.Bootstrap()}, tokens...) {
		if len(token.GetHash()) != len(pki.TokenHash{}) {
			continue
		}
		hash := pki.TokenHash(token.Hash)
		g := t.grants[hash]
		if g == nil {
			g = &grant{caller: Caller{User: token.User, Operator: token.Operator}}
			g.valid, g.revoke = context.WithCancel(context.Background())
		}
		if grants[hash] = g; token.Revoked {
			g.revoke()
		}
	}
	if partial {
		return
	}
	for hash, g := range t.grants {
		if grants[hash] == nil {
			g.revoke()
		}
	}
	t.grants = grants
}

// find returns a token's grant, or nil. Unless lastKnown is set, it trusts only a current table.
func (t *Tokens) find(ctx context.Context, hash pki.TokenHash, lastKnown bool) (*grant, error) {
	t.mu.Lock()
	g, age, next := t.grants[hash], time.Since(t.loaded), t.next
	trusted := g != nil && age < trustAge && !t.changed.After(t.loaded)
	if !trusted || age > refreshAge {
		t.request()
	}
	t.mu.Unlock()
	if trusted {
		return g, nil
	}
	select {
	case <-next.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if next.err != nil && (g == nil || !lastKnown) {
		return nil, next.err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.grants[hash], nil
}

// Authenticate passes on the requests that carry a valid token, with their Caller, and
// ends their contexts when it is revoked. A node that cannot reach a majority refuses
// all requests, except that for the paths given it goes by the tokens that it last knew.
func (t *Tokens) Authenticate(next http.Handler, lastKnownPaths ...string) http.Handler {
	failures := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, done, err := t.Identify(r.Context(), r.Header, slices.Contains(lastKnownPaths, r.URL.Path))
		if err != nil {
			if connect.CodeOf(err) == connect.CodeUnauthenticated {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			_ = failures.Write(w, r, err) // The caller has gone.
			return
		}
		defer done()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// Identify returns the context that Authenticate would pass on for those headers, and a function that ends it.
func (t *Tokens) Identify(ctx context.Context, header http.Header, lastKnown bool) (_ context.Context, done func(), _ error) {
	g, caller, err := t.identify(ctx, header, lastKnown)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, callerKey{}, caller))
	stop := context.AfterFunc(g.valid, func() { cancel(ErrRevoked) })
	return ctx, func() { stop(); cancel(nil) }, nil
}

func (t *Tokens) identify(ctx context.Context, header http.Header, lastKnown bool) (*grant, Caller, error) {
	refuse := func(code connect.Code, err error) (*grant, Caller, error) {
		return nil, Caller{}, connect.NewError(code, err)
	}
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return refuse(connect.CodeUnauthenticated, errors.New(`no token; send "Authorization: Bearer TOKEN", with the token from client.json`))
	}
	g, err := t.find(ctx, pki.HashToken(strings.TrimSpace(token)), lastKnown)
	user, acting := header[UserHeader]
	switch {
	case err != nil:
		return nil, Caller{}, err
	case g == nil:
		return refuse(connect.CodeUnauthenticated, errors.New("this cluster does not know the token; check client.json, or ask an operator for one"))
	case g.valid.Err() != nil:
		return refuse(connect.CodeUnauthenticated, ErrRevoked)
	case !acting:
		return g, g.caller, nil
	case !g.caller.Operator && user[0] != g.caller.User:
		return refuse(connect.CodePermissionDenied, errors.New("only an operator may act for another; leave out "+UserHeader))
	}
	if err := CheckUser(UserHeader, user[0]); err != nil {
		return refuse(connect.CodeInvalidArgument, err)
	}
	return g, Caller{User: user[0]}, nil
}
