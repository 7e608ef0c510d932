package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// entryLog is a lane's, all of one term.
type entryLog [][]byte

func (l entryLog) Last(model.LaneID) uint64                { return uint64(len(l)) }
func (entryLog) Term(model.LaneID, uint64) (uint64, error) { return 1, nil }

func (l entryLog) Range(_ model.LaneID, lo, hi uint64) iter.Seq2[wal.Entry, error] {
	return func(yield func(wal.Entry, error) bool) {
		for ; lo < hi && yield(wal.Entry{Index: lo, Term: 1, Data: l[lo-1]}, nil); lo++ {
		}
	}
}

// stillLane is a replica of a data lane that has stalled, in simulated time. No epoch of it is hashed.
type stillLane struct {
	*Archiver
	t       *testing.T
	store   *store.Memory
	disk    *disk.Mem
	entries [][]byte
	// The segments from refused on cannot be archived, for that cause.
	refused atomic.Uint64
	cause   error
	stop    func()
	// semantics is that of the topology.
	semantics atomic.Uint32
}

// switching is a journal whose topology has a lane's semantics.
type switching struct {
	*historytest.Journal
	semantics *atomic.Uint32
}

func (j switching) Topology() *journalpb.Topology {
	return &journalpb.Topology{Semantics: j.semantics.Load()}
}

func newStillLane(t *testing.T, semantics uint32, refused uint64, cause error) *stillLane {
	objects, release := store.NewMemory()
	t.Cleanup(release)
	l := &stillLane{t: t, store: objects, disk: disk.NewMem(1), cause: cause, stop: func() {}}
	l.entries = historytest.NewScriptUnder(semantics, 1, 1, lastEpoch, 50).Entries
	l.disk.SetCapacity(1 << 40)
	l.refused.Store(refused)
	l.semantics.Store(semantics)
	t.Cleanup(func() { l.stop() })
	return l
}

// start runs the replica for a while, knowing so many entries to be committed.
func (l *stillLane) start(committed int) {
	l.stop()
	kept, err := Open(l.store.Location())
	if err != nil {
		l.t.Fatal(err)
	}
	journal := switching{historytest.NewJournal(new(journalpb.Topology)), &l.semantics}
	journal.Append(1, l.entries[:committed]...)
	l.Archiver = &Archiver{
		Archive: kept, Self: model.NodeOf(model.Journal, 1), KeepLocal: time.Hour, Log: entryLog(l.entries),
		Index: index.New(index.Config{Lane: 1, Journal: journal, FS: l.disk, Log: slog.New(slog.DiscardHandler), Archive: kept}),
		Await: func(ctx context.Context, _ model.Epoch) (history.Head, error) {
			<-ctx.Done()
			return history.Head{}, ctx.Err()
		},
		SecureFiles: func(_ context.Context, segment *historypb.Summary) ([]string, error) {
			if segment.Number >= l.refused.Load() || segment.End.Index == 0 {
				return nil, l.cause
			}
			return nil, nil
		},
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { l.Index.Run(ctx) })
	running.Go(func() { l.Run(ctx) })
	l.stop = func() {
		cancel()
		running.Wait()
	}
	time.Sleep(turnLength + 5*time.Second)
}

// remove deletes the objects whose names have some text.
func (l *stillLane) remove(text string) {
	objects := l.store.Objects()
	maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, text) })
	l.store.SetObjects(objects)
}

// wantWhole checks that a restore would find so many segments, and then the rest of the log.
func (l *stillLane) wantWhole(segments uint64) {
	l.t.Helper()
	ctx := l.t.Context()
	kept, _ := Open(l.store.Location())
	var found [][]byte
	add := func(_ uint64, entry []byte) error {
		found = append(found, entry)
		return nil
	}
	count, err := kept.count(ctx, 1)
	best, unlisted := kept.BestTail(ctx, 1, count)
	if err = errors.Join(err, unlisted, kept.EachEntry(ctx, 1, count, add)); err != nil || best == nil || count != segments {
		l.t.Fatalf("the archive has %d segments, and the tail %v: %v; the replica says: %v", count, best, err, l.Problem())
	}
	if err := kept.Tail(ctx, 1, count, best, add); err != nil || !slices.EqualFunc(found, l.entries, slices.Equal) {
		l.t.Fatalf("the archive has %d entries of %d: %v", len(found), len(l.entries), err)
	}
}

// A replica saves what it knows to be committed only with the next entry, so after a restart its index is ahead of that, and waits.
func TestARestartedReplicaArchivesATailThoughItsIndexWaitsForALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, releasable-1, ErrFewHolders)
		l.start(len(l.entries))
		last, _ := l.Index.Summary(releasable - 1)
		l.stop()
		l.remove(".tail-")
		l.start(int(last.End.Index))
		l.wantWhole(releasable - 1)
	})
}

func TestATailIsArchivedWhateverKeepsTheSegmentsBack(t *testing.T) {
	for _, cause := range []error{ErrFewHolders, errors.New("a pack is on no running replica")} {
		synctest.Test(t, func(t *testing.T) {
			l := newStillLane(t, 6, 2, cause)
			l.start(len(l.entries))
			l.wantWhole(2)
		})
	}
}

func TestASegmentThatIsArchivedLaterOrphansNoTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, 2, ErrFewHolders)
		l.start(len(l.entries))
		l.refused.Store(4)
		time.Sleep(patrolEvery + 5*time.Second)
		// Either tail will do by itself: the site may be lost before the second is written.
		whole := l.store.Objects()
		for _, tail := range []int{2, 4} {
			l.stop()
			l.store.SetObjects(whole)
			l.remove(fmt.Sprint(tail, ".tail-"))
			l.wantWhole(4)
		}
	})
}

func TestATailOfOtherEntriesIsNotTakenAfterLaterSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, 2, ErrFewHolders)
		l.start(len(l.entries))
		fourth, _ := l.Index.Summary(3)
		l.stop()
		// A new leader had an empty entry there, and the lane went on.
		l.entries, l.disk = slices.Insert(l.entries, int(fourth.End.Index-1), nil), disk.NewMem(1)
		l.refused.Store(4)
		l.start(len(l.entries))
		l.stop()
		l.remove("4.tail-")
		if best, err := l.Archive.BestTail(t.Context(), 1, 4); best != nil || err != nil {
			t.Errorf("the best tail is %v: %v", best, err)
		}
	})
}

func TestATailThatIsDeletedIsWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, releasable, nil)
		l.start(len(l.entries))
		l.remove(".tail-")
		time.Sleep(patrolEvery + time.Second)
		l.wantWhole(releasable)
	})
}

func TestATailOfManyFramesIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, releasable, nil)
		committed := len(l.entries)
		l.entries = append(l.entries, slices.Repeat([][]byte{make([]byte, frameBytes/3), nil}, 10)...)
		l.start(committed)
		l.wantWhole(releasable)
	})
}

func TestALaneThatStalledBeforeASwitchIsArchivedByTheNewRules(t *testing.T) {
	for _, before := range []uint32{5, 6} {
		synctest.Test(t, func(t *testing.T) {
			l := newStillLane(t, before, releasable, nil)
			l.start(len(l.entries))
			l.semantics.Store(rules.Latest().Version())
			time.Sleep(2 * stalledAfter)
			l.wantWhole(releasable)
		})
	}
}

func TestALaneLagsUntilASegmentOrATailHasItsEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, 2, ErrFewHolders)
		slow := make(chan struct{})
		l.store.SetDelay(func(key string) {
			if strings.Contains(key, ".tail-") {
				<-slow
			}
		})
		l.start(len(l.entries))
		third, _ := l.Index.Summary(2)
		now := model.Time(third.End.Time) + model.Time(time.Hour)
		if lag, known := l.Lag(now); known {
			t.Errorf("at its first look, the replica reports %v", lag)
		}
		time.Sleep(lagSettles)
		if lag, known := l.Lag(now); !known || lag != time.Hour {
			t.Errorf("without a tail, it reports %v, %t", lag, known)
		}
		close(slow)
		time.Sleep(time.Second)
		// The lane's lag is the least that is reported, so a replica that is cut off would hide the others'.
		if lag, known := l.Lag(now); known {
			t.Errorf("with one, it reports %v", lag)
		}
	})
}

func TestABacklogOfSmallSegmentsIsInATailBeforeTheLastOfThemIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStillLane(t, 6, releasable, nil)
		// The segments are old, so it is this replica's turn.
		time.Sleep(time.Until(time.Unix(0, int64(historytest.TimeOf(lastEpoch)))) + time.Hour)
		kept, _ := Open(l.store.Location())
		_, err := kept.name(t.Context(), new(journalpb.ClusterName))
		noError(t, err)
		l.store.SetRoundTrip(50 * time.Millisecond)
		var tailed, early atomic.Bool
		l.store.SetFault(func(key string, writes bool) (bool, error) {
			if writes && strings.HasSuffix(key, fmt.Sprint(".tail-1-", len(l.entries))) {
				tailed.Store(true)
			} else if writes && strings.HasSuffix(key, fmt.Sprint(releasable-1, ".receipt")) {
				early.Store(tailed.Load())
			}
			return false, nil
		})
		if l.start(len(l.entries)); !early.Load() {
			t.Error("a restore ends where the backlog begins")
		}
	})
}
