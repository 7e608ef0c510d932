package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	askEvery = 200 * time.Millisecond
	// lostAfter is how long a majority of a lane must trail the archive, which gives their logs the time to load.
	lostAfter = 3 * time.Second
)

// recoveryTerm is that of the entries that a recovery writes. It leaves room for the eras between two.
func recoveryTerm(number uint64) uint64 { return number << 48 }

// Peers tells how far the replicas of a lane are.
type Peers interface {
	Committed(ctx context.Context, lane model.LaneID) (answered int, latest uint64)
}

// Recovery readies one journal node to accept a loss without giving up what the archive holds.
//
// If no log that is left reaches the archive's cut, the whole cluster goes back to that cut, as a restore would. The
// first node to see this says so in the archive, and each node then builds the same logs. Its old ones are set aside.
type Recovery struct {
	Archive  string
	Topology *journalpb.Topology
	Node     model.NodeID
	// Dir is the node's data folder, and FS is that folder.
	Dir string
	FS  disk.FS
	// Derived names the folders in Dir that were made from the log.
	Derived []string
	// Serve runs the node, with no loss accepted, for as long as it takes to call meanwhile.
	Serve func(ctx context.Context, meanwhile func(context.Context, Peers) error) error
	Log   *slog.Logger
}

// standing is how a node's log compares with the archive.
type standing struct {
	// at is the archive's cut, and topology the latest that it holds.
	at       *historypb.Origin
	topology *journalpb.Topology
	// short has the entry that the log should reach, for each lane in which it does not.
	short map[model.LaneID]uint64
	// term is that of the log's latest entry.
	term uint64
	// recoveries counts those that there were before.
	recoveries uint64
}

// Run returns once the node may start with the override.
func (r *Recovery) Run(ctx context.Context) error {
	s, err := r.stand(ctx)
	if errors.Is(err, archive.ErrEmpty) {
		return nil
	} else if err != nil {
		return fmt.Errorf("comparing the log with the archive: %w. To accept a loss without the archive, remove its setting for this start", err)
	}
	own, err := archive.Open(r.Archive)
	if err != nil {
		return err
	}
	defer own.Close()
	covered := true
	if len(s.short) > 0 {
		r.Log.Warn("the archive holds more than this log; asking whether a peer's does too", "archived_epoch", s.at.Epoch)
		err := r.Serve(ctx, func(ctx context.Context, peers Peers) (err error) {
			covered, err = r.decide(ctx, own, s, peers)
			return err
		})
		if err != nil {
			return err
		}
	}
	number, at, err := own.Recovery(ctx)
	if err != nil || covered && (s.term == 0 || s.term >= recoveryTerm(number)) {
		return err
	}
	return r.rebuild(ctx, number, at)
}

func (r *Recovery) stand(ctx context.Context) (s standing, err error) {
	kept, at, err := archive.OpenAt(ctx, r.Archive, nil)
	if err != nil {
		return s, err
	}
	defer kept.Close()
	cut, err := kept.CutAt(ctx, at.Extent)
	if err != nil {
		return s, err
	}
	s = standing{at: at, topology: cut.Topology, short: map[model.LaneID]uint64{}}
	if s.recoveries, _, err = kept.Recovery(ctx); err != nil {
		return s, err
	}
	log, err := wal.Open(r.FS, wal.Options{})
	if err != nil {
		return s, err
	}
	defer log.Close()
	for _, lane := range log.Lanes() {
		term, _ := log.Term(lane, log.Last(lane))
		s.term = max(s.term, term)
	}
	for i, config := range r.Topology.Lanes {
		lane := model.LaneID(i)
		want, err := kept.EntryAfter(ctx, at, lane)
		if err != nil {
			return s, err
		}
		if slices.Contains(config.Replicas, uint32(r.Node)) && log.State(lane).Commit < want {
			s.short[lane] = want
		}
	}
	// A log from before a recovery is given up whatever it holds.
	if _, short := s.short[model.ControlLane]; !short || s.term < recoveryTerm(s.recoveries) {
		return s, nil
	}
	continues, err := kept.Continues(ctx, at, model.ControlLane, controlLog(log))
	if err == nil && !continues {
		err = fmt.Errorf("archive %s holds another history than this node; if that is the one to keep, start with an empty folder", kept.Location())
	}
	return s, err
}

func controlLog(log *wal.Log) archive.Log {
	const lane = model.ControlLane
	return archive.Log{First: log.First(lane), Last: log.State(lane).Commit, Entry: func(index uint64) ([]byte, error) {
		entries, err := log.Entries(lane, index, index+1, 1)
		if err != nil {
			return nil, err
		}
		return entries[0].Data, nil
	}}
}

// decide returns once peers have all that this log lacks of the archive, which it reports, or a recovery has begun.
func (r *Recovery) decide(ctx context.Context, own *archive.Archive, s standing, peers Peers) (covered bool, _ error) {
	for hopeAt := time.Now(); ; history.Sleep(ctx, askEvery) {
		covered, lost := true, false
		for lane, want := range s.short {
			answered, latest := peers.Committed(ctx, lane)
			covered = covered && latest >= want
			lost = lost || latest < want && answered > len(r.Topology.Lanes[lane].Replicas)/2
		}
		number, last, err := own.Recovery(ctx)
		if err != nil || covered || number > s.recoveries {
			return covered, err
		}
		extent, err := own.Extent(ctx)
		// The archive stands still until the cluster has gone on from the last recovery.
		if err == nil && slices.Equal(extent, last.GetExtent()) && s.term < recoveryTerm(number) {
			return false, nil
		}
		if !lost {
			hopeAt = time.Now()
		} else if time.Since(hopeAt) > lostAfter {
			s.at.Topology = refounded(r.Topology, s.topology, model.Epoch(s.at.Epoch))
			return false, own.AddRecovery(ctx, number+1, s.at)
		}
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
}

// refounded returns the later of two topologies, with each lane begun again by its present replicas.
func refounded(known, archived *journalpb.Topology, end model.Epoch) *journalpb.Topology {
	if archived.Version > known.Version {
		known = archived
	}
	next := following(known, archived, end)
	for _, config := range next.Lanes {
		config.Founders, config.Moved, config.Leaving = config.Replicas, false, 0
	}
	return next
}

// rebuild replaces the node's log. A crash leaves the old one, none or the new one, and the next start goes on from there.
func (r *Recovery) rebuild(ctx context.Context, number uint64, at *historypb.Origin) error {
	work, aside := filepath.Join(r.Dir, staging), filepath.Join(r.Dir, fmt.Sprintf("%s-before-recovery-%d-%d", wal.Dir, number, time.Now().Unix()))
	r.Log.Warn("going back to the archive; every journal node must be started with --accept-loss", "epoch", at.Epoch, "old_log", aside)
	if err := os.RemoveAll(work); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	old, err := keeper.OpenArchiveAt(ctx, r.Archive, filepath.Join(work, "history"), at)
	if err != nil {
		return err
	}
	defer old.Close()
	builder := &restorer{
		Options: Options{Node: r.Node}, disk: r.FS, term: recoveryTerm(number), old: old, carriers: rederive.NewCarriers(old.Source()), topology: at.Topology,
	}
	if err := builder.planLanes(ctx); err != nil {
		return err
	}
	if err := builder.writeLog(ctx, work); err != nil {
		return err
	}
	for _, folder := range r.Derived {
		if err := os.RemoveAll(filepath.Join(r.Dir, folder)); err != nil {
			return err
		}
	}
	if err := os.Rename(filepath.Join(r.Dir, wal.Dir), aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return builder.install(r.FS, r.Dir, work)
}

// install puts a finished log in its place.
func (r *restorer) install(dir disk.FS, folder, work string) error {
	if err := server.SaveTopology(dir, r.topology); err != nil {
		return err
	}
	// A node that replicates none of the old lanes has no log.
	if err := os.Rename(filepath.Join(work, wal.Dir), filepath.Join(folder, wal.Dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return dir.SyncDir(".")
}
