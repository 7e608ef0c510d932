package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/operators"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

const (
	noticesEvery, mendNoticesEvery = 500 * time.Millisecond, 10 * time.Second
	// archiveWait is how long a round of notices is waited for.
	archiveWait = 2 * time.Second
	// confirmWait is how much longer a revocation waits for an archive that makes no progress, before it is called unarchived.
	confirmWait = 3 * time.Second
	// outOfTouchAfter this long without a new epoch, a node looks to the archive for what its peers cannot tell it.
	outOfTouchAfter = 1200 * time.Millisecond
)

// notices makes the archive a witness of what has been revoked and of how far the cluster has grown,
// for a journal node that has missed it and reaches no other.
type notices struct {
	*operators.Book
	members *access.Members
	record  *identity.Record
	// all holds every notice of refusals, once they have all been read.
	all atomic.Pointer[[]*journalpb.Topology]
	// rounds takes channels, each to be closed after the next round. It is nil without an archive.
	rounds chan chan struct{}
	// read says that the archive's notices have been taken.
	read atomic.Bool
	// asked counts the rounds that have been waited for, and posted is that count at the start of the last that succeeded.
	asked, posted atomic.Uint64
	// progress counts the notices that have been written or read.
	progress atomic.Uint64
	// researchers has their revoked tokens by id, which the book does not keep. Only a recovery needs them.
	researchers sync.Map
}

// revoked returns all the tokens that the node or the archive knows to be so.
func (n *notices) revoked() []*journalpb.Token {
	tokens := n.Revoked()
	for id, value := range n.researchers.Range {
		if token := value.(*journalpb.Token); bearer.Lapsed(token, time.Now().UnixNano()) {
			n.researchers.Delete(id)
		} else {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// Post implements access.Memory.
func (n *notices) Post(token *journalpb.Token) {
	n.researchers.Store(token.Id, token)
	n.awaitRound()
}

// later returns the node's refusals, or the archive's if they are later, together with those of other lineages.
func (n *notices) later() *access.Members {
	own, all := n.members.Topology(), n.allRefusals()
	latest := own
	if archived := reshape.LatestNotice(all, n.lineage()); archived.GetVersion() > own.Version {
		latest = proto.CloneOf(archived)
		latest.Heeded = own.Heeded
	}
	if latest = cmp.Or(reshape.Heed(latest, n.lineage(), all), latest); latest != own {
		return access.NewMembers(latest)
	}
	return n.members
}

func (n *notices) lineage() string { return archive.LineageOf(n.record.Name()) }

func (n *notices) allRefusals() []*journalpb.Topology {
	if all := n.all.Load(); all != nil {
		return *all
	}
	return nil
}

func (n *notices) removed(node model.NodeID) bool { return n.later().Removed(node) }

// refuses is for a node's certificate. One that the node itself knows to be removed is let in, to be told so.
func (n *notices) refuses(node model.NodeID, ends time.Time) bool {
	return n.later().Revoked(node, ends) || n.removed(node) && !n.members.Removed(node)
}

// Share implements access.Memory.
func (n *notices) Share() {
	_, _ = n.Recall(false) // Only the exchange matters.
	n.AwaitSaved()
	n.awaitRound()
}

// awaitRound gives up on an archive that does not answer.
func (n *notices) awaitRound() {
	if n.rounds == nil {
		return
	}
	n.asked.Add(1)
	done, giveUp := make(chan struct{}), time.After(archiveWait)
	select {
	case n.rounds <- done:
		awaitClosed(done, giveUp)
	case <-giveUp:
	}
}

// Unarchived implements access.Memory.
func (n *notices) Unarchived() bool {
	due, seen := n.asked.Load(), n.progress.Load()
	for end := time.Now().Add(confirmWait); n.posted.Load() < due && time.Now().Before(end); {
		time.Sleep(noticesEvery / 10)
		if now := n.progress.Load(); now != seen {
			seen, end = now, time.Now().Add(confirmWait)
		}
	}
	return n.posted.Load() < due
}

func awaitClosed(done <-chan struct{}, giveUp <-chan time.Time) {
	select {
	case <-done:
	case <-giveUp:
	}
}

// followNotices returns once the node has read them. Epoch gives the latest that it has heard of.
func (o *Options) followNotices(n *notices, epoch func() uint64) (stop func(), _ error) {
	if o.Cluster.Archive == "" {
		return func() {}, nil
	}
	kept, err := archive.Open(o.Cluster.ArchiveLocation())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	n.rounds = make(chan chan struct{})
	go func() {
		defer close(stopped)
		defer kept.Close()
		n.follow(ctx, o.board(kept), epoch)
	}()
	n.awaitRound()
	return func() {
		cancel()
		awaitClosed(stopped, time.After(archiveWait)) // No context ends the wait for a folder's server.
	}, nil
}

func (o *Options) board(kept *archive.Archive) *archive.Board {
	return kept.Board(o.identity, cmp.Or(o.Cluster.ID, o.Cluster.OperatorTokenHash))
}

// follow tries again after any error, which the archiver reports.
func (n *notices) follow(ctx context.Context, board *archive.Board, epoch func() uint64) {
	mended := time.Now()
	board.Progress = func() { n.progress.Add(1) }
	for known, moved, read := epoch(), time.Now(), false; ; {
		done := make(chan struct{})
		select {
		case done = <-n.rounds:
		case <-time.After(noticesEvery):
		case <-ctx.Done():
			return
		}
		if now := epoch(); now != known {
			known, moved = now, time.Now()
		}
		if !read || time.Since(moved) > outOfTouchAfter {
			posted, err := board.Read(ctx)
			read = err == nil
			if n.take(posted); read {
				n.all.Store(&posted.Refusals)
				n.read.Store(true)
			}
		}
		n.post(func() error { return board.Post(ctx, n.own()) })
		if close(done); time.Since(mended) > mendNoticesEvery {
			_, mended = board.Mend(ctx), time.Now()
		}
	}
}

func (n *notices) post(all func() error) {
	if asked := n.asked.Load(); all() == nil {
		n.posted.Store(asked)
	}
}

func (n *notices) own() archive.Notices {
	refusals := archive.RefusalsOf(n.lineage(), n.members.Topology())
	return archive.Notices{Refusals: []*journalpb.Topology{refusals}, Growth: n.record.Growth(), Tokens: n.revoked()}
}

func (n *notices) take(posted archive.Notices) {
	n.Revoke(posted.Tokens)
	for _, token := range posted.Tokens {
		if !token.Operator {
			n.researchers.Store(token.Id, token)
		}
	}
	n.record.HearFromArchive(posted.Growth)
}
