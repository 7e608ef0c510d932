package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// GrowthHeader holds word that the cluster has grown. A client keeps the latest that it was given, and sends it with every request.
const GrowthHeader = "Reprise-Growth"

const growthCheckEvery = 250 * time.Millisecond

// growthGuard hands out word of the cluster's growth, and holds what comes back against the control lane.
// A journal node signs the word with its own key, so that no researcher, provider or removed machine can stop a sound node with it.
type growthGuard struct {
	*Gateway
	record *identity.Record
	unfit  func() error
	checks singleflight.Group

	mu sync.Mutex
	// own is the control lane's word, and text is how a header has it.
	own  *journalpb.Growth
	text string
	// shown is the word that waits for the control lane's answer.
	shown shownWords
}

// shownWords has the latest word under each certificate, so that a signer who turns out to be removed hides nobody else's.
type shownWords map[string]*journalpb.Growth

func (s shownWords) lacks(growth *journalpb.Growth) bool {
	return identity.Later(growth, s[string(growth.Certificate)])
}

func (s shownWords) add(growth *journalpb.Growth) {
	if s.lacks(growth) {
		s[string(growth.Certificate)] = growth
	}
}

// latest returns the latest word that counts, or nil.
func (s shownWords) latest(counts func(*journalpb.Growth) bool) (latest *journalpb.Growth) {
	for _, growth := range s {
		if identity.Later(growth, latest) && counts(growth) {
			latest = growth
		}
	}
	return latest
}

// forget drops the words that have been judged, and keeps any that came meanwhile.
func (s shownWords) forget(judged shownWords) {
	maps.DeleteFunc(s, func(certificate string, growth *journalpb.Growth) bool { return judged[certificate] == growth })
}

// Witness makes clients and other nodes witnesses of the cluster's growth, until stop is called, and tells clients its lineage. Call it before Serve.
// While unfit returns an error, the node refuses every call that needs a majority.
func (g *Gateway) Witness(record *identity.Record, unfit func() error) (stop func()) {
	guard := &growthGuard{Gateway: g, record: record, unfit: unfit, shown: shownWords{}}
	g.lineage = record.Lineage
	g.unfit = func() bool { return record.Outnumbered() != nil || unfit() != nil || guard.inDoubt() }
	g.growth = func() string {
		guard.mu.Lock()
		defer guard.mu.Unlock()
		return guard.text
	}
	record.Listen(func(growth *journalpb.Growth) {
		if guard.isNews(growth) && guard.genuine(growth, g.uplink.Topology()) {
			guard.hear(growth)
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	g.server.Handler = guard.wrap(ctx, g.server.Handler)
	var checking sync.WaitGroup
	checking.Go(func() {
		for ; ctx.Err() == nil; history.Sleep(ctx, growthCheckEvery) {
			guard.mu.Lock()
			told := max(guard.own.GetJournals(), record.Founders())
			guard.mu.Unlock()
			if guard.inDoubt() || identity.JournalsEver(g.uplink.Topology()) > told {
				_ = guard.check(ctx) // It is tried again.
			}
		}
	})
	return func() {
		cancel()
		checking.Wait()
	}
}

func (w *growthGuard) statement(growth *journalpb.Growth) string {
	name := w.record.Name()
	return fmt.Sprintf("growth %q %q 0 %d", name.Id, name.Lineage, growth.Journals)
}

// genuine reports whether word is this lineage's, and was given by a journal node that is still a member.
func (w *growthGuard) genuine(growth *journalpb.Growth, topology *journalpb.Topology) bool {
	if growth.Certificate != nil {
		signer := w.node.Credentials().Signer(w.statement(growth), growth.Signature, growth.Certificate)
		return signer != 0 && signer.Role() == model.Journal && !slices.Contains(topology.GetRemoved(), uint32(signer)) && (w.removed == nil || !w.removed(signer))
	}
	// Folders and archives hold the word of earlier releases. Every journal machine has its key, so it counts only while all are trusted.
	key := w.signer()
	if key == nil { // It is sealed, and the node that can open it has word of this release.
		return false
	}
	mac := hmac.New(sha256.New, key.Seed())
	mac.Write([]byte(w.statement(growth)))
	return hmac.Equal(growth.Signature, mac.Sum(nil)) &&
		int(identity.JournalsEver(topology)) == len(topology.Nodes) && len(topology.Unwanted)+len(topology.Revoked) == 0
}

// isNews spares the check of a signature for word that would change nothing.
func (w *growthGuard) isNews(growth *journalpb.Growth) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return identity.Later(growth, w.own) && w.shown.lacks(growth)
}

// hear takes genuine word that has been shown.
func (w *growthGuard) hear(growth *journalpb.Growth) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.shown.add(growth)
}

func (w *growthGuard) inDoubt() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.shown.latest(func(growth *journalpb.Growth) bool {
		return identity.Later(growth, w.own) && growth.Journals > identity.JournalsEver(w.uplink.Topology())
	}) != nil
}

// check asks the control lane how far the cluster has grown, and stops the node if that is less than it has been shown.
func (w *growthGuard) check(ctx context.Context) error {
	_, err, _ := w.checks.Do("", func() (any, error) {
		w.mu.Lock()
		shown := maps.Clone(w.shown)
		w.mu.Unlock()
		own, topology, err := w.ask(ctx)
		if err != nil {
			return nil, err
		}
		// The node may have heard a word before it knew that its signer was removed.
		if latest := shown.latest(func(growth *journalpb.Growth) bool { return w.genuine(growth, topology) }); identity.Later(latest, own) {
			return nil, w.record.Outgrown(latest)
		}
		w.record.Tell(own)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.own, w.text = own, base64.RawURLEncoding.EncodeToString(model.Marshal(own))
		w.shown.forget(shown)
		return nil, nil
	})
	return err
}

// ask returns the control lane's word. It reflects all that was saved before, so a node that is only behind is not taken for an old copy.
func (w *growthGuard) ask(ctx context.Context) (*journalpb.Growth, *journalpb.Topology, error) {
	now, err := w.uplink.Query(ctx, &journalpb.Query{})
	if err != nil {
		return nil, nil, err
	}
	sealed, err := uplink.AskLeader[*meshpb.Sealed](ctx, w.uplink, model.ControlLane, &meshpb.GetSealed{})
	if err != nil {
		return nil, nil, err
	}
	if sealed.Epoch < now.Epoch {
		return nil, nil, producer.NoMajority(model.ControlLane)
	}
	word := &journalpb.Growth{Journals: identity.JournalsEver(sealed.Topology), Lineage: w.record.Name().Lineage}
	word.Signature, word.Certificate, err = w.node.Credentials().Sign(w.statement(word))
	return word, sealed.Topology, err
}

func (w *growthGuard) wrap(ctx context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		public := strings.HasPrefix(r.URL.Path, "/reprise.v1.")
		refusal := w.record.Outnumbered()
		if refusal == nil && public && needsMajority(r) {
			refusal = w.unfit()
		}
		if refusal != nil && public {
			refuseHTTP(out, r, connect.NewError(connect.CodeUnavailable, refusal))
			return
		}
		w.mu.Lock()
		own, text := w.own, w.text
		w.mu.Unlock()
		if brought := r.Header.Get(GrowthHeader); brought != text {
			growth := new(journalpb.Growth)
			if data, err := base64.RawURLEncoding.DecodeString(brought); err != nil || proto.Unmarshal(data, growth) != nil {
				growth.Reset()
			}
			if identity.Later(growth, own) && (own != nil || w.isNews(growth)) && w.genuine(growth, w.uplink.Topology()) {
				w.hear(growth)
			} else if own != nil && (growth.Journals != own.Journals || growth.Lineage != own.Lineage || growth.Certificate == nil) {
				out.Header().Set(GrowthHeader, text)
			}
		}
		// Reading the journal is how nodes catch up.
		for public && needsMajority(r) && w.inDoubt() {
			if err := errors.Join(w.check(ctx), r.Context().Err()); err != nil {
				refuseHTTP(out, r, connect.NewError(connect.CodeUnavailable, w.explain(err)))
				return
			}
		}
		next.ServeHTTP(out, r)
	})
}
