package catalog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// untilSaved returns how long a catalog takes to save so many changes.
func untilSaved(t *testing.T, changes int, wanted model.Epoch) time.Duration {
	c := New(disk.NewMem(1), nil, new(history.Changes), nil)
	var err error
	if c.store, err = openStore(c.fs); err != nil {
		t.Fatal(err)
	}
	defer c.store.Close()
	began, batch := time.Now(), history.Batch{Seal: model.Seal{Epoch: 1}}
	for id := range uint64(changes) {
		batch.Faults = append(batch.Faults, &reprisev1.Fault{Id: id + 1})
	}
	c.live.Add(batch)
	for c.savedAt, c.wanted = began, wanted; ; time.Sleep(100 * time.Millisecond) {
		if err := c.keepUp(t.Context()); err != nil {
			t.Fatal(err)
		} else if c.saved == 1 {
			return time.Since(began)
		}
	}
}

func TestReplicasSaveABurstAtDifferentTimesUnlessItIsPressing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits []time.Duration
		for range 12 {
			waits = append(waits, untilSaved(t, maxUnsaved, 0))
		}
		if slices.Max(waits) > longestPutOff || slices.Max(waits)-slices.Min(waits) < time.Second {
			t.Errorf("they saved after %v", waits)
		}
		if many, wanted, few := untilSaved(t, putOffTimes*maxUnsaved, 0), untilSaved(t, maxUnsaved, 1), untilSaved(t, 1, 0); many > 0 || wanted > 0 || few != saveEvery {
			t.Errorf("very many changes waited for %v, wanted ones for %v, and a few for %v", many, wanted, few)
		}
	})
}
