// Package archive keeps the journal's closed segments in a store, so that logs can let them go.
//
// The order is what makes that safe. A segment's object is written, made durable
// and read back whole; only then is its receipt written; and a replica compacts
// its log only past segments that it has just read whole and found to match its
// own. Nothing sound is ever changed or deleted.
//
// Each founding, recovery and restore begins a lineage, which writes only under its own prefix, and reads its earlier
// segments from its parent. So no node can spoil another history than its own.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// requestTimeout bounds each request but those for a whole object.
	requestTimeout  = time.Minute
	cachedReceipts  = 256
	cachedFrames    = 8
	cachedTimelines = 4
	originKey       = "origin"
)

var (
	// ErrMissing marks a segment that the archive does not hold.
	ErrMissing = store.ErrMissing
	// ErrHung marks a call to a folder that is silent.
	ErrHung = store.ErrHung
	// errDamaged marks an object that is not as it was written.
	errDamaged = history.ErrDamaged
)

// Archive is one lineage's view of an open archive. It is safe for concurrent use.
type Archive struct {
	location  string
	store     store.Store
	receipts  *lru.Cache[string, *historypb.Receipt]
	frames    *lru.Cache[frameID, [][]byte]
	timelines *lru.Cache[string, *historypb.Timeline]
	// reader, if set, is the cluster that must own it. Without one, lineage says which is read.
	reader  Cluster
	lineage string
	// pin, if set, says which earlier state of the lineage is read.
	pin *historypb.Origin
	// lost has the segments whose loss the operator has accepted.
	lost []*historypb.Hole
	// isCopy says that a restore has copied the lineage into the archive of its heir, which alone reads it.
	isCopy bool
	// heirs has the lineages whose origins have led to this one, each after its location.
	heirs []string

	mu sync.Mutex
	// found says that the lineage has been seen to hold something, so that origin and parent are known.
	found  bool
	origin *historypb.Origin
	parent *Archive
	// former are the parents that a copy has replaced. Reads may still be under way in them.
	former []*Archive
	forks  map[model.LaneID][]*historypb.Fork
}

// Open returns the root lineage of the archive in a folder, or at an s3:// URL. It makes no request,
// so a node starts while its archive is down.
func Open(location string) (*Archive, error) { return OpenLineage(location, Root) }

// OpenLineage is Open for any lineage.
func OpenLineage(location, lineage string) (*Archive, error) {
	objects, err := store.Open(location)
	if err != nil {
		return nil, err
	}
	a := &Archive{location: objects.Location(), store: objects, lineage: lineage, forks: map[model.LaneID][]*historypb.Fork{}}
	// The only error is for a size that is not positive.
	a.receipts, _ = lru.New[string, *historypb.Receipt](cachedReceipts)
	a.timelines, _ = lru.New[string, *historypb.Timeline](cachedTimelines)
	a.frames, _ = lru.New[frameID, [][]byte](cachedFrames)
	return a, nil
}

// Location returns the archive's URL, or the absolute path of its folder.
func (a *Archive) Location() string { return a.location }

// IsFolder reports whether it is one. Its reads then end with ErrHung if it is silent, and need no time limit.
func (a *Archive) IsFolder() bool { return filepath.IsAbs(a.location) }

// Width is how many small reads are worth making at once.
func (a *Archive) Width() int { return a.store.Width() }

// Close releases the archive's connections.
func (a *Archive) Close() error {
	a.mu.Lock()
	parents := append(slices.Clip(a.former), a.parent)
	a.mu.Unlock()
	err := a.store.Close()
	for _, parent := range parents {
		if parent != nil {
			err = errors.Join(parent.Close(), err)
		}
	}
	return err
}

// Lineage returns the one that is read.
func (a *Archive) Lineage() string {
	if a.reader != nil {
		return LineageOf(a.reader.Name())
	}
	return a.lineage
}

// key returns the name of one of the lineage's objects.
func (a *Archive) key(name string) string { return prefixOf(a.Lineage()) + name }

// connect reads where the lineage's history begins. It looks again each time
// while there is nothing, since the archive may be a folder that is not mounted yet.
func (a *Archive) connect(ctx context.Context) error {
	a.mu.Lock()
	found := a.found
	a.mu.Unlock()
	if found {
		return nil
	}
	if a.reader != nil && a.reader.Blank() {
		return a.unreadable(errors.New("this node has yet to learn its lineage"))
	}
	ctx = store.Steady(ctx)
	if found, err := a.holds(ctx, a.Lineage()); err != nil || !found && a.Lineage() == Root {
		return err
	} else if !found {
		return a.unreadable(fmt.Errorf("lineage %s %w", a.Lineage(), ErrUnclaimed))
	}
	origin, err := a.originOf(ctx, a.Lineage())
	var parent *Archive
	if err == nil && origin != nil && !origin.Founded {
		parent, err = a.openInherited(ctx, origin)
	}
	if slices.ContainsFunc(a.lost, IsOrigin) {
		if parent != nil {
			parent.lost = append(slices.Clip(parent.lost), new(historypb.Hole))
			err = parent.connect(ctx)
		}
		if endsDescent(err) {
			origin, parent, err = nil, nil, nil
		}
	}
	if err != nil {
		return a.unreadable(err)
	} else if err := a.Foreign(ctx); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.found {
		a.found, a.origin, a.parent = true, origin, parent
		clear(a.forks) // Those of the empty folder were none.
	}
	return nil
}

// holds reports whether the archive has any of the objects with which a lineage begins.
func (a *Archive) holds(ctx context.Context, lineage string) (bool, error) {
	keys := []string{prefixOf(lineage) + originKey}
	if lineage == Root {
		keys = []string{ownerKey, originKey, segmentID{}.stem() + receiptSuffix}
	} else if slices.ContainsFunc(a.lost, IsOrigin) {
		keys = append(keys, prefixOf(lineage)+endPrefix+"0")
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, key := range keys {
		if err := a.store.Read(ctx, key, io.Discard); err == nil {
			return true, nil
		} else if !errors.Is(err, ErrMissing) {
			return false, a.unreadable(err)
		}
	}
	return false, nil
}

// originOf returns a lineage's origin, or nil if the archive has none.
func (a *Archive) originOf(ctx context.Context, lineage string) (*historypb.Origin, error) {
	origin := new(historypb.Origin)
	err := a.readMessage(ctx, prefixOf(lineage)+originKey, origin)
	if errors.Is(err, ErrMissing) {
		origin, err = nil, nil
	}
	return origin, err
}

// descent returns the lineage's origin and its parent. Either may be nil.
func (a *Archive) descent() (*historypb.Origin, *Archive) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.origin, a.parent
}

// inherited returns how many of a lane's segments are the parent's. It comes after connect.
func (a *Archive) inherited(lane model.LaneID) uint64 {
	origin, _ := a.descent()
	counts := origin.GetSegments()
	if a.pin.GetAsBegun() {
		counts = origin.GetExtent()
	}
	if int(lane) < len(counts) {
		return counts[lane]
	}
	return 0
}

// openParent opens the lineage that an origin names, as it was then.
func (a *Archive) openParent(origin *historypb.Origin) (*Archive, error) {
	location, lineage := cmp.Or(origin.Archive, a.location), cmp.Or(origin.Lineage, Root)
	if slices.Contains(a.heirs, location+lineage) {
		return nil, fmt.Errorf("a restored cluster's archive has taken the place of the one that it goes on from; move it elsewhere, and put the old one back at %s", location)
	}
	parent, err := OpenLineage(location, lineage)
	if err == nil {
		parent.heirs = append(slices.Clip(a.heirs), location+lineage)
		parent.Pin(origin)
	}
	return parent, err
}

func (id segmentID) stem() string { return fmt.Sprintf("lane-%d/%012d.", id.lane, id.number) }

// place returns the lineage that a segment belongs to, which is this one or an ancestor, and what the names of its objects begin with.
func (a *Archive) place(ctx context.Context, id segmentID) (holder *Archive, stem string, err error) {
	if err := a.connect(ctx); err != nil {
		return nil, "", err
	}
	if _, parent := a.descent(); id.number < a.inherited(id.lane) {
		return parent.place(ctx, id)
	}
	forks, err := a.forksOf(ctx, id.lane)
	stem = a.key(id.stem())
	if fork, _ := forkHolding(forks, id.number); fork > 0 {
		stem += fmt.Sprintf("fork-%d.", fork)
	}
	return a, stem, err
}

// Origin says where the lineage's earlier history is, or is nil. It makes the archive's folder if need be.
func (a *Archive) Origin(ctx context.Context) (*historypb.Origin, error) {
	if err := a.store.Make(ctx); err != nil {
		return nil, err
	}
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	origin, _ := a.descent()
	return origin, nil
}
