package keeper

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Archived is the history that an archive holds by itself, with no cluster running.
type Archived struct {
	*Keeper
	// End is the last epoch for which the archive has every input and the hash.
	End model.Epoch
	// Topology is the latest in the archive.
	Topology *journalpb.Topology
	// At names the lineage that is read, and its state.
	At *historypb.Origin
	// Cut is where its lanes end.
	Cut archive.Cut
}

// OpenArchive reads an archive, and never writes to it. dir is a folder for the indexes.
func OpenArchive(ctx context.Context, location, dir string) (*Archived, error) {
	return OpenArchiveAt(ctx, location, dir, nil)
}

// OpenArchiveAt is OpenArchive for what archive.OpenAt makes of an origin.
func OpenArchiveAt(ctx context.Context, location, dir string, at *historypb.Origin) (*Archived, error) {
	return openArchive(ctx, Config{Archive: location, Dir: dir}, at)
}

// OpenArchiveOn is OpenArchiveAt with the indexes on any disk.
func OpenArchiveOn(ctx context.Context, location string, files disk.FS, at *historypb.Origin) (*Archived, error) {
	return openArchive(ctx, Config{Archive: location, FS: files}, at)
}

func openArchive(ctx context.Context, config Config, at *historypb.Origin) (*Archived, error) {
	kept, at, err := archive.OpenAt(ctx, config.Archive, at)
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	cut, err := kept.CutAt(ctx, at.Extent)
	if err != nil {
		return nil, err
	}
	end, topology, journal := uint64(cut.Epoch), cut.Topology, &emptyJournal{ends: cut.Ends}
	// Without nodes, no read can stray to the cluster that wrote the archive.
	journal.topology = proto.CloneOf(topology)
	journal.topology.Nodes = nil
	journal.topology.Lanes = slices.DeleteFunc(journal.topology.Lanes, func(l *journalpb.LaneConfig) bool { return l.AfterEpoch >= end })
	config.Journal, at = journal, &historypb.Origin{Lineage: kept.Lineage(), Epoch: end, Extent: at.Extent, Forks: at.Forks, AsBegun: at.AsBegun, Lost: at.Lost}
	k, err := start(config, at)
	if err != nil {
		return nil, err
	}
	// Reading now reports a gap in the archive, which a running index would only retry.
	for _, lane := range journal.Lanes() {
		if err := k.replica(lane).index.Reach(ctx, journal.ends[lane]); err != nil {
			return nil, errors.Join(err, k.Close())
		}
	}
	if err := k.FollowHorizon(ctx); err != nil {
		return nil, errors.Join(err, k.Close())
	}
	return &Archived{Keeper: k, End: cut.Epoch, Topology: topology, At: at, Cut: cut}, nil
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
