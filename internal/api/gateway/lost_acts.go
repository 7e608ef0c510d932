package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	lossActsFolder = "declared"
	// sameDeclarationFor outlasts a command's questions about one declaration.
	sameDeclarationFor = time.Minute
)

// lossActs journals who declared nodes lost. Other acts are saved before they take effect, but this one is what lets lane 0
// save anything. So no node heeds the word before the act is on its own disk, and each keeps it until one has journaled it.
type lossActs struct {
	g       *Gateway
	fs      disk.FS
	ctx     context.Context
	running sync.WaitGroup

	mu   sync.Mutex
	held map[string]*lossAct
}

type lossAct struct {
	// saved is done once lane 0 has the act, or the gateway stops.
	saved     context.Context
	noteSaved context.CancelFunc
	// own says that the operator has called this node, and refused that a leader has had no room for the act.
	own, refused atomic.Bool
}

// settled reports whether the command may end. A full journal must not hold up the repair.
func (a *lossAct) settled() bool { return a.saved.Err() != nil || a.refused.Load() }

func startLossActs(ctx context.Context, g *Gateway, fs disk.FS) *lossActs {
	if fs == nil {
		fs = disk.NewMem(0)
	}
	l := &lossActs{g: g, fs: fs, ctx: ctx, held: map[string]*lossAct{}}
	l.running.Go(func() {
		l.load()
		for {
			select {
			case <-ctx.Done():
				return
			case word := <-g.uplink.Losses:
				l.hear(word)
			}
		}
	})
	return l
}

func (l *lossActs) load() {
	names, err := l.fs.List(lossActsFolder)
	for _, name := range names {
		if path.Ext(name) == ".tmp" {
			continue
		}
		act := new(journalpb.Control)
		saved, failure := disk.ReadChecked(l.fs, path.Join(lossActsFolder, name))
		if failure == nil {
			failure = proto.Unmarshal(saved, act)
		}
		if err = errors.Join(err, failure); failure == nil {
			l.hold(act, false)
		}
	}
	if err != nil {
		l.g.log.Warn("cannot read who declared nodes lost", "error", err)
	}
}

func (l *lossActs) hear(word *meshpb.NodesLost) {
	if held := l.hold(word.Act, false); word.Journaled {
		held.noteSaved()
	}
	if len(word.Nodes) > 0 {
		l.g.node.Post(actor.Addr{Node: l.g.node.ID(), Port: actor.PortMain}, &meshpb.NodesLost{Nodes: word.Nodes})
	}
}

// hold returns once the act is on the disk, and has it journaled once however often it is repeated.
func (l *lossActs) hold(act *journalpb.Control, own bool) *lossAct {
	author, subject := act.GetAuthor(), act.GetChangeTopology()
	name := fmt.Sprintf("%s/%.16x", lossActsFolder, sha256.Sum256(fmt.Appendf(nil, "%q%q%q", author.GetUser(), author.GetTokenId(), subject)))
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.held[name]
	if held == nil {
		held = new(lossAct)
		held.saved, held.noteSaved = context.WithCancel(l.ctx)
		l.held[name] = held
		l.g.log.Info("an operator declares nodes lost", "user", author.GetUser(), "token_id", author.GetTokenId(), "request", subject)
		if err := disk.WriteChecked(l.fs, name, model.Marshal(act)); err != nil { // A full disk must not hold up the repair.
			l.g.log.Warn("cannot keep who declared nodes lost on this disk", "error", err)
		}
		if l.ctx.Err() == nil {
			l.running.Go(func() { l.journal(name, proto.CloneOf(act), held) })
		}
	}
	if own {
		held.own.Store(true)
	}
	return held
}

func (l *lossActs) journal(name string, act *journalpb.Control, held *lossAct) {
	l.awaitTurn(held)
	for packed := l.g.packControls(act.Author, []*journalpb.Control{act}); held.saved.Err() == nil; history.Sleep(held.saved, statusWait/2) {
		if _, err := l.g.uplink.SaveControls(held.saved, packed); err == nil {
			held.noteSaved()
			l.g.tellJournals(&meshpb.NodesLost{Act: act, Journaled: true})
		} else if !errors.Is(err, producer.ErrNoMajority) {
			held.refused.Store(true)
		}
	}
	if l.ctx.Err() != nil {
		return
	}
	if err := disk.Discard(l.fs, name); err != nil {
		l.g.log.Warn("cannot remove a journaled act, which will be journaled again at the next start", "error", err)
	}
	history.Sleep(l.ctx, sameDeclarationFor)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.held, name)
}

// awaitTurn lets the node that was called go first, and the others one by one while epochs pass, so that the act is listed once.
func (l *lossActs) awaitTurn(held *lossAct) {
	const look, epochsEach = 100 * time.Millisecond, 4 // An idle cluster's gateways hear of two epochs a second.
	place := slices.IndexFunc(l.g.uplink.Topology().Nodes, func(n *journalpb.JournalNode) bool { return model.NodeID(n.Id) == l.g.node.ID() })
	left, epoch := (max(place, 0)+1)*epochsEach, l.g.uplink.Jobs.Epoch()
	for ; left > 0 && !held.own.Load() && held.saved.Err() == nil; history.Sleep(held.saved, look) {
		if latest := l.g.uplink.Jobs.Epoch(); latest != epoch {
			left, epoch = left-1, latest
		}
	}
}
