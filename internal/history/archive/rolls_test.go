package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// watchedStore counts the reads and the listed names of a store, and reads as many at once as a bucket.
type watchedStore struct {
	store.Store
	reads, names atomic.Int64
}

func (*watchedStore) Width() int { return 10 }

func (s *watchedStore) Read(ctx context.Context, key string, to io.Writer) error {
	s.reads.Add(1)
	return s.Store.Read(ctx, key, to)
}

func (s *watchedStore) Walk(ctx context.Context, prefix, from string, visit store.Visit) error {
	return s.Store.Walk(ctx, prefix, from, func(name string, size func() int64) {
		s.names.Add(1)
		visit(name, size)
	})
}

func openWatched(t *testing.T, location string) (*Archive, *watchedStore) {
	kept, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { kept.Close() })
	watched := &watchedStore{Store: kept.store}
	kept.store = watched
	return kept, watched
}

// minutes returns a lane of so many closed segments, each of one marker. Another offset makes another history.
func minutes(count uint64, offset model.Time) *historytest.Journal {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}})
	for epoch := range count + 1 {
		seal := model.Seal{Epoch: model.Epoch(epoch + 1), Time: offset + model.Time(epoch+1)*model.Time(time.Minute), Lanes: 1, Semantics: model.Semantics}
		journal.Append(1, new(seal.Input(model.KindMarker)).Append(nil))
	}
	return journal
}

func indexOf(journal *historytest.Journal, kept *Archive, files disk.FS) *index.Lane {
	return index.New(index.Config{Lane: 1, Journal: journal, FS: files, Log: slog.New(slog.DiscardHandler), Archive: kept, Snapshot: journal.Snapshot})
}

func archiveMinutes(t *testing.T, kept *Archive, count uint64) *Archiver {
	t.Helper()
	a := &Archiver{
		Archive: kept, Self: model.NodeOf(model.Journal, 1), Index: indexOf(minutes(count, 0), kept, disk.NewMem(1)),
		Await: func(context.Context, model.Epoch) (history.Head, error) { return history.Head{}, nil },
	}
	_, err := kept.name(t.Context(), new(journalpb.ClusterName))
	err = errors.Join(err, a.Index.CatchUp(t.Context(), count+1))
	for busy := true; busy && err == nil; {
		busy, err = a.Step(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func TestAnOldLaneIsOpenedByItsRolls(t *testing.T) {
	const count = 3*rollSegments + 20
	memory, release := store.NewMemory()
	defer release()
	writer, _ := openWatched(t, memory.Location())
	archiveMinutes(t, writer, count)
	whole, journal := memory.Objects(), minutes(count, 0)
	journal.Compact(1, count)
	change := func(change func(objects map[string][]byte)) (*Archive, *watchedStore) {
		objects := maps.Clone(whole)
		change(objects)
		memory.SetObjects(objects)
		return openWatched(t, memory.Location())
	}
	wantWhole := func(t *testing.T, lane *index.Lane) {
		t.Helper()
		if err := lane.CatchUp(t.Context(), count+1); err != nil || lane.Closed() != count {
			t.Fatalf("%d segments, %v", lane.Closed(), err)
		}
		for number := range uint64(count) {
			if s, err := lane.Summary(number); err != nil || s.End.Epoch != number+1 {
				t.Fatalf("segment %d is %v, %v", number, s, err)
			}
		}
	}

	t.Run("a new index reads few objects", func(t *testing.T) {
		kept, watched := change(func(map[string][]byte) {})
		if wantWhole(t, indexOf(journal, kept, disk.NewMem(1))); watched.reads.Load() > 100 {
			t.Errorf("%d reads", watched.reads.Load())
		}
	})
	t.Run("the end is found without a whole listing", func(t *testing.T) {
		kept, watched := change(func(map[string][]byte) {})
		if got, err := kept.count(t.Context(), 1); got != count || err != nil || watched.names.Load() > 3*rollSegments {
			t.Errorf("counted %d in %d names, %v", got, watched.names.Load(), err)
		}
	})
	t.Run("receipts stand in for rolls", func(t *testing.T) {
		kept, _ := change(func(objects map[string][]byte) {
			delete(objects, "rolls-1/000000000")
			damaged := bytes.Clone(objects["rolls-1/000000002"])
			damaged[len(damaged)/2] ^= 1
			objects["rolls-1/000000002"] = damaged
		})
		wantWhole(t, indexOf(journal, kept, disk.NewMem(1)))
	})
	t.Run("rolls hide no loss", func(t *testing.T) {
		for _, number := range []uint64{0, 1500, count - 5} {
			kept, _ := change(func(objects map[string][]byte) { delete(objects, segmentID{1, number}.stem()+receiptSuffix) })
			if _, err := kept.count(t.Context(), 1); number != 1500 && !errors.Is(err, errDamaged) {
				t.Errorf("counting without receipt %d: %v", number, err)
			}
			if lost, err := kept.lostSegments(t.Context(), 1, count, nil); err == nil || len(lost) != 1 || lost[0].From != number || lost[0].To != number+1 {
				t.Errorf("without receipt %d, the patrol finds %v, %v", number, lost, err)
			}
		}
		kept, _ := change(func(objects map[string][]byte) {
			maps.DeleteFunc(objects, func(key string, _ []byte) bool {
				return strings.HasPrefix(key, "lane-1/") && key >= segmentID{1, 700}.stem()
			})
		})
		if got, err := kept.count(t.Context(), 1); got != 700 || err != nil {
			t.Errorf("a lane that ends before its rolls has %d segments, %v", got, err)
		}
	})
	t.Run("an import goes on after a failure", func(t *testing.T) {
		kept, watched := change(func(objects map[string][]byte) { delete(objects, "rolls-1/000000000") })
		lane := indexOf(journal, kept, disk.NewMem(1))
		failAt(t, memory, "rolls-1/000000002", lane)
		watched.reads.Store(0)
		if wantWhole(t, lane); watched.reads.Load() > 100 {
			t.Errorf("%d more reads", watched.reads.Load())
		}
	})
	t.Run("a restart keeps no row that was not proven", func(t *testing.T) {
		kept, _ := change(func(map[string][]byte) {})
		other, files := minutes(count, 1), disk.NewMem(1)
		other.Compact(1, count)
		failAt(t, memory, "rolls-1/000000002", indexOf(other, kept, files))
		lane := indexOf(other, kept, files)
		if err := lane.CatchUp(t.Context(), count+1); !errors.Is(err, history.ErrNoArchive) || lane.Closed() != 0 {
			t.Errorf("the index has %d segments of another history, %v", lane.Closed(), err)
		}
	})
}

// failAt has an import stop at an object.
func failAt(t *testing.T, memory *store.Memory, failing string, lane *index.Lane) {
	t.Helper()
	down := errors.New("down")
	memory.SetFault(func(key string, _ bool) (bool, error) {
		if key == failing {
			return false, down
		}
		return false, nil
	})
	defer memory.SetFault(nil)
	if err := lane.CatchUp(t.Context(), lane.Journal.First(1)); !errors.Is(err, down) {
		t.Fatalf("got %v", err)
	}
}

// checkRolls gives a store the rolls of a lane, and of its segments only those that a reader of the end should need.
func checkRolls(t *testing.T, location string) {
	const count = 2*rollSegments + 3
	memory, release := store.NewMemory()
	defer release()
	writer, _ := openWatched(t, memory.Location())
	archiveMinutes(t, writer, count)
	kept, watched := openWatched(t, location)
	for key, data := range memory.Objects() {
		if key >= (segmentID{1, count - 4}).stem() || strings.HasPrefix(key, segmentID{1, rollSegments - 1}.stem()) {
			if err := kept.store.Create(t.Context(), key, data); err != nil {
				t.Fatal(err)
			}
		}
	}
	if listed, err := kept.listEnd(t.Context(), 1); err != nil || listed.count != count || listed.receipts.has(rollSegments-1) {
		t.Errorf("listed %+v, %v", listed, err)
	}
	journal := minutes(count, 0)
	journal.Compact(1, count)
	lane := indexOf(journal, kept, disk.NewMem(1))
	if err := lane.CatchUp(t.Context(), count+1); err != nil || lane.Closed() != count {
		t.Errorf("%d segments after %d reads, %v", lane.Closed(), watched.reads.Load(), err)
	}
}
