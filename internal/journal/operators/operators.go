// Package operators remembers the operators' tokens on a journal node's disk. The grid holds all tokens, but answers only
// with a majority, and an operator is needed most when there is none.
//
// A token is never valid again once it is revoked, so what several nodes remember adds up, whichever of them was away.
package operators

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	fileName = "operators"
	format   = 1

	// peerWait is how long the other journal nodes have to answer.
	peerWait = 400 * time.Millisecond
	// deriveWait bounds the reading of the log, without which a node goes by what it has.
	deriveWait = 5 * time.Second
)

// Mesh reaches the other journal nodes.
type Mesh interface {
	ID() model.NodeID
	Call(ctx context.Context, to actor.Addr, request any) (any, error)
	Post(to actor.Addr, msg any)
}

// Config connects a book to its node.
type Config struct {
	Disk     disk.FS
	Mesh     Mesh
	Topology func() *journalpb.Topology
	// Derive returns the tokens that the node's log shows. It stands in for a file that is lost, or was never
	// written, as after a restore or an upgrade.
	Derive func(context.Context) ([]*journalpb.Token, error)
	Log    *slog.Logger
}

// Book is what one node remembers. It is safe for concurrent use.
type Book struct {
	Config
	flights singleflight.Group

	mu     sync.Mutex
	tokens map[string]*journalpb.Token
	// saved is what the disk has. It is nil until the node has heard from the grid or read its log.
	saved *journalpb.Operators
	// unreadable says that the log has been tried in vain.
	unreadable bool
}

// Open reads what the node's disk remembers. Spawn Start at PortOperators to share it.
func Open(cfg Config) *Book {
	b := &Book{Config: cfg, tokens: map[string]*journalpb.Token{}}
	saved := new(journalpb.Operators)
	if data, err := disk.ReadChecked(cfg.Disk, fileName); err == nil && proto.Unmarshal(data, saved) == nil && saved.Format == format {
		b.saved = saved
		b.add(saved.Tokens)
	}
	return b
}

// Forget deletes what a disk remembers, which must be of another cluster than its node now serves.
func Forget(files disk.FS) error {
	if err := files.Remove(fileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (b *Book) add(tokens []*journalpb.Token) {
	for _, token := range tokens {
		if token.Operator && !b.tokens[token.Id].GetRevoked() {
			b.tokens[token.Id] = token
		}
	}
}

func (b *Book) message() *journalpb.Operators {
	byID := func(a, b *journalpb.Token) int { return cmp.Compare(a.Id, b.Id) }
	return &journalpb.Operators{Format: format, Tokens: slices.SortedFunc(maps.Values(b.tokens), byID)}
}

func (b *Book) save() {
	next := b.message()
	if proto.Equal(next, b.saved) {
		return
	}
	if err := disk.WriteChecked(b.Disk, fileName, model.Marshal(next)); err != nil {
		b.Log.Warn("cannot save the operators' tokens", "error", err)
		// An old file would be believed, where the log would be read for a missing one.
		_ = Forget(b.Disk)
		return
	}
	b.saved = next
}

// Keep takes all the operators' tokens that the grid holds now. One that it lacks was given up in an accepted loss.
func (b *Book) Keep(tokens []*journalpb.Token) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.tokens, func(_ string, token *journalpb.Token) bool { return !token.Revoked })
	b.add(tokens)
	b.save()
}

// merge adds what a peer remembers, and returns the sum.
func (b *Book) merge(tokens []*journalpb.Token) *journalpb.Operators {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.add(tokens); b.saved != nil {
		b.save()
	}
	return b.message()
}

// complete reads the log if the node has no file.
func (b *Book) complete() {
	_, _, _ = b.flights.Do("derive", func() (any, error) {
		b.mu.Lock()
		known := b.saved != nil || b.unreadable
		b.mu.Unlock()
		if known {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), deriveWait)
		defer cancel()
		tokens, err := b.Derive(ctx)
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.unreadable = err != nil; b.unreadable {
			b.Log.Warn("cannot read the operators' tokens from the log", "error", err)
		} else {
			b.add(tokens)
			b.save()
		}
		return nil, nil
	})
}

// Recall exchanges what the node remembers with every journal node that is up, and returns the sum.
func (b *Book) Recall() []*journalpb.Token {
	b.complete()
	_, _, _ = b.flights.Do("exchange", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), peerWait)
		defer cancel()
		own := b.merge(nil)
		var asking sync.WaitGroup
		for _, node := range b.Topology().Nodes {
			if peer := model.NodeID(node.Id); peer != b.Mesh.ID() {
				asking.Go(func() {
					answer, _ := b.Mesh.Call(ctx, actor.Addr{Node: peer, Port: actor.PortOperators}, own) // One that is down adds nothing.
					theirs, _ := answer.(*journalpb.Operators)
					b.merge(theirs.GetTokens())
				})
			}
		}
		asking.Wait()
		return nil, nil
	})
	return b.merge(nil).Tokens
}

// Start is the start function of the actor at PortOperators.
func (b *Book) Start(actor.Env) actor.Actor { return answerer{b} }

type answerer struct{ *Book }

func (a answerer) Receive(from actor.Addr, msg any) {
	if theirs, ok := msg.(*journalpb.Operators); ok && from.Node.Role() == model.Journal {
		// Reading the log waits for other actors, which an actor must not.
		go func() {
			a.complete()
			a.Mesh.Post(from, a.merge(theirs.Tokens))
		}()
	}
}

func (answerer) Flush() {}
