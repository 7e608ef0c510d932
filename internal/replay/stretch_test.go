package replay_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// sideBySide is enough workers for every checkpoint of an eventful journal to be a cut.
var sideBySide = replay.Options{Workers: 32}

func TestStretchesAreJoined(t *testing.T) {
	j := eventful(t, 9)
	unbroken := verify(t, j, replay.Options{})
	for workers, stretches := range map[int]int{0: 1, 4: 1, 7: 2, 12: 3, 32: 6} {
		var seen []uint64
		report := verify(t, j, replay.Options{Workers: workers, Progress: func(verified, _ uint64) { seen = append(seen, verified) }})
		if report.Stretches != stretches || report.LogicalTime != unbroken.LogicalTime {
			t.Errorf("%d workers: got %+v, want %d stretches over %v", workers, report, stretches, unbroken.LogicalTime)
		}
		if !slices.IsSorted(seen) || seen[len(seen)-1] != report.EpochsVerified {
			t.Errorf("%d workers: progress %v", workers, seen)
		}
	}
}

const spoiledEpoch = 120

// spoiled alters the checkpoints of one epoch.
type spoiled struct {
	*journaltest.Journal
	spoil func(lane model.LaneID, shard int, c *journalpb.ShardCheckpoint) error
}

func (s spoiled) Checkpoint(ctx context.Context, lane model.LaneID, shard int, at model.Epoch) (model.Epoch, *journalpb.ShardCheckpoint, error) {
	epoch, checkpoint, err := s.Journal.Checkpoint(ctx, lane, shard, at)
	if err == nil && epoch == spoiledEpoch {
		checkpoint = proto.CloneOf(checkpoint)
		err = s.spoil(lane, shard, checkpoint)
	}
	return epoch, checkpoint, err
}

// A field that no release knows loads without complaint and changes no record, so only the seam can notice it.
var unknownField = []byte{0xf8, 0x07, 0x01}

func TestUnprovedCheckpointIsPassedOver(t *testing.T) {
	for name, spoil := range map[string]func(model.LaneID, int, *journalpb.ShardCheckpoint) error{
		"unreadable": func(model.LaneID, int, *journalpb.ShardCheckpoint) error { return errors.New("lost") },
		"other grid": func(lane model.LaneID, _ int, c *journalpb.ShardCheckpoint) error {
			if lane == model.ControlLane {
				c.State = append(c.State, unknownField...)
			}
			return nil
		},
		"lost cells": func(lane model.LaneID, _ int, c *journalpb.ShardCheckpoint) error {
			if lane == 1 {
				c.State = nil
			}
			return nil
		},
		"lost outbox": func(_ model.LaneID, _ int, c *journalpb.ShardCheckpoint) error {
			c.Outbox = nil
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := eventful(t, 9)
			report, err := replay.Grid(t.Context(), spoiled{j, spoil}, sideBySide)
			must(t, err)
			if report.Divergence != nil || report.Hash != j.EpochHashes[j.Epoch()] || report.Stretches != spoiledEpoch/40 {
				t.Fatalf("got %+v", report)
			}
		})
	}
}

// A stamp that repeats an earlier one cannot be derived, though an outbox may well still hold its crossing.
func TestOutboxCannotVouchForAStamp(t *testing.T) {
	for _, stampedAgain := range []bool{false, true} {
		j := eventful(t, 9)
		_, in := findInput(t, j, 1, spoiledEpoch-10, isCrossing)
		stale, source := *in, model.CellID(in.Source)
		src := spoiled{j, func(lane model.LaneID, shard int, c *journalpb.ShardCheckpoint) error {
			if lane == source.Lane() && shard == source.Shard() {
				c.Outbox = stale.Append(c.Outbox)
			}
			return nil
		}}
		if stampedAgain {
			j.Lanes[1].Epochs[spoiledEpoch+5] = append(j.Lanes[1].Epochs[spoiledEpoch+5], stale)
		}
		want, err := replay.Grid(t.Context(), src, replay.Options{})
		must(t, err)
		got, err := replay.Grid(t.Context(), src, sideBySide)
		must(t, err)
		if !proto.Equal(got.Divergence, want.Divergence) || got.Hash != want.Hash || (got.Divergence != nil) != stampedAgain ||
			!stampedAgain && got.Stretches != 6 {
			t.Errorf("got %+v\nwant %+v", got, want)
		}
		// The stale crossing is then left over at the next cut, whose outbox rightly lacks it.
		got, err = replay.Grid(t.Context(), src, replay.Options{From: spoiledEpoch, Through: spoiledEpoch + 80, Workers: 32})
		if !stampedAgain && (err != nil || got.Divergence != nil || got.Stretches != 2) {
			t.Errorf("from the checkpoint with a stale crossing: %+v, %v", got, err)
		}
	}
}
