package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

const (
	// readBytes is how much of the log is read at once.
	readBytes = 1 << 20
	// retryAfter is the indexer's rest after a failure.
	retryAfter = time.Second

	cachedSegments = 8
	// Searches for nearby segments read mostly the same summaries.
	cachedSummaries = 256
)

// Archive holds the segments that logs have let go.
type Archive interface {
	// Foreign returns an error if another cluster's archive is in its place, or it cannot say.
	Foreign(ctx context.Context) error
	// Summary describes a segment, perhaps as it was when last read.
	Summary(ctx context.Context, lane model.LaneID, segment uint64) (*historypb.Summary, error)
	// Holes returns the segments that are gone for good.
	Holes(ctx context.Context, lane model.LaneID) (Holes, error)
	// ReadRows returns the summaries' rows of one or more segments from one on, afresh.
	ReadRows(ctx context.Context, lane model.LaneID, from uint64) ([]byte, error)
	// ReadIndex returns a range of a segment's index file.
	ReadIndex(ctx context.Context, lane model.LaneID, segment, offset, size uint64) ([]byte, error)
	// ReadEntries returns one or more of a segment's entries, from lo up to but not
	// including hi. Derivable bodies may be empty, except in the control lane.
	ReadEntries(ctx context.Context, lane model.LaneID, segment, lo, hi uint64) ([][]byte, error)
	// ReadParts visits, of a segment's wanted entries, at least the inputs whose StreamOf is the given one, in order.
	ReadParts(ctx context.Context, lane model.LaneID, segment, stream uint64, wanted []uint64, visit func(index uint64, part []byte) error) error
}

// Carrier returns the body that an archived input has lost.
type Carrier = func(ctx context.Context, in *model.Input) ([]byte, error)

// Config says which lane to follow, and where its index goes.
type Config struct {
	Lane    model.LaneID
	Journal history.Journal
	FS      disk.FS
	Log     *slog.Logger
	// Packs is needed once the lane has a checkpoint that lies in packs.
	Packs Packs
	// Archive is nil if the cluster has none.
	Archive Archive
	// Copies, if set, are those of the map of cells.
	Copies runs.Shelf
	// NewCarrier starts deriving the bodies for one cell of a lane, or with
	// model.Grid, for all of them. It is needed only with an archive.
	NewCarrier func(model.LaneID, model.CellID) Carrier
	// Snapshot is the log's. What comes from the archive must lead there, and without one, a new index begins there.
	Snapshot func(model.LaneID) wal.Snapshot
}

// Lane is the index of one replica. It is safe for concurrent use.
type Lane struct {
	Config
	timelines *lru.Cache[uint64, *historypb.Timeline]
	tables    *lru.Cache[uint64, []byte]
	summaries *lru.Cache[uint64, *historypb.Summary]
	presence  presence
	lost      losses
	verdicts  *verdicts
	// imported counts the summaries taken from the archive, which move the index only once it has them all.
	imported atomic.Uint64
	// fetched belongs to Run.
	fetched fetched
	listed  listedCheckpoints
	// holes is replaced, never changed.
	holes         atomic.Pointer[Holes]
	changingHoles sync.Mutex

	mu sync.RWMutex
	// rows has a summary for each segment before the open one, but for those in unfiled.
	rows disk.File
	// unfiled has the summaries from the first gap on. Their numbers are not those of the archive, so none may outlast the process.
	unfiled []*historypb.Summary
	open    *builder
	// changed is closed and replaced whenever the index has moved.
	changed chan struct{}
	// rebuildFrom is the first segment that a reader found damaged, or none.
	rebuildFrom uint64
	interrupt   context.CancelFunc
	// failure is why the indexer last stopped, until it gets on again.
	failure error
	// caughtUpAt is when the indexer last had every committed entry, or zero if it has yet to.
	caughtUpAt time.Time
	// wanted ends its rest.
	wanted chan struct{}
}

const none = ^uint64(0)

// New returns an index that answers nothing until Run has read the lane.
func New(config Config) *Lane {
	l := &Lane{
		verdicts: newVerdicts(),
		Config:   config, open: newBuilder(0, ledger.New(config.Lane), nil),
		changed: make(chan struct{}), wanted: make(chan struct{}, 1), rebuildFrom: none, interrupt: func() {},
	}
	// The only error is for a size that is not positive.
	l.timelines, _ = lru.New[uint64, *historypb.Timeline](cachedSegments)
	l.tables, _ = lru.New[uint64, []byte](cachedSegments)
	l.summaries, _ = lru.New[uint64, *historypb.Summary](cachedSummaries)
	l.holes.Store(new(Holes))
	return l
}

func (l *Lane) forgetCached() {
	l.timelines.Purge()
	l.tables.Purge()
	l.summaries.Purge()
	l.listed.stale.Store(true)
}

// Run follows the lane until the context ends. It retries after any failure,
// and meanwhile the replica is behind.
func (l *Lane) Run(ctx context.Context) {
	for ctx.Err() == nil {
		attempt, interrupt := context.WithCancel(ctx)
		l.mu.Lock()
		keep := l.rebuildFrom
		l.rebuildFrom, l.interrupt, l.caughtUpAt = none, interrupt, time.Time{}
		l.mu.Unlock()
		err := l.resume(attempt, keep)
		var backlog slack.Pace
		for caughtUp := false; err == nil; {
			if caughtUp, err = l.advance(attempt); caughtUp {
				l.rest(attempt)
				backlog = slack.Pace{}
			} else {
				backlog.Rest(attempt)
			}
		}
		if attempt.Err() == nil && l.fail(err) {
			l.Log.Warn("indexing has stopped and will be retried; other replicas answer meanwhile", "lane", l.Lane, "error", err)
		}
		history.Sleep(attempt, retryAfter)
		interrupt()
	}
	if l.rows != nil {
		l.rows.Close()
	}
}

// CatchUp indexes the lane through a committed entry. A simulator calls it in place of Run.
func (l *Lane) CatchUp(ctx context.Context, index uint64) (err error) {
	if keep := l.rebuildFrom; l.rows == nil || l.failure != nil || keep != none {
		l.rebuildFrom = none
		err = l.resume(ctx, keep)
	}
	for err == nil && l.open.books.Index < index {
		_, err = l.advance(ctx)
	}
	l.failure = err
	return err
}

// fail records why the indexer stopped, and reports whether that is news.
func (l *Lane) fail(err error) (news bool) {
	l.update(func() {
		news = l.failure == nil || l.failure.Error() != err.Error()
		l.failure = err
	})
	return news
}

// Problem returns why the index is not following its lane, or nil.
func (l *Lane) Problem() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.failure
}

// Reach waits until the index holds an entry, or the indexer fails.
func (l *Lane) Reach(ctx context.Context, index uint64) error {
	for {
		if _, err := l.Await(ctx, (*historypb.Position).GetIndex, index); !errors.Is(err, history.ErrBehind) {
			return err
		}
		if err := l.Problem(); err != nil {
			return err
		}
	}
}

// Delete removes the index's files. Run and MapCells must have returned.
func (l *Lane) Delete() error {
	dir := path.Dir(l.fileName(0))
	names, err := l.FS.List(dir)
	for _, name := range names {
		err = errors.Join(err, l.FS.Remove(path.Join(dir, name)))
	}
	return errors.Join(err, runs.Delete(l.FS, l.presenceFolder()))
}

func (l *Lane) fileName(segment uint64) string {
	return fmt.Sprintf("lane-%d/%012d.index", l.Lane, segment)
}

// resume opens the segment after the last sound one, keeping no more than keep.
func (l *Lane) resume(ctx context.Context, keep uint64) error {
	if l.rows == nil {
		name := l.rowsName()
		rows, err := l.FS.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			rows, err = l.FS.Create(name)
		}
		if err != nil {
			return err
		}
		l.rows = rows
		l.loadHoles()
	}
	size, err := l.rows.Size()
	if err != nil {
		return err
	}
	for count := min(uint64(size)/RowBytes, keep, l.provenRows()); ; count-- {
		if h := l.Holes().At(count - 1); h != nil {
			count = h.From
		}
		next, err := l.builderAfter(ctx, count)
		if errors.Is(err, errOtherHistory) || l.hasExpired(ctx, count-1, err) {
			count = 0
			next, err = l.builderAfter(ctx, count)
		}
		if _, unset := errors.AsType[unsetArchive](err); unset || errors.Is(err, errDamaged) {
			continue
		}
		if err != nil {
			return err
		}
		l.presence.use(nil, nil)
		l.forgetCached()
		l.update(func() { l.open, l.unfiled = next, nil })
		return errors.Join(l.dropRows(count), l.changeHoles(func(holes Holes) Holes { return holes.Before(count) }))
	}
}

// hasExpired reports whether a segment could not be read because the archive has deleted it, unknown to the index.
func (l *Lane) hasExpired(ctx context.Context, segment uint64, failure error) bool {
	if failure == nil || errors.Is(failure, errDamaged) || l.Archive == nil {
		return false
	}
	holes, _ := l.Archive.Holes(ctx, l.Lane) // The first failure is the one to report.
	return holes.At(segment).GetExpired()
}

// builderAfter returns the builder that follows the first count segments.
func (l *Lane) builderAfter(ctx context.Context, count uint64) (*builder, error) {
	if count == 0 {
		return newBuilder(0, ledger.New(l.Lane), nil), nil
	}
	last, err := l.readRow(count - 1)
	if err != nil {
		return nil, err
	}
	if err := l.matchLog(ctx, last); err != nil {
		return nil, err
	}
	var resume historypb.Resume
	if err := l.readMessage(ctx, last, last.Resume, &resume); err != nil {
		return nil, err
	}
	books, err := ledger.Load(l.Lane, resume.Ledger)
	if err != nil {
		return nil, err
	}
	return newBuilder(count, books, resume.Unmatched), nil
}

// matchLog checks that a segment was built from this log and not from one that it
// has replaced, as after an accepted loss. The time in a seal tells them apart.
func (l *Lane) matchLog(ctx context.Context, s *historypb.Summary) error {
	if _, err := l.Journal.Await(ctx, l.Lane, s.End.Index); err != nil {
		return err
	}
	if s.Start.Index+1 < l.Journal.First(l.Lane) {
		return l.matchLogStart(s)
	}
	var t historypb.Timeline
	if err := l.readMessage(ctx, s, s.Timeline, &t); err != nil {
		return err
	}
	last := len(t.Seals) - 1
	entries, err := l.Journal.Entries(l.Lane, t.SealEntries[last], t.SealEntries[last]+1, 1)
	if err == nil && !bytes.HasPrefix(entries[0], t.Seals[last]) {
		err = errDamaged
	}
	if err != nil {
		return err
	}
	return l.matchEnd(ctx, s.End.Index+1)
}

// matchEnd checks the entry after a segment, since only that shows that it ends. A recovery may have replaced it.
func (l *Lane) matchEnd(ctx context.Context, next uint64) error {
	if _, err := l.Journal.Await(ctx, l.Lane, next); err != nil {
		return err
	}
	entries, err := l.Journal.Entries(l.Lane, next, next+1, 1)
	if err != nil {
		return err
	}
	var in model.Input
	if _, err := in.Read(entries[0]); err != nil || !isSeal(&in) {
		return errDamaged
	}
	return nil
}

// advance indexes the next run of committed entries, waiting for one if need be.
func (l *Lane) advance(ctx context.Context) (caughtUp bool, _ error) {
	next := l.open.books.Index + 1
	committed, err := l.Journal.Await(ctx, l.Lane, next)
	if err != nil {
		return false, err
	}
	if first := l.Journal.First(l.Lane); next < first && l.Archive == nil {
		return false, l.skipGap(first)
	} else if next < first {
		return false, l.importSegments(ctx, first)
	}
	entries, err := l.Journal.Entries(l.Lane, next, committed+1, readBytes)
	if err != nil {
		return false, err
	}
	caughtUp = next+uint64(len(entries)) > committed
	for len(entries) > 0 {
		l.update(func() {
			for ; err == nil && len(entries) > 0 && !l.open.endsBefore(entries[0]); entries = entries[1:] {
				err = l.open.add(entries[0])
			}
			if err != nil {
				// Half an entry must not be seen. The retry starts from the last closed segment.
				l.open = newBuilder(0, ledger.New(l.Lane), nil)
			}
		})
		if err == nil && len(entries) > 0 {
			err = l.closeSegment()
		}
		if err != nil {
			return false, err
		}
	}
	return caughtUp, ctx.Err()
}

func (l *Lane) closeSegment() error {
	done := l.open
	// The index has no use for the streams of uploads, so they need not be carried on.
	done.books.Streams = ledger.New(l.Lane).Streams
	encoded := done.encode()
	file, err := l.FS.Create(l.fileName(done.number))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	unfiled := l.unfiled
	if unfiled == nil {
		_, err = l.rows.WriteAt(encoded[:RowBytes], int64(done.number)*RowBytes)
	} else {
		var summary *historypb.Summary
		summary, err = ReadSummary(encoded[:RowBytes], l.Lane, done.number)
		unfiled = append(unfiled, summary)
	}
	if err == nil {
		l.update(func() {
			done.books.Shed()
			l.open, l.unfiled = newBuilder(done.number+1, done.books, done.unmatched), unfiled
		})
	}
	return err
}

// unsetArchive is the error of a node that has no archive, and whose log begins at that entry.
type unsetArchive uint64

func (first unsetArchive) Error() string {
	return fmt.Sprintf("entries before %d are only in the archive; give this node the cluster's archive setting", uint64(first))
}

func (unsetArchive) Unwrap() error { return history.ErrNoArchive }

func (l *Lane) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

// repair has the index built again from a segment on, if err says that it is damaged.
func (l *Lane) repair(segment uint64, err error) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if segment < min(l.rebuildFrom, l.open.number) {
		l.Log.Warn("rebuilding a damaged index", "lane", l.Lane, "segment", segment)
		l.rebuildFrom = segment
		l.interrupt()
	}
	return fmt.Errorf("%w: it is rebuilding its index", history.ErrBehind)
}
