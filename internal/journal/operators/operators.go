// Package operators remembers the operators' tokens on a journal node's disk. The grid holds all tokens, but answers only
// with a majority, and an operator is needed most when there is none.
//
// A token is never valid again once it is revoked, so what several nodes remember adds up, whichever of them was away.
package operators

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	fileName = "operators"
	format   = 1

	// peerWait is how long the other journal nodes have to answer.
	peerWait = 400 * time.Millisecond
	// deriveWait bounds the reading of the log, without which a node goes by what it has.
	deriveWait = 5 * time.Second
)

// ErrNoLog is Derive's error on a node that holds nothing of the control lane.
var ErrNoLog = errors.New("the node has no log of the control lane")

var errBlank = errors.New("this node has no majority, and its disk is new or empty, so it cannot tell what has been revoked; " +
	"start the other journal nodes, and check each one's data folder. If the cluster is new, `reprise cluster wait` founds it")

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
	// Blank says that the node began with an empty disk, and is not founding its cluster.
	Blank bool
	Log   *slog.Logger
}

// Book is what one node remembers. It is safe for concurrent use.
type Book struct {
	Config
	flights singleflight.Group
	saving  disk.Background

	mu     sync.Mutex
	tokens map[string]*journalpb.Token
	// informed says that those come from the file, the grid, the log, or a peer that had them so.
	informed bool
	// saved is what the disk has or is being given, if anything.
	saved *journalpb.Operators
	// unreadable says that the log has been tried in vain.
	unreadable bool
	closed     bool
}

// Open reads what the node's disk remembers. Spawn Start at PortOperators to share it.
func Open(cfg Config) *Book {
	b := &Book{Config: cfg, tokens: map[string]*journalpb.Token{}}
	saved := new(journalpb.Operators)
	if data, err := disk.ReadChecked(cfg.Disk, fileName); err == nil && proto.Unmarshal(data, saved) == nil && saved.Format == format {
		b.saved, b.informed = saved, true
		b.add(saved.Tokens)
	}
	return b
}

// Forget deletes what a disk remembers, which must be of another cluster than its node now serves.
func Forget(files disk.FS) error {
	return disk.Discard(files, fileName)
}

func (b *Book) add(tokens []*journalpb.Token) {
	for _, token := range tokens {
		if old := b.tokens[token.Id]; token.Operator && !old.GetRevoked() && (token.Revoked || token.Login.GetRevision() >= old.GetLogin().GetRevision()) {
			b.tokens[token.Id] = token
		}
	}
	maps.DeleteFunc(b.tokens, func(_ string, token *journalpb.Token) bool { return bearer.Lapsed(token, time.Now().UnixNano()) })
}

// message is empty, without even a format, if the node is not informed.
func (b *Book) message() *journalpb.Operators {
	if !b.informed {
		return new(journalpb.Operators)
	}
	return &journalpb.Operators{Format: format, Tokens: b.sorted()}
}

func (b *Book) sorted() []*journalpb.Token {
	return slices.SortedFunc(maps.Values(b.tokens), func(a, b *journalpb.Token) int { return cmp.Compare(a.Id, b.Id) })
}

// learn adds tokens from a source that is informed, and saves the sum.
func (b *Book) learn(tokens []*journalpb.Token) {
	b.add(tokens)
	b.informed = true
	next := b.message()
	if b.closed || proto.Equal(next, b.saved) {
		return
	}
	b.saved = next
	b.saving.Do(func() {
		if err := disk.WriteChecked(b.Disk, fileName, model.Marshal(next)); err != nil {
			b.Log.Warn("cannot save the operators' tokens", "error", err)
			// An old file would be believed, where the log would be read for a missing one.
			_ = Forget(b.Disk)
			b.mu.Lock()
			defer b.mu.Unlock()
			b.saved = nil
		}
	})
}

// Close waits for the disk, which is given nothing afterwards.
func (b *Book) Close() {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	b.saving.Wait(nil)
}

// AwaitSaved returns once the disk has what the node remembers, or counts as stuck.
func (b *Book) AwaitSaved() {
	ctx, cancel := context.WithTimeout(context.Background(), stall.Limit)
	defer cancel()
	b.saving.Wait(ctx.Done())
}

// Keep takes all the operators' tokens that the grid holds now. One that it lacks was given up in an accepted loss.
func (b *Book) Keep(tokens []*journalpb.Token) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.tokens, func(_ string, token *journalpb.Token) bool { return !token.Revoked })
	b.learn(tokens)
	b.flights.Forget("exchange") // One that is under way does not carry these.
}

// Revoked returns the tokens that the node knows to be so, also if it knows of no others.
func (b *Book) Revoked() []*journalpb.Token {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(b.sorted(), func(token *journalpb.Token) bool { return !token.Revoked })
}

// Revoke adds revoked tokens from a source that may know of only some, and so leaves an uninformed node as it is.
func (b *Book) Revoke(tokens []*journalpb.Token) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(tokens)
}

// merge adds what a peer remembers, and returns the sum.
func (b *Book) merge(theirs *journalpb.Operators) *journalpb.Operators {
	b.mu.Lock()
	defer b.mu.Unlock()
	if theirs.GetFormat() != 0 {
		b.learn(theirs.Tokens)
	}
	return b.message()
}

// complete reads the log if the node has no file.
func (b *Book) complete() {
	_, _, _ = b.flights.Do("derive", func() (any, error) {
		b.mu.Lock()
		known := b.informed || b.unreadable
		b.mu.Unlock()
		if known {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), deriveWait)
		defer cancel()
		tokens, err := b.Derive(ctx)
		b.mu.Lock()
		defer b.mu.Unlock()
		if err == nil {
			b.learn(tokens)
		} else if b.unreadable = !errors.Is(err, ErrNoLog); b.unreadable {
			b.Log.Warn("cannot read the operators' tokens from the log", "error", err)
		}
		return nil, nil
	})
}

// Recall exchanges what the node remembers with every journal node that is up, and returns the sum.
// It fails if none of them is informed, unless they are a majority, as at a founding. A node of a cluster that
// may be new still tells its status, which shows no more than its configuration and who is up.
func (b *Book) Recall(forStatus bool) ([]*journalpb.Token, error) {
	b.complete()
	most, _, _ := b.flights.Do("exchange", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), peerWait)
		defer cancel()
		own, nodes := b.merge(nil), b.Topology().Nodes
		var (
			asking  sync.WaitGroup
			answers atomic.Int64
		)
		for _, node := range nodes {
			if peer := model.NodeID(node.Id); peer != b.Mesh.ID() {
				asking.Go(func() {
					answer, _ := b.Mesh.Call(ctx, actor.Addr{Node: peer, Port: actor.PortOperators}, own) // One that is down adds nothing.
					if theirs, ok := answer.(*journalpb.Operators); ok {
						b.merge(theirs)
						answers.Add(1)
					}
				})
			}
		}
		asking.Wait()
		return 2*(1+int(answers.Load())) > len(nodes), nil
	})
	sum := b.merge(nil)
	if sum.Format == 0 && most != true && (b.Blank || !forStatus) {
		return nil, errBlank
	}
	return sum.Tokens, nil
}

// Start is the start function of the actor at PortOperators.
func (b *Book) Start(actor.Env) actor.Actor { return answerer{b} }

type answerer struct{ *Book }

func (a answerer) Receive(from actor.Addr, msg any) {
	if theirs, ok := msg.(*journalpb.Operators); ok && from.Node.Role() == model.Journal {
		// Reading the log waits for other actors, which an actor must not.
		go func() {
			a.complete()
			sum := a.merge(theirs)
			a.AwaitSaved()
			a.Mesh.Post(from, sum)
		}()
	}
}

func (answerer) Flush() {}
