package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A stalled lane never closes its last segment, and the other lanes hold hashes and stamps that rest on it. So each replica that
// is left archives those entries as a tail. It cannot know which of the latest were committed, so a restore checks what rests on them.
const (
	// stalledAfter is the silence after which a lane counts as stalled. Even an idle one has two markers a second.
	stalledAfter = 2 * time.Second
	// mostTailBytes is more than a segment holds.
	mostTailBytes = 256 << 20
	tailInfix     = "tail-"
	tailID        = "%d-%d"
)

// ErrFewHolders says that the files which were found are archived, and that there may be others.
var ErrFewHolders = errors.New("say which files they were given")

// Log is a replica's, with the entries that are not known to be committed.
type Log interface {
	Last(model.LaneID) uint64
	Term(lane model.LaneID, index uint64) (uint64, error)
	Range(lane model.LaneID, lo, hi uint64) iter.Seq2[wal.Entry, error]
}

// standstill is since when a lane's index has ended at an entry, and the end of the last tail that was archived.
type standstill struct {
	index    uint64
	since    time.Time
	archived *historypb.EntryId
	// So many tails of a segment have been archived. Each doubles the wait for the next, since a lane that takes inputs while the control lane is stalled never closes it.
	segment, tails uint64
}

func tailKey(stem string, last *historypb.EntryId) string {
	return stem + tailInfix + fmt.Sprintf(tailID, last.Term, last.Index)
}

// archiveTail comes when the archive has every closed segment, or too few replicas are left to archive the next.
func (a *Archiver) archiveTail(ctx context.Context) error {
	lane, still := a.Index, &a.still
	if at := lane.Status().Position.Index; at != still.index || still.since.IsZero() {
		still.index, still.since = at, time.Now()
	}
	if still.segment != a.archived {
		still.segment, still.tails = a.archived, 0
	}
	if a.Log == nil || lane.Lane == model.ControlLane || time.Since(still.since) < stalledAfter<<still.tails || !rules.Of(lane.Seal()).ArchivesUnverified() || !lane.Whole() || a.archived > lane.Closed() {
		return nil
	}
	last := &historypb.EntryId{Index: a.Log.Last(lane.Lane)}
	if last.Term, _ = a.Log.Term(lane.Lane, last.Index); proto.Equal(last, still.archived) {
		return nil
	}
	tail := new(historypb.Tail)
	if a.archived > 0 {
		before, err := lane.Summary(a.archived - 1)
		if err != nil {
			return err
		}
		tail.Start = before.End
	}
	if !a.readTail(tail, last) {
		still.since = time.Now()
		return nil
	}
	err := a.writeTail(ctx, tail, last)
	if err == nil {
		still.archived, still.tails = last, still.tails+1
	}
	return err
}

// readTail reports whether the log led to its last entry throughout. A new leader may replace entries at any time.
func (a *Archiver) readTail(tail *historypb.Tail, last *historypb.EntryId) bool {
	size := 0
	for entry, err := range a.Log.Range(a.Index.Lane, tail.Start.GetIndex()+1, last.Index+1) {
		if size += len(entry.Data); err != nil || size > mostTailBytes {
			return false
		}
		tail.Entries = append(tail.Entries, entry.Data)
	}
	term, err := a.Log.Term(a.Index.Lane, last.Index)
	return err == nil && term == last.Term && len(tail.Entries) > 0
}

func (a *Archiver) writeTail(ctx context.Context, tail *historypb.Tail, last *historypb.EntryId) error {
	if err := a.checkOwner(ctx); err != nil {
		return err
	} else if err := a.Archive.TakesFiles(ctx); err != nil {
		return err
	}
	holder, stem, err := a.Archive.place(ctx, segmentID{a.Index.Lane, a.archived})
	if err != nil || holder != a.Archive {
		return err
	}
	// A replica that is merely cut off or behind has nothing to add.
	if _, err := a.Archive.Summary(ctx, a.Index.Lane, a.archived); !errors.Is(err, ErrMissing) {
		return err
	}
	if err := a.checkUnexpired(ctx, a.archived); err != nil {
		return err
	}
	if a.SecureFiles != nil {
		span := &historypb.Summary{Lane: uint32(a.Index.Lane), Start: tail.Start, End: &historypb.Position{Time: time.Now().UnixNano()}}
		if _, err := a.SecureFiles(ctx, span); err != nil && !errors.Is(err, ErrFewHolders) {
			return err
		}
	}
	return a.Archive.ensureMessage(ctx, tailKey(stem, last), tail, new(historypb.Tail))
}

// tailPlace returns the lineage that has the tails which follow so many of a lane's segments, and what their names begin with.
func (a *Archive) tailPlace(ctx context.Context, id segmentID) (*Archive, string, error) {
	if err := a.connect(ctx); err != nil {
		return nil, "", err
	}
	if _, parent := a.descent(); a.pin.GetAsBegun() && parent != nil {
		return parent.tailPlace(ctx, id)
	}
	return a.place(ctx, id)
}

// BestTail returns the last entry of the best tail that follows so many of a lane's segments, or nil.
func (a *Archive) BestTail(ctx context.Context, lane model.LaneID, segments uint64) (best *historypb.EntryId, _ error) {
	holder, stem, err := a.tailPlace(ctx, segmentID{lane, segments})
	if err != nil {
		return nil, err
	}
	names, err := holder.list(ctx, stem+tailInfix)
	for _, name := range names {
		last := new(historypb.EntryId)
		if _, stray := fmt.Sscanf(name, tailID, &last.Term, &last.Index); stray == nil && tailKey("", last) == tailInfix+name &&
			cmp.Or(cmp.Compare(last.Term, best.GetTerm()), cmp.Compare(last.Index, best.GetIndex())) > 0 {
			best = last
		}
	}
	return best, err
}

// Tail returns the entries of a tail that BestTail has named.
func (a *Archive) Tail(ctx context.Context, lane model.LaneID, segments uint64, last *historypb.EntryId) ([][]byte, error) {
	holder, stem, err := a.tailPlace(ctx, segmentID{lane, segments})
	if err != nil {
		return nil, err
	}
	tail, before := new(historypb.Tail), new(historypb.Summary)
	if err := holder.readMessage(ctx, tailKey(stem, last), tail); err != nil {
		return nil, holder.unreadable(err)
	}
	if segments > 0 {
		before, err = a.Summary(ctx, lane, segments-1)
	}
	if err == nil && !proto.Equal(tail.Start, before.End) {
		err = damaged(tailKey(stem, last))
	}
	return tail.Entries, err
}

// checkTail reads the best tail that follows so many of a lane's segments, if there is one.
func (a *Archive) checkTail(ctx context.Context, lane model.LaneID, segments uint64) error {
	last, err := a.BestTail(ctx, lane, segments)
	if err == nil && last != nil {
		_, err = a.Tail(ctx, lane, segments, last)
	}
	return err
}
