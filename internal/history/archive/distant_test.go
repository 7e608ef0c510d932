package archive

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/test/knownbug"
)

func TestAStoreThatTakesHalfASecondForEachRequestKeepsUp(t *testing.T) {
	mustKeepUp(t, time.Second/2)
}

func TestAStoreThatTakesASecondForEachRequestKeepsUp(t *testing.T) {
	knownbug.Fails(t, `segment 1 takes \S+: <nil>`)
	mustKeepUp(t, time.Second)
}

func mustKeepUp(t *testing.T, roundTrip time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		objects, release := store.NewMemory()
		defer release()
		objects.SetRoundTrip(roundTrip)
		kept, err := Open(objects.Location())
		noError(t, err)
		ours, self, files := &owner{id: "ours"}, model.NodeOf(model.Journal, 1), disk.NewMem(1)
		_, err = kept.name(t.Context(), ours.Name())
		noError(t, err)
		kept.ReadFor(ours)
		files.SetCapacity(1 << 40)
		only := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}}
		journal := historytest.NewJournal(&journalpb.Topology{Semantics: 6, Lanes: []*journalpb.LaneConfig{only, only}})
		journal.Append(1, historytest.NewScriptUnder(6, 1, 1, lastEpoch, 50).Entries...)
		a := &Archiver{
			Archive: kept, Self: self, KeepLocal: 1 << 62, Cluster: ours,
			Index: index.New(index.Config{Lane: 1, Journal: journal, FS: files, Log: slog.New(slog.DiscardHandler), Archive: kept}),
			Await: func(context.Context, model.Epoch) (history.Head, error) { return history.Head{}, nil },
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { a.Index.Run(ctx) })
		time.Sleep(time.Minute)
		for number := range a.Index.Closed() {
			began := time.Now()
			// A busy lane closes a segment every 5 s.
			if _, err := a.Step(ctx); err != nil || a.Archived() != number+1 || number > 0 && time.Since(began) >= 5*time.Second {
				t.Fatalf("segment %d takes %v: %v", number, time.Since(began), err)
			}
		}
		if a.Archived() < releasable {
			t.Errorf("only %d segments are archived", a.Archived())
		}
	})
}
