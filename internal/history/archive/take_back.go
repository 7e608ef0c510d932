package archive

import (
	"context"
	"errors"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
)

// takeBack undoes the forks that hide what the log has let go, as after a recovery that is repeated from a better disk.
// It asks the log and not the index, which may have nothing to begin from. Like any fork, it needs a later era than the last.
func (a *Archiver) takeBack(ctx context.Context) error {
	lane, journal := a.Index.Lane, a.Index.Journal
	first := journal.First(lane)
	if first <= 1 {
		return nil
	}
	committed, err := journal.Await(ctx, lane, first-1)
	era := a.eraAt(committed)
	if err != nil || era <= a.joinedEra {
		return err
	}
	forks, err := a.Archive.forksOf(ctx, lane, true)
	if err == nil && len(forks) > 0 && forks[len(forks)-1].Era < era {
		err = a.undoForks(ctx, len(forks), era)
	}
	// Damage is left to its readers, since archiving can go on beside it.
	if err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	a.joinedEra = era
	return nil
}

// undoForks undoes the fewest of the lane's forks that give it a segment from which the log goes on, if any do.
func (a *Archiver) undoForks(ctx context.Context, forks int, era uint64) error {
	lane := a.Index.Lane
	start, err := ledger.Load(lane, a.Snapshot(lane).Data)
	if err != nil {
		return err
	}
	for undone := range forks + 1 {
		segments, err := a.Archive.ledTo(ctx, lane, forks-undone, start)
		if err != nil || segments > 0 && undone == 0 {
			return err
		} else if segments > 0 {
			if err := a.checkOwner(ctx); err != nil {
				return err
			}
			return a.fork(ctx, forks+1, &historypb.Fork{Segments: segments, Era: era, Undone: uint32(undone)})
		}
	}
	return nil
}

// ledTo returns how many segments led to a ledger when the lane had that many forks, or 0 if none ended there.
func (a *Archive) ledTo(ctx context.Context, lane model.LaneID, forks int, books *ledger.Ledger) (uint64, error) {
	then, err := Open(a.location)
	if err != nil {
		return 0, err
	}
	defer then.Close()
	then.Pin(append(make([]uint32, lane), uint32(forks)))
	count, err := then.count(ctx, lane)
	if err != nil || count == 0 {
		return 0, err
	}
	segment, err := then.find(ctx, lane, count, (*historypb.Position).GetIndex, books.Index)
	if err != nil || segment.End.Index != books.Index || model.Time(segment.End.Time) != books.Seal.Time {
		return 0, err
	}
	return segment.Number + 1, nil
}
