package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

const (
	// releasedAtOnce bounds the segments that are checked before any is let go, so that a full disk soon has room.
	releasedAtOnce = 8
	// checkLasts is how long a checked segment waits for the log to let it go, before it is checked again.
	checkLasts = time.Minute
)

// compact lets go of the archived segments that are old enough, and that no shard needs to recover.
func (a *Archiver) compact(ctx context.Context) error {
	lane := a.Index
	keep := a.KeepLocal
	if free, err := lane.FS.Free(); err == nil && free < LowDiskBytes {
		keep = 0
	}
	if a.checked <= a.released || time.Since(a.checkedAt) > checkLasts {
		a.checked, a.checkedAt = a.released, time.Now()
	}
	// All lanes go by the same age, since they share the log's files.
	lasting := lane.Lasting()
	horizon, needed := lane.Status().Position.Time-keep.Nanoseconds(), index.ResumeIndex(lasting)
	var (
		last    *historypb.Summary
		failure error
	)
	oldest := max(a.released, a.expired)
	checked := max(a.checked, oldest)
	for number := oldest; number < min(a.archived, lane.Closed(), oldest+releasedAtOnce); number++ {
		segment, err := lane.Summary(number)
		if err != nil {
			return err
		}
		// What has expired goes at once, with the segment whose state the log can begin from.
		overdue := a.released < a.expired && number == a.expired
		if segment.End.Time > horizon && !overdue || segment.End.Index >= needed {
			break
		}
		// The log is kept while a stalled lane holds the hashes back, and new segments must not wait for them.
		if segment.End.Epoch > uint64(lane.Seal().Chained) && needsNoHashes(rules.Of(lane.Seal()), rules.Named(lane.Journal.Topology().GetSemantics())) {
			break
		}
		if !overdue {
			var ripe bool
			if ripe, failure = a.isRipe(ctx, number, keep); !ripe {
				break
			}
		}
		if number >= a.checked {
			// A new segment must not wait long, since a disaster would lose it. A backlog has the store to itself, unless the disk is short.
			if waiting := lane.Closed() - min(a.archived, lane.Closed()); number > checked && waiting > 0 || waiting > 1 && keep > 0 && !overdue {
				break
			}
			if failure = a.secure(ctx, segment); number < a.expired {
				return nil
			} else if failure != nil {
				break
			}
			a.checked = number + 1
		}
		last = segment
	}
	if last == nil || !lane.Holds(lasting) {
		return failure
	}
	if err := a.check(ctx, lasting); err != nil {
		return errors.Join(fmt.Errorf("the log is kept until a later checkpoint: %w", err), failure)
	}
	if err := a.spare(ctx, lasting); err != nil {
		return errors.Join(err, failure)
	}
	state, err := a.baseAfter(ctx, last)
	if err == nil {
		a.Compact(last.End.Index, state)
	}
	return errors.Join(err, failure)
}

func (a *Archiver) check(ctx context.Context, refs []*journalpb.CheckpointRef) error {
	for _, ref := range refs {
		if err := a.Index.Check(ctx, ref); err != nil {
			if errors.Is(err, packs.ErrNotAgreed) {
				a.blame(ref)
			}
			return err
		}
	}
	return nil
}

func (a *Archiver) blame(ref *journalpb.CheckpointRef) {
	if a.Spoiled != nil {
		a.Spoiled(ref)
	}
}

// secure makes sure that the archive can stand in for the log. It was written a while
// ago, and any replica's copy may be the last, so this is the last chance to mend it.
func (a *Archiver) secure(ctx context.Context, segment *historypb.Summary) error {
	head, err := a.Await(ctx, model.Epoch(segment.End.Epoch))
	if err != nil {
		return err
	}
	if err := a.checkOwner(ctx); err != nil {
		return err
	}
	err = a.Archive.compare(ctx, a.Index, segment, head.Divergences)
	if isAmiss(err) {
		if err = a.upload(ctx, segment, head, err); err == nil {
			err = a.Archive.compare(ctx, a.Index, segment, head.Divergences)
		}
	}
	if err != nil {
		return err
	}
	return a.securePacks(ctx, segment, true)
}

// compare reads every byte of an archived segment, and holds its index and its entries against the replica's own.
func (a *Archive) compare(ctx context.Context, lane *index.Lane, segment *historypb.Summary, divergences []*journalpb.Divergence) error {
	if err := a.confirm(ctx, segment); err != nil {
		return err
	}
	receipt, holder, err := a.receipt(ctx, segmentID{lane.Lane, segment.Number})
	if err != nil {
		return err
	}
	indexFile, err := holder.readRange(ctx, receipt.Object, 0, segment.Cells.GetOffset()+segment.Cells.GetSize())
	if err != nil {
		return err
	}
	if !index.Intact(indexFile, segment) {
		return damaged(receipt.Object)
	}
	return a.compareEntries(ctx, lane, segment, divergences, 0)
}

// compareEntries holds an archived segment's entries against the replica's own, at least from one on.
func (a *Archive) compareEntries(ctx context.Context, lane *index.Lane, segment *historypb.Summary, divergences []*journalpb.Divergence, from uint64) error {
	receipt, holder, err := a.receipt(ctx, segmentID{lane.Lane, segment.Number})
	if err != nil {
		return err
	}
	differs := func(index uint64) error {
		return fmt.Errorf("entry %d in the archive's object %s is not the one in the log; %s; otherwise keep the journal nodes' disks, and delete that object's receipt to have it written again",
			index, receipt.Object, putBackAdvice)
	}
	next, frames := segment.Start.Index+1, framesOf(receipt)
	for len(frames) > 1 && frames[1].FirstIndex <= from {
		next, frames = frames[1].FirstIndex, frames[1:]
	}
	var stripped []byte
	for _, frame := range frames {
		entries, err := holder.readFrame(ctx, receipt.Object, frame)
		if err != nil {
			return err
		}
		first := next
		if next += uint64(len(entries)); frame.FirstIndex != first || next > segment.End.Index+1 {
			return differs(first)
		}
		err = lane.EachEntry(ctx, first, next, func(index uint64, own []byte) error {
			if archived := entries[index-first]; !bytes.Equal(archived, own) {
				if stripped = strip(stripped[:0], own, divergences); lane.Lane == model.ControlLane || !bytes.Equal(archived, stripped) {
					return differs(index)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if next <= segment.End.Index {
		return differs(next)
	}
	return nil
}
