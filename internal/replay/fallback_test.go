package replay_test

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

type loss struct {
	lane  model.LaneID
	shard int
	epoch model.Epoch
}

// bereft lists checkpoints that it has lost, and gives the ones before in their place, as a cluster does.
type bereft struct {
	*journaltest.Journal
	lost []loss
}

func (b bereft) Checkpoint(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	epoch, checkpoint, err := b.Journal.Checkpoint(ctx, lane, shard, at)
	if slices.Contains(b.lost, loss{lane, shard, epoch}) {
		return b.Checkpoint(ctx, lane, shard, epoch-1)
	}
	return epoch, checkpoint, err
}

func TestALostCheckpointOnlyMovesTheStart(t *testing.T) {
	j := eventful(t, 9)
	for name, c := range map[string]struct {
		lost []loss
		from model.Epoch
	}{
		"an earlier one":           {[]loss{{1, 3, 120}}, 160},
		"the grid's":               {[]loss{{0, 0, 160}}, 120},
		"of two shards in turn":    {[]loss{{1, 3, 160}, {2, 15, 120}}, 80},
		"all of a lane added late": {[]loss{{3, 0, 160}, {3, 0, 120}, {3, 0, 80}}, 40},
		"all of a shard":           {[]loss{{1, 3, 160}, {1, 3, 120}, {1, 3, 80}, {1, 3, 40}}, 0},
	} {
		for _, workers := range []int{0, 32} {
			report, err := replay.Grid(t.Context(), bereft{j, c.lost}, replay.Options{From: 160, Workers: workers})
			if err != nil || report.From != c.from || report.Divergence != nil || report.Hash != j.EpochHashes[j.Epoch()] {
				t.Errorf("%s, %d workers: got %+v, %v; want a start at %d", name, workers, report, err, c.from)
			}
		}
	}
}

func TestWhatIfGivesTheSameVerdictWithoutItsCheckpoint(t *testing.T) {
	j := eventful(t, 9)
	var fault uint64
	for id, f := range j.Faults {
		if f.Epoch > 80 && (fault == 0 || id < fault) {
			fault = id
		}
	}
	options := replay.WhatIfOptions{Test: replay.DeriveCrossings, From: 80}
	want, err := replay.WhatIf(t.Context(), j, fault, options)
	must(t, err)
	got, err := replay.WhatIf(t.Context(), bereft{j, []loss{{2, 1, 80}}}, fault, options)
	must(t, err)
	if !got.Contained() || len(got.Changed) == 0 || !reflect.DeepEqual(got.Changed, want.Changed) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
