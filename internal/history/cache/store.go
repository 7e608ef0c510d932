package cache

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// DefaultMaxDiskBytes is the size of the cache unless another is chosen.
	DefaultMaxDiskBytes = 4 << 30

	// maxUnwrittenBytes bounds the pages that wait for the disk.
	maxUnwrittenBytes = 32 << 20
	// maxDiskFetches bounds the requests that wait for the disk.
	maxDiskFetches = 64
	// stalledAfter is how long the disk may go without finishing anything before
	// readers are told that its blocks are missing.
	stalledAfter = 500 * time.Millisecond
)

// Store is a node's cache. Its methods are safe for concurrent use.
type Store struct {
	queued, written, dropped, diskBytes atomic.Int64
}

// Stats says how a store is doing.
type Stats struct {
	// Written and Dropped count blocks that did and did not reach the disk.
	Written, Dropped int64
	// DiskBytes is the size of the cache's files.
	DiskBytes int64
}

// GetStats asks the actor at the same node's PortTelemetry for its Stats.
type GetStats struct{}

// Stats returns the store's counters.
func (s *Store) Stats() Stats {
	return Stats{Written: s.written.Load(), Dropped: s.dropped.Load(), DiskBytes: s.diskBytes.Load()}
}

// Start spawns a node's cache, which keeps up to maxDiskBytes, or if that is 0,
// DefaultMaxDiskBytes, in the folder "telemetry" of fs.
func Start(env actor.Env, fs disk.FS, maxDiskBytes int64) *Store {
	if maxDiskBytes <= 0 {
		maxDiskBytes = DefaultMaxDiskBytes
	}
	s := new(Store)
	env.Spawn(actor.PortTelemetryDisk, func(env actor.Env) actor.Actor { return newShelf(env, s, fs, maxDiskBytes) })
	env.Spawn(actor.PortTelemetry, func(env actor.Env) actor.Actor {
		return &front{env: env, store: s, pages: []*page{{}}}
	})
	return s
}

// Messages between the two actors. A *page asks the shelf to write it.
type (
	diskFetch struct {
		replyTo  actor.Addr
		digests  []model.CellDigest
		maxBytes int
		probe    record.Probe
	}
	fetchDone struct{}
	writeDone struct{}
)

// front is the actor that takes blocks and requests. It never touches the disk.
type front struct {
	env   actor.Env
	store *Store
	// pages holds the blocks that are not on disk, oldest first. The last page is
	// open, and whenever there are others, the shelf is writing the first.
	pages       []*page
	closedBytes int
	spare       *page
	diskFetches int
	// progressAt is when the shelf last finished something or was last idle.
	progressAt time.Duration
}

func (f *front) Receive(from actor.Addr, msg any) {
	switch msg := msg.(type) {
	case *page:
		f.take(msg)
	case *meshpb.FetchBlocks:
		// Blocks hold every researcher's records, so only journal nodes may ask.
		if from.Node.Role() == model.Journal {
			f.fetch(from, msg)
		}
	case GetStats:
		f.env.Send(from, f.store.Stats())
	case fetchDone:
		f.diskFetches--
		f.progressAt = f.env.Uptime()
	case writeDone:
		f.progressAt = f.env.Uptime()
		f.discard(0)
		if len(f.pages) > 1 {
			f.toShelf(f.pages[0])
		}
	}
}

func (f *front) Flush() {}

func (f *front) take(batch *page) {
	if batch.size() >= pageBytes && batch.borrowed {
		f.store.queued.Add(-int64(batch.size()))
		f.pages = slices.Insert(f.pages, len(f.pages)-1, batch)
		f.closed(batch)
		return
	}
	for i := range batch.directory.count() {
		k, offset, size := batch.directory.row(i)
		open := f.pages[len(f.pages)-1]
		open.add(k, batch.data[offset:offset+size])
		if open.size() >= pageBytes {
			f.closePage(open)
		}
	}
	f.store.release(batch)
}

func (f *front) closePage(full *page) {
	if f.spare == nil {
		f.spare = &page{data: make([]byte, 0, pageBytes+batchBytes)}
	}
	f.pages, f.spare = append(f.pages, f.spare), nil
	f.closed(full)
}

// closed follows the adding of a page that is to be written.
func (f *front) closed(full *page) {
	if len(f.pages) == 2 {
		if f.diskFetches == 0 {
			f.progressAt = f.env.Uptime()
		}
		f.toShelf(full)
	}
	f.closedBytes += full.size()
	// Dropping the oldest keeps the blocks that tails are about to ask for.
	for f.closedBytes > maxUnwrittenBytes && len(f.pages) > 2 {
		f.store.dropped.Add(int64(f.pages[1].directory.count()))
		f.discard(1)
	}
}

func (f *front) discard(i int) {
	old := f.pages[i]
	f.pages = slices.Delete(f.pages, i, i+1)
	f.closedBytes -= old.size()
	if old.reset() {
		f.spare = old
	}
}

// noteIdle restarts the stall clock if the shelf has nothing to do.
func (f *front) noteIdle() {
	if len(f.pages) == 1 && f.diskFetches == 0 {
		f.progressAt = f.env.Uptime()
	}
}

func (f *front) toShelf(msg any) {
	f.env.Send(actor.Addr{Node: f.env.Self().Node, Port: actor.PortTelemetryDisk}, msg)
}

// fetch answers for the leading blocks that are in memory, or has the shelf
// answer for the leading ones that are not.
func (f *front) fetch(from actor.Addr, request *meshpb.FetchBlocks) {
	digests, err := model.ReadDigests(request.GetDigests())
	if err != nil {
		f.env.Send(from, &meshpb.Blocks{})
		return
	}
	digests = digests[:min(len(digests), MaxFetchBlocks)]
	s := newSearch(digests, min(max(int(request.GetMaxBytes()), 1), maxFetchBytes))
	for i, p := range f.pages {
		if p.epochs.overlaps(s.epochs) {
			s.scan(i, p.directory, len(p.data))
		}
	}
	count := s.leading
	if count == 0 {
		f.noteIdle()
		if count = slices.IndexFunc(s.places, func(at place) bool { return at.size > 0 }); count < 0 {
			count = len(digests)
		}
		if f.diskFetches < maxDiskFetches && f.env.Uptime()-f.progressAt < stalledAfter {
			f.diskFetches++
			f.toShelf(diskFetch{replyTo: from, digests: digests[:count], maxBytes: s.maxBytes, probe: record.Probe{Field: record.Field(request.ProbeField), Value: request.ProbeValue}})
			return
		}
	}
	f.env.Send(from, &meshpb.Blocks{Blocks: s.collect(count, func(_ int, at place) []byte {
		if p := f.pages[at.page]; p.borrowed {
			return p.data
		}
		return bytes.Clone(f.pages[at.page].data[at.offset:][:at.size])
	})})
}
