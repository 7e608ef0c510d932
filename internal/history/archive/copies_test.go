package archive

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestATableIsTakenFromItsLatestSoundCopy(t *testing.T) { checkCopies(t, t.TempDir()) }

func checkCopies(t *testing.T, location string) {
	kept, _ := openWatched(t, location)
	open := func() *runs.Table {
		table, err := runs.Open(disk.NewMem(1), "table")
		if err != nil {
			t.Fatal(err)
		}
		return table
	}
	table, copies, counts := open(), kept.Copies(1), []uint64{16, 999, 1000, 2_000_016}
	copier := &Copier{
		Archiver: &Archiver{Archive: kept, Index: indexOf(minutes(0, 0), kept, disk.NewMem(1))},
		Freeze:   func(context.Context, uint64) (*runs.Frozen, error) { return table.Freeze() },
	}
	for _, count := range counts {
		err := table.Write([]runs.Row{{Key: runs.Key{ID: count}, Value: []byte("row")}}, runs.Mark{count})
		if mark, failure := copier.Copy(t.Context(), count); err != nil || failure != nil || mark[0] != count {
			t.Fatal(mark, err, failure)
		}
	}
	want := func(rows int, most, fitting uint64) {
		t.Helper()
		fresh := open()
		err := fresh.Adopt(t.Context(), copies, most, func(mark runs.Mark) (bool, error) { return mark[0] <= fitting, nil })
		got, unread := fresh.Rows(runs.Key{ID: math.MaxUint64}, 10)
		if err != nil || unread != nil || len(got) != rows || rows > 0 && fresh.Mark()[0] != counts[rows-1] {
			t.Errorf("got %v through %v, and not %d rows: %v, %v", got, fresh.Mark(), rows, err, unread)
		}
	}
	want(4, math.MaxUint64, math.MaxUint64)
	want(3, 2_000_015, math.MaxUint64)
	want(2, math.MaxUint64, 999)
	want(0, 15, math.MaxUint64)

	// Every run is still part of the latest copy.
	if keys, err := copies.Before(t.Context(), 999, 1); err != nil || !slices.Equal(keys, []string{copies.key(999), copies.key(16)}) {
		t.Errorf("%v may go, %v", keys, err)
	}
	if keys, err := copies.Before(t.Context(), counts[3], 1); err != nil || len(keys) > 0 {
		t.Errorf("%v may go though no copy would stay, %v", keys, err)
	}

	latest, err := copies.Latest(t.Context(), math.MaxUint64)
	var file bytes.Buffer
	if err != nil || copies.ReadRun(t.Context(), latest.Runs[3], &file) != nil {
		t.Fatal(latest, err)
	}
	file.Bytes()[17] ^= 1
	if err := kept.store.Write(t.Context(), copies.runKey(latest.Runs[3]), store.Bytes(file.Bytes())); err != nil {
		t.Fatal(err)
	}
	want(3, math.MaxUint64, math.MaxUint64)
	restarted := &Copier{Archiver: copier.Archiver, Freeze: copier.Freeze}
	if _, err := restarted.Copy(t.Context(), counts[3]); err != nil {
		t.Fatal(err)
	}
	want(4, math.MaxUint64, math.MaxUint64)

	// The horizon trusts no earlier reading.
	noError(t, kept.store.Write(t.Context(), copies.runKey(latest.Runs[3]), store.Bytes(file.Bytes())))
	spare, err := restarted.CopyTwice(t.Context(), restarted.Freeze, counts[3], nil)
	noError(t, err)
	want(4, math.MaxUint64, math.MaxUint64)

	// A record's copy needs no other's runs, and no later copy uses the names that the record lets go.
	noError(t, kept.ProposeHorizon(t.Context(), &historypb.Horizon{Number: 1, Segments: []uint64{0, counts[3]}, Catalog: spare}))
	_, err = restarted.Copy(t.Context(), counts[3]+1)
	for _, run := range latest.Runs {
		noError(t, errors.Join(err, kept.store.Delete(t.Context(), copies.runKey(run))))
	}
	want(4, math.MaxUint64, math.MaxUint64)
	copies = kept.Copies(model.ControlLane)
	want(4, math.MaxUint64, math.MaxUint64)
}
