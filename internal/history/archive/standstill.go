package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// While a data lane stands still, each replica sees to it that the archive has all of its log. That takes only the log and the archive.
// The index and the archiving of segments may both be waiting for a majority, and what the archive had before may have changed.
const (
	// stalledAfter is the silence after which a lane counts as stalled. Even an idle one has two markers a second.
	stalledAfter = 2 * time.Second
	// mostDoublings bounds the wait between the tails of one segment.
	mostDoublings = 5
)

// ErrFewHolders says that the files which were found are archived, and that there may be others.
var ErrFewHolders = errors.New("say which files they were given")

var errReplaced = errors.New("a new leader has replaced the end of the log")

// Log is a replica's, with the entries that are not known to be committed.
type Log interface {
	Last(model.LaneID) uint64
	Term(lane model.LaneID, index uint64) (uint64, error)
	Range(lane model.LaneID, lo, hi uint64) iter.Seq2[wal.Entry, error]
}

// standstill belongs to the goroutine that keeps a replica's tail.
type standstill struct {
	*Archiver
	// committed has been the last entry known to be so since committedAt, and progress that of the segments since progressAt.
	committed, progress     uint64
	committedAt, progressAt time.Time
	// The archive had the log through covered when it was asked at coveredAt, and the files of the log through secured.
	covered, secured *historypb.EntryId
	coveredAt        time.Time
	// notBefore is when the archive may next be asked about a stall, and backlogDue about a backlog.
	notBefore, backlogDue time.Time
	// sound is the key of the tail that was last read whole.
	sound string
	// So many tails of a segment have been archived. Each doubles the wait for the next, since a lane that takes inputs while the control lane is stalled never closes it.
	segment, tails uint64
}

func (a *Archiver) keepTail(ctx context.Context) {
	for s := (&standstill{Archiver: a}); ctx.Err() == nil; history.Sleep(ctx, pollEvery) {
		err := s.step(store.Steady(ctx))
		if err = unlessBehind(err); errors.Is(err, errReplaced) || ctx.Err() != nil {
			err = nil
		} else if err != nil {
			err = fmt.Errorf("the last entries of lane %d, which stands still, are not being archived: %w", a.Index.Lane, err)
		}
		a.mu.Lock()
		a.untailed = err
		a.mu.Unlock()
		if err != nil {
			history.Sleep(ctx, retryAfter)
		}
	}
}

func (s *standstill) step(ctx context.Context) error {
	lane := s.Index.Lane
	committed, err := s.Index.Journal.Await(ctx, lane, 0)
	if err != nil {
		return err
	} else if committed != s.committed || s.committedAt.IsZero() {
		s.committed, s.committedAt = committed, time.Now()
	}
	if progress := s.Archived() + s.worked.Load() + s.othersWorked.Load(); progress != s.progress {
		s.progress, s.progressAt = progress, time.Now()
	}
	if !rules.Named(s.Index.Journal.Topology().GetSemantics()).ArchivesUnverified() {
		return nil
	}
	// A large backlog that is on its way as segments is not sent twice.
	if time.Since(s.committedAt) < stalledAfter || !s.failing() && s.Archived() < s.Index.Closed() && time.Since(s.progressAt) < stalledAfter {
		s.coverBacklog(ctx, committed)
		return nil
	}
	last := &historypb.EntryId{Index: s.Log.Last(lane)}
	last.Term, _ = s.Log.Term(lane, last.Index) // It is checked again once the entries have been read.
	if last.Index == 0 || time.Now().Before(s.notBefore) || proto.Equal(last, s.covered) && s.progressAt.Before(s.coveredAt) && time.Since(s.coveredAt) < patrolEvery {
		return nil
	}
	return s.cover(ctx, last)
}

// cover makes sure that the archive has the log through an entry, or a better one.
func (s *standstill) cover(ctx context.Context, last *historypb.EntryId) error {
	kept, lane, began := s.Archive, s.Index.Lane, time.Now()
	if err := kept.TakesFiles(ctx); err != nil {
		return err
	}
	segments, err := kept.count(ctx, lane)
	if err != nil {
		return err
	}
	if s.segment != segments {
		s.segment, s.tails = segments, 0
	}
	if time.Since(s.committedAt) < stalledAfter<<min(s.tails, mostDoublings) {
		s.notBefore = began.Add(stalledAfter)
		return nil
	}
	start, err := kept.endOf(ctx, lane, segments)
	if err != nil {
		return err
	}
	// A replica that is merely cut off or behind has nothing to add.
	if err = errOtherEntries; last.Index > start.GetIndex() && s.Index.Journal.First(lane) <= start.GetIndex()+1 {
		err = s.checkFollows(ctx, segments)
	}
	if errors.Is(err, errOtherEntries) {
		s.tailed.Store(0)
	} else if err != nil {
		return err
	} else if err := s.secure(ctx, segments, start, last); err != nil {
		return err
	}
	s.covered, s.coveredAt = last, began
	return nil
}

// secure archives the files first if that is quick, but the other lanes' histories must not wait for them.
func (s *standstill) secure(ctx context.Context, segments uint64, start *historypb.Position, last *historypb.EntryId) error {
	brief, cancel := context.WithTimeout(ctx, stalledAfter)
	defer cancel()
	_ = s.secureFiles(brief, start, last) // It is tried again below.
	if err := s.secureTail(ctx, segments, start, last); err != nil {
		return err
	}
	s.tailed.Store(last.Index)
	return s.secureFiles(ctx, start, last)
}

// checkFollows returns errOtherEntries unless the log leads through the end of so many segments. It compares the last seal,
// whose time tells runs apart, and the entries that are not known to be committed.
func (s *standstill) checkFollows(ctx context.Context, segments uint64) error {
	if segments == 0 {
		return nil
	}
	lane := s.Index.Lane
	segment, err := s.Archive.Summary(ctx, lane, segments-1)
	if err != nil || s.Index.Journal.First(lane) > segment.End.Index {
		return err
	}
	timeline, err := s.Archive.timeline(ctx, segment)
	if err != nil {
		return err
	}
	from := min(s.committed+1, timeline.SealEntries[len(timeline.SealEntries)-1])
	for entry, err := range s.Log.Range(lane, max(from, segment.Start.Index+1, s.Index.Journal.First(lane)), segment.End.Index+1) {
		if err == nil {
			err = s.Archive.checkEntry(ctx, segment, entry.Index, entry.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *standstill) secureFiles(ctx context.Context, start *historypb.Position, last *historypb.EntryId) error {
	if s.SecureFiles == nil || proto.Equal(last, s.secured) {
		return nil
	}
	span := &historypb.Summary{Lane: uint32(s.Index.Lane), Start: start, End: &historypb.Position{Time: time.Now().UnixNano()}}
	if _, err := s.SecureFiles(ctx, span); err != nil && !errors.Is(err, ErrFewHolders) {
		return err
	}
	s.secured = last
	return nil
}

// secureTail writes the log after so many segments, unless the archive has as good a tail there.
func (s *standstill) secureTail(ctx context.Context, segments uint64, start *historypb.Position, last *historypb.EntryId) error {
	kept, lane := s.Archive, s.Index.Lane
	all, err := kept.tails(ctx, lane, segments, segments)
	if err != nil {
		return err
	}
	if len(all) > 0 && CompareEntries(all[0].last, last) >= 0 {
		if all[0].key != s.sound {
			err = kept.readTail(ctx, lane, all[0], nil)
		}
		if err == nil {
			s.sound = all[0].key
		}
		if !IsLoss(err) || !proto.Equal(all[0].last, last) {
			return err
		}
	}
	holder, stem, err := kept.place(ctx, segmentID{lane, segments})
	holes, unread := kept.ownHoles(ctx, lane)
	if err = cmp.Or(err, unread); err != nil || holder != kept || holes.At(segments) != nil {
		return err
	}
	tail := tailObject{kept, tailKey(stem, last), segments, last}
	ctx, cancel := context.WithTimeout(ctx, 4*uploadTimeout)
	defer cancel()
	err = kept.store.Write(ctx, tail.key, func(object io.Writer) error {
		err := layOutTail(object, start, s.Log.Range(lane, start.GetIndex()+1, last.Index+1))
		if term, _ := s.Log.Term(lane, last.Index); term != last.Term || s.Log.Last(lane) < last.Index {
			return errReplaced
		}
		return err
	})
	if err == nil {
		err = kept.readTail(ctx, lane, tail, nil)
	}
	if err == nil {
		s.sound, s.tails = tail.key, s.tails+1
	}
	return err
}
