package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
)

// Notices is what a journal node must know although it was away, and reaches no other.
type Notices struct {
	// Refusals are topologies with only their lineage, their version, and the nodes and keys that they refuse.
	Refusals []*journalpb.Topology
	// Growth is the latest word of it, or nil.
	Growth *journalpb.Growth
	// Tokens are revoked ones.
	Tokens []*journalpb.Token
}

// Board keeps notices in an archive, each as a small object that never changes. No history depends on them,
// and they lie outside every lineage, so that what one has revoked stays revoked in all.
// It is not safe for concurrent use.
type Board struct {
	// Progress may be nil. It is called, from any goroutine, for each notice that is new to the board, once that is written or read.
	Progress func()

	archive *Archive
	cluster Cluster
	folder  string
	// held has the objects that have been written or read, by name, and known is their sum.
	held  map[string]proto.Message
	known Notices
}

const (
	noticesPrefix = "notices-"
	mendedAtOnce  = 32
	// NoticesAtOnce is how many are written or read side by side. They are small, and people wait for them.
	NoticesAtOnce = 64
)

// noticeName matches no temporary file.
var noticeName = regexp.MustCompile(`^(refusals|growth|token)[-_][0-9A-Za-z_-]+$`)

// Board returns a cluster's notices. Scope keeps apart those of clusters that have the same name, as all of earlier releases do.
func (a *Archive) Board(cluster Cluster, scope string) *Board {
	return &Board{archive: a, cluster: cluster, folder: fmt.Sprintf("%s%016x/", noticesPrefix, model.Checksum([]byte(scope))), held: map[string]proto.Message{}}
}

// Revocations returns the tokens that the archive has notices of.
func (a *Archive) Revocations(ctx context.Context) ([]*journalpb.Token, error) {
	return noticesOfAll[journalpb.Token](ctx, a, "token-")
}

// Refusals returns the archive's notices of removed nodes and revoked keys.
func (a *Archive) Refusals(ctx context.Context) ([]*journalpb.Topology, error) {
	notices, err := noticesOfAll[journalpb.Topology](ctx, a, "refusals-")
	for _, notice := range notices {
		notice.Lineage = cmp.Or(notice.Lineage, Root)
	}
	return notices, err
}

// noticesOfAll returns those of one kind. It takes those of every scope, since the configuration may be lost.
func noticesOfAll[T any, Notice interface {
	*T
	proto.Message
}](ctx context.Context, a *Archive, kind string) (notices []Notice, _ error) {
	scopes, err := a.list(ctx, noticesPrefix)
	for _, scope := range scopes {
		prefix := noticesPrefix + scope + "/" + kind
		ids, err := a.list(ctx, prefix)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			notice := Notice(new(T))
			if err := a.readMessage(ctx, prefix+id, notice); errors.Is(err, ErrMissing) || errors.Is(err, errDamaged) {
				slog.Warn("the notice of a revocation or a removal cannot be read; check that the restored cluster has it", "notice", kind+id)
			} else if err != nil {
				return nil, a.unreadable(err)
			} else {
				notices = append(notices, notice)
			}
		}
	}
	return notices, err
}

// InheritRevocations posts those of the archive that a cluster is restored from, whose history may lack them.
func (a *Archive) InheritRevocations(ctx context.Context, scope string, tokens []*journalpb.Token) (err error) {
	for i := 0; err == nil && i < len(tokens); i++ {
		err = a.ensureMessage(ctx, a.Board(nil, scope).folder+"token-"+tokens[i].Id, tokens[i], new(journalpb.Token))
	}
	return err
}

// Mend reads a few of the notices that the archive has had, and writes again those that are lost.
func (b *Board) Mend(ctx context.Context) error {
	ctx = store.Steady(ctx)
	var steps []func() error
	for name, notice := range b.held { // Each call draws others.
		if token, _ := notice.(*journalpb.Token); token != nil && bearer.Lapsed(token, time.Now().UnixNano()) {
			continue
		}
		steps = append(steps, func() error {
			err := b.archive.readMessage(ctx, b.folder+name, notice.ProtoReflect().New().Interface())
			if IsLoss(err) {
				_, err = b.write(ctx, name, notice)
			}
			return err
		})
		if len(steps) == mendedAtOnce {
			break
		}
	}
	return b.archive.togetherUpTo(mendedAtOnce, steps)
}

// takeAll gets notices side by side, and takes those that it has got, even if another has failed. One that is nil is passed over.
func (b *Board) takeAll(names []string, get func(name string) (proto.Message, error)) error {
	got, steps := make([]proto.Message, len(names)), make([]func() error, len(names))
	for i, name := range names {
		steps[i] = func() error {
			notice, err := get(name)
			if err == nil && notice != nil {
				if got[i] = notice; b.Progress != nil {
					b.Progress()
				}
			}
			return err
		}
	}
	err := b.archive.togetherUpTo(NoticesAtOnce, steps)
	for i, notice := range got {
		if notice != nil {
			b.take(names[i], notice)
		}
	}
	return err
}

func (b *Board) write(ctx context.Context, name string, notice proto.Message) (stored proto.Message, _ error) {
	if standing, err := b.archive.Belongs(ctx, b.cluster); err != nil {
		return nil, err
	} else if !standing.Named {
		return nil, ErrUnclaimed
	}
	stored = notice.ProtoReflect().New().Interface()
	return stored, b.archive.ensureMessage(ctx, b.folder+name, notice, stored)
}

// Post writes those of the notices that the archive is not known to have, and deletes those of lapsed tokens. With neither, it makes no request.
func (b *Board) Post(ctx context.Context, own Notices) error {
	ctx = store.Steady(ctx)
	news := map[string]proto.Message{}
	for _, r := range own.Refusals {
		if last := reshape.LatestNotice(b.known.Refusals, r.Lineage); r.Version > last.GetVersion() && !sameRefusals(r, last) {
			news[fmt.Sprintf("refusals-%020d-%s", r.Version, r.Lineage)] = r
		}
	}
	if g := own.Growth; g != nil && !b.cluster.Blank() {
		news[fmt.Sprintf("%s%010d", b.growthPrefix(), g.Journals)] = g
	}
	for _, token := range own.Tokens {
		news["token-"+token.Id] = token
	}
	maps.DeleteFunc(news, func(name string, _ proto.Message) bool { return b.held[name] != nil })
	if err := b.takeAll(slices.Sorted(maps.Keys(news)), func(name string) (proto.Message, error) { return b.write(ctx, name, news[name]) }); err != nil {
		return err
	}
	_ = b.dropLapsed(ctx) // The next call tries again, and no notice is the less posted.
	return nil
}

// dropLapsed deletes one notice at a time, so that a revocation never waits for many.
func (b *Board) dropLapsed(ctx context.Context) error {
	now := time.Now().UnixNano()
	at := slices.IndexFunc(b.known.Tokens, func(t *journalpb.Token) bool { return bearer.Lapsed(t, now) })
	if at < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	name := "token-" + b.known.Tokens[at].Id
	if err := b.archive.store.Delete(ctx, b.folder+name); err != nil {
		return err
	}
	delete(b.held, name)
	b.known.Tokens = slices.Concat(b.known.Tokens[:at], b.known.Tokens[at+1:])
	return nil
}

// growthPrefix begins the names of the lineage's own word of growth, which says nothing of another's.
func (b *Board) growthPrefix() string {
	if lineage := LineageOf(b.cluster.Name()); lineage != Root {
		return "growth_" + lineage + "-"
	}
	return "growth-"
}

// RefusalsOf returns a topology's notice.
func RefusalsOf(lineage string, t *journalpb.Topology) *journalpb.Topology {
	return &journalpb.Topology{Lineage: lineage, Version: t.GetVersion(), Removed: t.GetRemoved(), Unwanted: t.GetUnwanted(), Revoked: t.GetRevoked()}
}

func sameRefusals(a, b *journalpb.Topology) bool {
	a, b = RefusalsOf("", a), RefusalsOf("", b)
	a.Version = b.Version
	return proto.Equal(a, b)
}

// Read returns all that has been posted. An archive that does not bear the cluster's name has nothing.
func (b *Board) Read(ctx context.Context) (Notices, error) {
	ctx = store.Steady(ctx)
	if standing, err := b.archive.Belongs(ctx, b.cluster); err != nil || !standing.Named {
		return b.known, err
	}
	names, err := b.archive.list(ctx, b.folder)
	names = slices.DeleteFunc(names, func(name string) bool {
		kind := noticeName.FindStringSubmatch(name)
		return kind == nil || b.held[name] != nil || kind[1] == "growth" && (b.cluster.Blank() || !strings.HasPrefix(name, b.growthPrefix()))
	})
	unread := b.takeAll(names, func(name string) (proto.Message, error) {
		kind := noticeName.FindStringSubmatch(name)[1]
		notice := map[string]proto.Message{"refusals": new(journalpb.Topology), "growth": new(journalpb.Growth), "token": new(journalpb.Token)}[kind]
		if err := b.archive.readMessage(ctx, b.folder+name, notice); errors.Is(err, errDamaged) {
			return nil, nil // A node that knows what it said writes it again.
		} else if err != nil {
			return nil, b.archive.unreadable(err)
		}
		return notice, nil
	})
	return b.known, cmp.Or(unread, err)
}

func (b *Board) take(name string, notice proto.Message) {
	b.held[name] = proto.Clone(notice)
	switch notice := notice.(type) {
	case *journalpb.Topology:
		notice.Lineage = cmp.Or(notice.Lineage, Root)
		b.known.Refusals = append(b.known.Refusals, notice)
	case *journalpb.Growth:
		if notice.Journals > b.known.Growth.GetJournals() {
			b.known.Growth = notice
		}
	case *journalpb.Token:
		notice.Revoked = true // Its writer may have had the token as it was before.
		b.known.Tokens = append(b.known.Tokens, notice)
	}
}
