package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/test/tier"
)

// filledFolder returns an archive with so many segments of lane 1 as are releasable.
func filledFolder(t *testing.T) string {
	folder := t.TempDir()
	r := startReplica(t, folder, historytest.NewScript(1, 1, 0, lastEpoch, 100), replicaOptions{})
	r.awaitCompacted(t)
	r.stop()
	return folder
}

func mustOpen(t *testing.T, location string) *Archive {
	a, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	return a
}

func TestAMissingReceiptIsNotTheEnd(t *testing.T) {
	t.Parallel()
	folder := filledFolder(t)
	for number := range releasable - 1 {
		key := fmt.Sprintf("lane-1/%012d.receipt", number)
		name, aside := filepath.Join(folder, key), filepath.Join(folder, "aside")
		if err := os.Rename(name, aside); err != nil {
			t.Fatal(err)
		}
		if last, err := mustOpen(t, folder).Last(t.Context(), 1); !errors.Is(err, history.ErrDamaged) || !strings.Contains(err.Error(), key) {
			t.Errorf("without %s, the lane ends with segment %d: %v", key, last.GetNumber(), err)
		}
		if err := os.Rename(aside, name); err != nil {
			t.Fatal(err)
		}
	}
}

func TestACheckFindsABadBitAnywhereInAnObject(t *testing.T) {
	t.Parallel()
	folder := filledFolder(t)
	name := filepath.Join(folder, "lane-1", "000000000002.journal-1")
	sound, err := os.ReadFile(name)
	if err == nil {
		err = mustOpen(t, folder).checkSegment(t.Context(), segmentID{1, 2}, 0, new(sync.Map))
	}
	if err != nil {
		t.Fatal(err)
	}
	for at := len(sound) - 1; at >= 0; at -= len(sound) / 25 {
		sound[at] ^= 1
		if err := os.WriteFile(name, sound, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := mustOpen(t, folder).checkSegment(t.Context(), segmentID{1, 2}, 0, new(sync.Map)); !errors.Is(err, history.ErrDamaged) {
			t.Errorf("byte %d of %d: %v", at, len(sound), err)
		}
		sound[at] ^= 1
	}
}

// storeWith is an S3 store in which the object "object" is served like this, and no other exists.
func storeWith(t *testing.T, serve http.HandlerFunc) *Archive {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/object") {
			serve(w, r)
			return
		}
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	t.Cleanup(store.Close)
	a := mustOpen(t, bucketURL("journal", store.Listener.Addr().String()))
	if err := a.connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestARangePastAnObjectsEndIsDamage(t *testing.T) {
	a := storeWith(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>InvalidRange</Code></Error>", http.StatusRequestedRangeNotSatisfiable)
	})
	if _, err := a.readRange(t.Context(), "object", 10, 10); !errors.Is(err, history.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestADamagedReceiptCostsOnlyItsOwnEntries(t *testing.T) {
	t.Parallel()
	folder := filledFolder(t)
	if err := os.WriteFile(filepath.Join(folder, "lane-1", "000000000002.receipt"), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	a := mustOpen(t, folder)
	if _, err := a.ReadIndex(t.Context(), 1, 2, 0, index.RowBytes); err != nil {
		t.Errorf("its summary: %v", err)
	}
	if _, err := a.ReadEntries(t.Context(), 1, 2, 1, 2); !errors.Is(err, history.ErrDamaged) {
		t.Errorf("its entries: %v", err)
	}
}

func TestASilentStoreIsSoonGivenUp(t *testing.T) {
	tier.RealClock(t)
	a := storeWith(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	began := time.Now()
	if _, err := a.readRange(t.Context(), "object", 10, 10); !errors.Is(err, history.ErrNoArchive) || time.Since(began) > requestTimeout/2 {
		t.Fatalf("after %s: %v", time.Since(began), err)
	}
}

func TestALaneThatEndsLongBeforeTheOthersIsNamed(t *testing.T) {
	t.Parallel()
	r := startReplica(t, t.TempDir(), historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100), replicaOptions{})
	historytest.Eventually(t, "two segments", func() bool { return r.Epoch() > historytest.CheckpointEvery })
	for behind, named := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
		control := &historypb.Position{Time: int64(historytest.TimeOf(10)) + int64(behind)}
		if err := r.Archive.lag(t.Context(), []uint64{2}, 1, 10, model.ControlLane, control); (err != nil) != named {
			t.Errorf("%s behind: %v", behind, err)
		}
	}
}

func TestAListingOutlastsFilesThatComeAndGo(t *testing.T) {
	t.Parallel()
	folder := filledFolder(t)
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer.Go(func() {
		for name := filepath.Join(folder, "lane-1", "upload.tmp"); ctx.Err() == nil; {
			if err := errors.Join(os.WriteFile(name, nil, 0o600), os.Remove(name)); err != nil {
				t.Error(err)
			}
		}
	})
	a := mustOpen(t, folder)
	for range 2000 {
		if _, err := a.Last(ctx, 1); err != nil {
			t.Fatal(err)
		}
	}
}
