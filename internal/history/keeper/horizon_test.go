package keeper

import (
	"context"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

func TestACollectorThatWaitsForTheArchiveStopsWithItsNode(t *testing.T) {
	journal := historytest.NewJournal(&journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}})
	journal.Append(0, historytest.NewScript(1, 0, 0, 70, 10).Entries...)
	k, err := Start(Config{Dir: t.TempDir(), Journal: journal})
	objects, release := store.NewMemory()
	defer release()
	empty, unopened := archive.Open(objects.Location())
	if err := errors.Join(err, unopened); err != nil {
		t.Fatal(err)
	}
	defer k.Close()
	ctx, stop := context.WithCancel(t.Context())
	waiting := &Keeper{archive: empty, source: k.source}
	if err := waiting.awaitArchived(ctx, 10, func(context.Context) error { stop(); return nil }); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
