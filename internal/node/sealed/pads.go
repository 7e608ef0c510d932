package sealed

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// Path is where a journal node's API port gives another its pad.
	Path    = "/reprise.journal.v1.Keys/Pad"
	padWait = 5 * time.Second
)

// ServeHTTP answers at Path. The caller refuses removed nodes and revoked certificates first.
func (b *Box) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	peer, err := pki.Peer(r.TLS)
	if err != nil || peer.Node.Role() != model.Journal {
		http.Error(w, "only a journal node has a pad", http.StatusForbidden)
	} else if kept, err := b.padOf(peer.Node); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	} else {
		_, _ = w.Write(kept) // The caller has gone.
	}
}

// padOf returns a pad only once it is on the disk.
func (b *Box) padOf(node model.NodeID) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	file, err := read(b.padsPath)
	if kept := file.ByNode[node.String()]; kept != nil || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return kept, err
	}
	fresh := make([]byte, len(pad{}))
	_, _ = rand.Read(fresh) // It never fails.
	file.ByNode[node.String()] = fresh
	return fresh, file.write(b.padsPath)
}

// Forget erases the pads of removed nodes.
func (b *Box) Forget(topology *journalpb.Topology) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	file, err := read(b.padsPath)
	if left := withoutRemoved(file.ByNode, topology); err == nil && len(left) < len(file.ByNode) {
		return stored{ByNode: left}.write(b.padsPath)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b *Box) take(from model.NodeID, given pad) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.given[from.String()] = given
}

// Asker fetches a box's pads.
type Asker struct {
	Box         *Box
	Credentials *pki.Credentials
	// lines has a *line for each node.
	lines sync.Map
}

type line struct {
	busy sync.Mutex
	over *http.Transport
}

// Ask returns at once, and the box has the pad when the node has answered. It is to be repeated, since a node that is rebuilt makes another.
func (a *Asker) Ask(ctx context.Context, node model.NodeID, address string) {
	found, known := a.lines.LoadOrStore(node, &line{over: a.Credentials.NodeTransport(node)})
	l := found.(*line)
	if !known {
		context.AfterFunc(ctx, l.over.CloseIdleConnections)
	}
	if l.busy.TryLock() {
		go func() {
			defer l.busy.Unlock()
			if given, ok := l.fetch(ctx, address); ok {
				a.Box.take(node, given)
			}
		}()
	}
}

func (l *line) fetch(ctx context.Context, address string) (given pad, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, padWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, nil)
	if err != nil {
		return given, false
	}
	response, err := l.over.RoundTrip(request)
	if err != nil {
		return given, false
	}
	defer response.Body.Close()
	_, err = io.ReadFull(response.Body, given[:])
	return given, err == nil && response.StatusCode == http.StatusOK
}
