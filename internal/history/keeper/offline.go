package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Archived is the history that an archive holds by itself, with no cluster running.
type Archived struct {
	*Keeper
	// End is the last epoch for which the archive has every input and the hash.
	End model.Epoch
	// Topology is the latest in the archive.
	Topology *journalpb.Topology
	// Extent counts the segments of each lane that are read.
	Extent []uint64
}

// OpenArchive reads an archive, and never writes to it. dir is a folder for the indexes.
func OpenArchive(ctx context.Context, location, dir string) (*Archived, error) {
	return OpenArchiveAt(ctx, location, dir, nil)
}

// OpenArchiveAt is OpenArchive for the archive as it was when it had that
// extent, or if that is nil, as it is now.
func OpenArchiveAt(ctx context.Context, location, dir string, extent []uint64) (*Archived, error) {
	kept, err := archive.Open(location)
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	if extent == nil {
		if extent, err = kept.Extent(ctx); err != nil {
			return nil, err
		}
	}
	topology, err := kept.Topology(ctx, extent[model.ControlLane]-1)
	if err != nil {
		return nil, err
	}
	var end uint64
	journal := new(emptyJournal)
	for lane, config := range topology.GetLanes() {
		var last *historypb.Summary
		if lane < len(extent) && extent[lane] > 0 {
			if last, err = kept.Summary(ctx, model.LaneID(lane), extent[lane]-1); err != nil {
				return nil, err
			}
		}
		at := last.GetEnd()
		// An epoch is known to be whole only once the next has begun.
		whole := min(at.GetVerifiedEpoch(), max(at.GetEpoch(), 1)-1)
		if model.LaneID(lane) == model.ControlLane {
			end = at.GetChainedEpoch()
		}
		end, journal.ends = min(end, max(whole, config.AfterEpoch)), append(journal.ends, at.GetIndex())
	}
	if end == 0 {
		return nil, fmt.Errorf("archive %s holds no verified epoch yet", kept.Location())
	}
	// Without nodes, no read can stray to the cluster that wrote the archive.
	journal.topology = proto.CloneOf(topology)
	journal.topology.Nodes = nil
	journal.topology.Lanes = slices.DeleteFunc(journal.topology.Lanes, func(l *journalpb.LaneConfig) bool { return l.AfterEpoch >= end })
	k, err := start(Config{Dir: dir, Journal: journal, Archive: location}, model.Epoch(end))
	if err != nil {
		return nil, err
	}
	// Reading now reports a gap in the archive, which a running index would only retry.
	for _, lane := range journal.Lanes() {
		if err := k.replica(lane).index.Reach(ctx, journal.ends[lane]); err != nil {
			return nil, errors.Join(err, k.Close())
		}
	}
	return &Archived{Keeper: k, End: model.Epoch(end), Topology: topology, Extent: extent}, nil
}

// Index returns the index of a lane that began before End.
func (a *Archived) Index(lane model.LaneID) *index.Lane { return a.replica(lane).index }

// Archive returns the open archive.
func (a *Archived) Archive() *archive.Archive { return a.archive }

// emptyJournal is a journal whose logs have let every entry go.
type emptyJournal struct {
	topology *journalpb.Topology
	// ends holds each lane's last index.
	ends []uint64
}

func (j *emptyJournal) Lanes() (lanes []model.LaneID) {
	for lane := range j.topology.Lanes {
		lanes = append(lanes, model.LaneID(lane))
	}
	return lanes
}

func (j *emptyJournal) Await(ctx context.Context, lane model.LaneID, index uint64) (uint64, error) {
	if index > j.ends[lane] {
		<-ctx.Done()
	}
	return j.ends[lane], ctx.Err()
}

func (j *emptyJournal) First(lane model.LaneID) uint64 { return j.ends[lane] + 1 }

func (*emptyJournal) Entries(model.LaneID, uint64, uint64, int) ([][]byte, error) {
	return nil, errors.New("the entry is past the end of the archive")
}

func (j *emptyJournal) Topology() *journalpb.Topology { return j.topology }

func (*emptyJournal) Copies(model.LaneID, int) []actor.Addr { return nil }
