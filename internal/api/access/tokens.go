package access

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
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
	// refreshGap bounds the load that unknown tokens, or one token's wrong renewal keys, can put on the grid.
	refreshGap = 25 * time.Millisecond
)

// ErrRevoked is the cause with which a request's context ends when its token is revoked.
var ErrRevoked = errors.New("the token has been revoked; ask an operator for a new one")

// ErrUnconfirmed is the cause with which it ends when its node can no longer tell whether that is so.
var ErrUnconfirmed = errors.New("this node has not heard from a majority that the token is still valid; retry the same request at another node")

// Memory is what a node knows the operators by while it cannot reach a majority, also after a restart.
type Memory interface {
	// Keep is given all the operators' tokens that the grid holds, whenever they may have changed.
	Keep([]*journalpb.Token)
	// Recall shares those with the journal nodes that are up, and returns what all remember between them.
	// It fails if they may have forgotten, so that even the bootstrap token may be revoked. For the
	// status, which an operator needs in founding a cluster, it fails only if they are known to have.
	Recall(forStatus bool) ([]*journalpb.Token, error)
	// Share tells the journal nodes that are up, and the archive, what it has been given. It waits for none of them for long.
	Share()
	// Post tells the archive of a researcher's token that has been revoked. It does not wait for long.
	Post(*journalpb.Token)
	// Unarchived reports whether the archive lacks some of what Share and Post were to tell it, even after a few seconds more.
	Unarchived() bool
}

// Tokens is a node's copy of the grid's tokens. It is safe for concurrent use.
type Tokens struct {
	bootstrap pki.TokenHash
	load      Load
	wake      chan struct{}
	jobs      *jobTokens
	renew     Renew
	renewing  singleflight.Group
	// Refused is told of each request that Authenticate turns away, and of its author if that is known. It may be nil.
	Refused func(context.Context, *reprisev1.Author, error)

	mu     sync.Mutex
	grants map[pki.TokenHash]*grant
	// loaded is when the latest successful load began, and changed is the latest news of a change.
	loaded, changed time.Time
	// next is the load that has yet to begin, and running the one under way, or nil.
	next, running *refresh
	// memory may be nil. kept says that it has been given the grid's tokens.
	memory Memory
	kept   bool
}

type grant struct {
	// token is nil for the bootstrap token, until the grid holds it.
	token  atomic.Pointer[journalpb.Token]
	id     string
	caller Caller
	plain  bool
	valid  context.Context
	end    context.CancelCauseFunc

	renewals *rate.Limiter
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

// Remember gives the table a memory, before any request is served.
func (t *Tokens) Remember(memory Memory) {
	t.mu.Lock()
	t.memory = memory
	t.mu.Unlock()
	t.Changed()
}

// Spread returns once the archive and the journal nodes that are up remember the operators' tokens as they are now, as far as it can see to that.
func (t *Tokens) Spread(ctx context.Context) {
	t.mu.Lock()
	next, memory := t.next, t.memory
	t.changed = time.Now()
	t.request()
	t.mu.Unlock()
	select {
	case <-next.done:
		if memory != nil {
			memory.Share()
		}
	case <-ctx.Done():
	}
}

// Revoked is given a token whose revocation has been saved. It returns once that would outlast a recovery, as far as it can see to that.
func (t *Tokens) Revoked(ctx context.Context, token *journalpb.Token) {
	t.mu.Lock()
	memory := t.memory
	t.mu.Unlock()
	if memory != nil && (!token.Operator || token.WithUser) {
		memory.Post(token)
	}
	if token.Operator {
		t.Spread(ctx)
	}
}

// Unarchived follows Revoked, and reports whether a restore would undo a revocation.
func (t *Tokens) Unarchived() bool {
	t.mu.Lock()
	memory := t.memory
	t.mu.Unlock()
	return memory != nil && memory.Unarchived()
}

// Bootstrap returns the configured token as the grid would hold it, or nil if there is none.
func (t *Tokens) Bootstrap() *journalpb.Token {
	if t.bootstrap == (pki.TokenHash{}) {
		return nil
	}
	return FirstToken(t.bootstrap)
}

// FirstToken returns a first operator's token as the grid would hold it.
func FirstToken(hash pki.TokenHash) *journalpb.Token {
	return &journalpb.Token{Id: hash.ID(), User: BootstrapUser, Operator: true, Hash: hash[:]}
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

// Run loads the tokens on demand until ctx ends, so a node with no open request loads nothing.
func (t *Tokens) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		}
		t.mu.Lock()
		current, began := t.next, time.Now()
		t.next, t.running = &refresh{done: make(chan struct{})}, current
		t.mu.Unlock()

		tokens, partial, err := t.load(ctx)
		t.mu.Lock()
		if current.err, t.running = err, nil; err == nil {
			t.loaded = began
			t.adopt(tokens, partial)
		} else if t.changed.After(t.loaded) {
			t.request()
		}
		t.mu.Unlock()
		if err == nil {
			t.keep(!partial || slices.ContainsFunc(tokens, (*journalpb.Token).GetOperator))
		}
		close(current.done)
		time.Sleep(refreshGap - time.Since(began))
	}
}

func (t *Tokens) keep(changed bool) {
	t.mu.Lock()
	memory := t.memory
	if memory == nil || t.kept && !changed {
		t.mu.Unlock()
		return
	}
	var operators []*journalpb.Token
	for _, g := range t.grants {
		if token := g.token.Load(); token.GetOperator() {
			operators = append(operators, token)
		}
	}
	t.kept = true
	t.mu.Unlock()
	memory.Keep(operators)
}

func newGrant(token *journalpb.Token) *grant {
	g := &grant{id: token.Id, caller: holderOf(token), plain: token.Login == nil, renewals: rate.NewLimiter(rate.Every(refreshGap), 1)}
	if g.valid, g.end = context.WithCancelCause(context.Background()); token.Revoked {
		g.end(ErrRevoked)
	}
	return g
}

func (t *Tokens) adopt(tokens []*journalpb.Token, partial bool) {
	grants := t.grants
	if !partial {
		grants = make(map[pki.TokenHash]*grant, len(tokens)+1)
	}
	for i, token := range append([]*journalpb.Token{t.Bootstrap()}, tokens...) {
		if len(token.GetHash()) != len(pki.TokenHash{}) {
			continue
		}
		hash := pki.TokenHash(token.Hash)
		g := t.grants[hash]
		if g == nil {
			g = newGrant(token)
		}
		// A renewal may have brought a later step than a load does.
		if i > 0 && token.Login.GetRevision() >= g.token.Load().GetLogin().GetRevision() {
			if token.Login != nil && g.caller != holderOf(token) && g.valid.Err() == nil {
				g.end(ErrUnconfirmed) // Open requests start again, in the new role.
				g = newGrant(token)
			}
			g.token.Store(bearer.Listed(token))
		}
		if grants[hash] = g; token.Revoked {
			g.end(ErrRevoked)
		}
	}
	if partial {
		return
	}
	for hash, g := range t.grants {
		if grants[hash] == nil {
			g.end(ErrRevoked)
		}
	}
	t.grants = grants
}

// Look returns what the grid holds of a token, valid or not, or else nil. Like Authenticate, it is safe to offer to strangers.
func (t *Tokens) Look(ctx context.Context, token string) (*journalpb.Token, error) {
	g, _, err := t.find(ctx, pki.HashToken(token), false, false)
	if g == nil {
		return nil, err
	}
	return g.token.Load(), nil
}

// find returns a token's grant, or nil, and when that was last known to be so. Unless lastKnown is set, it trusts only a current table.
func (t *Tokens) find(ctx context.Context, hash pki.TokenHash, lastKnown, forStatus bool) (*grant, time.Time, error) {
	t.mu.Lock()
	g, loaded, running, next, memory := t.grants[hash], t.loaded, t.running, t.next, t.memory
	trusted := g != nil && time.Since(loaded) < trustAge && !t.changed.After(loaded)
	if !trusted || time.Since(loaded) > refreshAge {
		t.request()
	}
	t.mu.Unlock()
	if trusted {
		return g, loaded, nil
	}
	if lastKnown {
		running = nil // Its failure would not be a refusal.
	}
	if err := await(ctx, running, next); err != nil {
		return nil, loaded, err
	}
	t.mu.Lock()
	g = t.grants[hash]
	t.mu.Unlock()
	if next.err != nil && lastKnown && memory != nil {
		remembered, err := memory.Recall(forStatus)
		if err != nil {
			return nil, loaded, connect.NewError(connect.CodeUnavailable, err)
		}
		for _, token := range remembered {
			if bytes.Equal(token.Hash, hash[:]) && (g == nil || token.Revoked) {
				g = newGrant(token)
				g.token.Store(token)
			}
		}
	}
	if next.err != nil && (g == nil || !lastKnown) {
		return nil, loaded, next.err
	}
	return g, time.Now(), nil
}

// await waits for the next load. If the one before it fails, which may be nil, it gives up once
// it has waited as long as any request would for a majority, and does not sit through both.
func await(ctx context.Context, running, next *refresh) error {
	patience := time.After(producer.Patience)
	var ended <-chan struct{}
	for {
		select {
		case <-next.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-patience:
			if running != nil {
				ended = running.done
			}
		case <-ended:
			if ended = nil; running.err != nil {
				return running.err
			}
		}
	}
}

// watch keeps the table current for an open request, whose token was valid at that time, and ends the request if it cannot.
func (t *Tokens) watch(ctx context.Context, end context.CancelCauseFunc, confirmed time.Time) (stop func() bool) {
	// Most requests are over before there is anything to do.
	return time.AfterFunc(min(refreshAge, trustAge-time.Since(confirmed)), func() {
		for {
			t.mu.Lock()
			age := time.Since(t.loaded)
			t.mu.Unlock()
			left := trustAge - min(age, time.Since(confirmed))
			if left <= 0 {
				end(ErrUnconfirmed)
				return
			}
			wait := refreshAge - age
			if wait <= 0 {
				wait = refreshAge
				t.request()
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(min(wait, left)):
			}
		}
	}).Stop
}
