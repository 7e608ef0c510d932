package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// DefaultQuota is how much of one researcher's files a node takes.
	DefaultQuota = 64 << 30
	// A loose piece is collected once nobody has wanted it for looseLife.
	looseLife = time.Hour
	tendEvery = time.Second
)

// Config connects a store to its journal node.
type Config struct {
	Self     model.NodeID
	Disk     disk.FS
	Topology func() *journalpb.Topology
	// Client reaches the API ports of the other journal nodes, as this node.
	Client *http.Client
	// Archive is nil if the cluster has none.
	Archive *archive.Archive
	// KeepLocal is how long the node keeps files that the archive can have, and Quota and WritesPerSecond are in bytes. 0 means the default.
	KeepLocal              time.Duration
	Quota, WritesPerSecond int64
	// Memory is the node's. 0 means no limit.
	Memory int64
	// Awaited, if set, reports whether a runner may yet need a job's files. They then stay, so that it can start while the archive is down.
	Awaited func(ctx context.Context, job uint64) bool
	Log     *slog.Logger
}

// Store is one journal node's part of the cluster's files, and its way to the rest. It checks nobody's rights.
type Store struct {
	config        Config
	shelf         *shelf
	reads, writes pace
	// arrivals has an *arrival for each researcher.
	arrivals sync.Map
	spread   spreader
	opened   time.Time
	// adopting lets one claim at a time be fetched, so that two holders who offer it do not cause two copies.
	adopting chan struct{}
	// failedAt has the time at which each node last failed to answer, and lost has the key of each file that nothing holds whole.
	failedAt, lost sync.Map
	horizon        atomic.Pointer[historypb.Horizon]
	// lastSpan is the latest that an archiver has asked about.
	lastSpan atomic.Pointer[askedSpan]
	bursts   bursts
	// secured has the last securedSpan of each lane.
	secured sync.Map
	// buffers are for the large pieces that are being archived.
	buffers *semaphore.Weighted
}

// Open reads what the node has. Run must follow.
func Open(config Config) *Store {
	config.KeepLocal = cmp.Or(config.KeepLocal, archive.DefaultKeepLocal)
	config.Memory = cmp.Or(config.Memory, math.MaxInt64)
	own, err := openShelf(config.Disk, cmp.Or(config.Quota, DefaultQuota))
	if err != nil {
		config.Log.Warn("some files cannot be read, and will come from their other holders", "error", err)
	}
	writes := cmp.Or(config.WritesPerSecond, defaultWritesPerSecond)
	s := &Store{config: config, opened: time.Now(), shelf: own, reads: newPace(max(leastReadsPerSecond, 4*writes)), writes: newPace(writes), adopting: make(chan struct{}, 1)}
	s.buffers = semaphore.NewWeighted(buffersAtOnce)
	s.bursts.files, s.bursts.bytes = rate.NewLimiter(allPerSecond, allAtOnce), rate.NewLimiter(rate.Limit(writes/bytesPart), int(writes/bytesPartAtOnce))
	s.bursts.life, s.bursts.end = context.WithCancel(context.Background())
	if config.Archive != nil {
		s.bursts.places = semaphore.NewWeighted(int64(config.Archive.FilesAtOnce()))
	}
	s.spread = spreader{store: s, peers: map[model.NodeID]*peerState{}}
	return s
}

// Run gives other holders what they lack, and deletes what need not stay, until the context ends.
func (s *Store) Run(ctx context.Context) {
	// Until an archiver asks, any claim may be of a segment that is still open.
	s.lastSpan.CompareAndSwap(nil, &askedSpan{math.MinInt64, time.Now()})
	var tasks sync.WaitGroup
	defer s.bursts.stop()
	defer tasks.Wait()
	tasks.Go(func() {
		for ; s.config.Archive != nil && ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(measureEvery)) {
			s.measure(ctx)
		}
	})
	for _, tend := range []func() error{
		func() error { return s.spread.step(ctx, &tasks) },
		func() error { return s.shelf.collect(time.Now().Add(-looseLife)) },
		func() error { return errors.Join(s.dropExpired(), s.release(ctx)) },
	} {
		tasks.Go(func() {
			for failing := false; ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(tendEvery)) {
				err := tend()
				if err != nil && !failing && ctx.Err() == nil {
					s.config.Log.Warn("files that could go are kept for now", "error", err)
				}
				failing = err != nil
			}
		})
	}
}

// Scrub reads every piece that the node should have, so that damage is mended while other copies are sound.
func (s *Store) Scrub(ctx context.Context) {
	seen := map[piece]bool{}
	for _, c := range s.shelf.all() {
		for _, file := range c.Files {
			for p := range piecesOf(file) {
				if !seen[p] && ctx.Err() == nil {
					seen[p] = s.usePiece(ctx, c.FileClaim, file, p, func([]byte) error { return nil }) == nil
				}
			}
		}
	}
}

// Problems lists what an operator should look into.
func (s *Store) Problems() []string {
	var keys []string
	for key := range s.lost.Range {
		keys = append(keys, key.(string))
	}
	problems := s.spread.problems()
	if len(keys) > 0 {
		problems = append(problems, fmt.Sprintf("%s: no node or archive has a sound copy of %d files, such as %s; put %s/ back from a backup",
			s.config.Self, len(keys), slices.Min(keys), piecesFolder))
	}
	return problems
}

// Owed counts the node's files that would be on less than a majority of their holders without it.
func (s *Store) Owed() int { return s.spread.owed() }

// AwaitedBy names the holders that are not known to have all of this node's files that they should.
func (s *Store) AwaitedBy() []string { return s.spread.awaitedBy() }

// Ages returns, in milliseconds, how long the store has been open, and for how long each other holder may have lacked a file unnoticed.
// Call it before AwaitedBy, so that an answer which comes between the two shows in one.
func (s *Store) Ages() (open uint64, assumed map[string]uint64) {
	return uint64(time.Since(s.opened).Milliseconds()), s.spread.assumed()
}

func holdersIn(topology *journalpb.Topology, lane uint32) []uint32 {
	if lanes := topology.GetLanes(); int(lane) < len(lanes) {
		return lanes[lane].Replicas
	}
	return nil
}
