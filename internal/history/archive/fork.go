package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// EraOf returns the era of a Raft term. Only an operator who accepts a loss begins a later
// one, so only a lane in a later era may give up segments that the archive holds.
func EraOf(term uint64) uint64 { return term >> 32 }

func forkKey(lane model.LaneID, number int) string {
	return fmt.Sprintf("lane-%d/fork-%d", lane, number)
}

// Pin makes the archive read as it did when each lane had that many forks. Nothing else may be using it.
func (a *Archive) Pin(forks []uint32) {
	a.pinned, a.pins = true, forks
	clear(a.forks)
}

// forksOf returns a lane's forks, oldest first. Unless fresh is set, it may miss those made since it was last asked.
func (a *Archive) forksOf(ctx context.Context, lane model.LaneID, fresh bool) ([]*historypb.Fork, error) {
	a.mu.Lock()
	forks, known := a.forks[lane]
	a.mu.Unlock()
	if known && !fresh {
		return forks, nil
	}
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	for a.Lineage() == Root && (!a.pinned || int(lane) < len(a.pins) && len(forks) < int(a.pins[lane])) {
		next := new(historypb.Fork)
		if err := a.readMessage(ctx, forkKey(lane, len(forks)+1), next); !a.pinned && errors.Is(err, ErrMissing) {
			break
		} else if err != nil {
			return nil, a.unreadable(err)
		}
		if err := a.Foreign(ctx); err != nil {
			return nil, err
		}
		forks = append(slices.Clip(forks), next)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(forks) >= len(a.forks[lane]) {
		a.forks[lane] = forks
	}
	return forks, nil
}

// forkHolding returns the number of the fork that a segment belongs to, or 0, and that fork's era.
func forkHolding(forks []*historypb.Fork, segment uint64) (number int, era uint64) {
	for number = len(forks); number > 0; number -= 1 + int(forks[number-1].Undone) {
		if fork := forks[number-1]; fork.Segments <= segment {
			return number, fork.Era
		}
	}
	return 0, 0
}

// Log is the part of a replica's log that can be held against the archive.
type Log struct {
	// First and Last are its oldest and its latest committed entry.
	First, Last uint64
	Entry       func(index uint64) ([]byte, error)
}

// contradicts reports whether a log lacks the latest of a segment's seals that it should have. A seal's time tells histories apart.
func (a *Archive) contradicts(ctx context.Context, segment *historypb.Summary, log Log) (bool, error) {
	seals, entries, err := a.seals(ctx, segment)
	reached, _ := slices.BinarySearch(entries, log.Last+1)
	if err != nil || reached == 0 || entries[reached-1] < log.First {
		return false, err
	}
	entry, err := log.Entry(entries[reached-1])
	return err == nil && !bytes.HasPrefix(entry, seals[reached-1]), err
}

// predates reports whether the segments of a lane that was added after an epoch are those of an earlier lane of its number,
// which a recovery gave up. They stay until the new one's replicas have forked. What cannot be read is left to its readers.
func (a *Archive) predates(ctx context.Context, extent []uint64, lane model.LaneID, after uint64) bool {
	if after == 0 {
		return false
	}
	at := &historypb.Origin{Extent: extent}
	seal, _, err := a.SealOf(ctx, at, model.ControlLane, after+1)
	if err != nil || seal.Epoch == 0 {
		return false
	}
	marker, _, err := a.SealOf(ctx, at, lane, after+1)
	return err == nil && marker.Time != seal.Time
}

// leavePredecessor forks an added lane's archive if its first segment is that of an earlier lane of its number. It needs no later
// era, which the recoveries of earlier releases gave to no added lane: the archive's own control lane shows which of the two is its history.
func (a *Archiver) leavePredecessor(ctx context.Context, segment *historypb.Summary) error {
	lane, configs := a.Index.Lane, a.Index.Journal.Topology().GetLanes()
	if a.Archive.Lineage() != Root || segment.Number > 0 || int(lane) >= len(configs) || configs[lane].AfterEpoch == 0 {
		return nil
	}
	// The forks are counted before the segment is found to differ, so that all replicas make the same one.
	forks, err := a.Archive.forksOf(ctx, lane, true)
	if err != nil || !errors.Is(a.Archive.confirm(ctx, segment), errForeign) {
		return err
	}
	if sealed, err := a.Archive.timeOf(ctx, segment.End.Epoch); err != nil || sealed != model.Time(segment.End.Time) {
		return err
	}
	if extent, err := a.Archive.Extent(ctx); err != nil || int(lane) >= len(extent) || extent[lane] > 0 {
		return err
	}
	return a.fork(ctx, len(forks)+1, &historypb.Fork{Era: a.eraAt(segment.End.Index), AfterEpoch: configs[lane].AfterEpoch})
}

// fork writes the lane's fork of that number, unless another replica has.
func (a *Archiver) fork(ctx context.Context, number int, fork *historypb.Fork) error {
	a.Index.Log.Warn("the archive holds a history that was given up; going on beside it", "lane", a.Index.Lane, "from_segment", fork.Segments)
	return a.Archive.createMessage(ctx, forkKey(a.Index.Lane, number), fork, new(historypb.Fork))
}

// leaveAbandoned forks the lane's archive if its next segment is of a history that an accepted loss gave up.
// That does not wait for a segment to put in its place, since a restore would meanwhile return the wrong history.
func (a *Archiver) leaveAbandoned(ctx context.Context) error {
	lane := a.Index
	reached := lane.Status().Position.Index
	era := a.eraAt(reached)
	if era <= a.settledEra || a.Archive.Lineage() != Root {
		return nil
	}
	forks, err := a.Archive.forksOf(ctx, lane.Lane, true)
	if err != nil {
		return err
	}
	archived, err := a.Archive.Summary(ctx, lane.Lane, a.archived)
	if errors.Is(err, ErrMissing) || len(forks) > 0 && forks[len(forks)-1].Era >= era {
		a.settledEra = era
		return nil
	} else if err != nil {
		return err
	}
	if abandoned, err := a.abandons(ctx, archived, reached); !abandoned {
		return err
	}
	return a.fork(ctx, len(forks)+1, &historypb.Fork{Segments: a.archived, Era: era})
}

// abandons reports whether the lane shares its history with an archived segment's up to that segment, but not through it.
func (a *Archiver) abandons(ctx context.Context, archived *historypb.Summary, reached uint64) (bool, error) {
	lane := a.Index
	own, err := lane.Summary(archived.Number)
	if err != nil || !proto.Equal(own.Start, archived.Start) || proto.Equal(own, archived) {
		return false, err
	}
	log := Log{First: lane.Journal.First(lane.Lane), Last: reached, Entry: func(index uint64) (entry []byte, err error) {
		err = lane.EachEntry(ctx, index, index+1, func(_ uint64, found []byte) error {
			entry = found
			return nil
		})
		return entry, err
	}}
	// All clusters begin at the same position. Unless the archive's name vouches for a
	// lane that a recovery has begun again, only the first seal shows whose it is.
	vouched := a.standing.Named && (lane.Lane != model.ControlLane || a.Cluster.Name().GetId() != "")
	if archived.Number == 0 && !vouched {
		_, entries, err := a.Archive.seals(ctx, archived)
		if err != nil || entries[0] > reached {
			return false, err
		}
		if foreign, err := a.Archive.contradicts(ctx, archived, Log{Last: entries[0], Entry: log.Entry}); err != nil || foreign {
			return false, err
		}
	}
	if closed := own.Timeline != nil; closed || own.End.Index > archived.End.Index {
		return true, nil
	}
	return a.Archive.contradicts(ctx, archived, log)
}

// eraAt returns the era of an entry that the log holds, or else 0.
func (a *Archiver) eraAt(index uint64) uint64 {
	term, _ := a.Term(a.Index.Lane, index)
	return EraOf(term)
}

func (a *Archive) seals(ctx context.Context, segment *historypb.Summary) ([][]byte, []uint64, error) {
	timeline, err := a.timeline(ctx, segment)
	return timeline.GetSeals(), timeline.GetSealEntries(), err
}
