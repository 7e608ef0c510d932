// Package keeper runs the history of one journal node: an index for each lane
// that it replicates, the catalog beside the control lane, and the archiving of both.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/catalog"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// watchLanesEvery is how often the keeper looks for lanes that the node has gained or lost.
// A question about a lane that it lacks makes it look at once.
const watchLanesEvery = time.Second

// Folder, in a journal node's data folder, holds its indexes and its catalog.
const Folder = "history"

// Config connects a keeper to its node.
type Config struct {
	Self model.NodeID
	// Dir is a folder of the keeper's own. All in it can be built again.
	Dir string
	// FS, if set, takes the place of Dir.
	FS      disk.FS
	Journal history.Journal
	// Disk is the journal's, which has the packs of its checkpoints. Without it, they come from elsewhere.
	Disk disk.FS
	// Changes come from the node's grid. Without them, the catalog runs a grid of its own.
	Changes *history.Changes
	Mesh    Mesh
	// Client reaches the API ports of the other journal nodes, as this node.
	Client connect.HTTPClient
	// Archive is the folder or URL of the cluster's archive, or empty if it has none.
	Archive string
	// Cluster, if set, must own the archive.
	Cluster archive.Cluster
	// FirstToken, if set, is the hash of the first operator's token, which the archive keeps for a restore.
	FirstToken []byte
	// SecureFiles is as in archive.Archiver.
	SecureFiles func(context.Context, *historypb.Summary) ([]string, error)
	// KeepLocal is how long the log keeps what is archived. 0 means archive.DefaultKeepLocal.
	KeepLocal time.Duration
	// Term and Snapshot are the log's. They are needed only if it may let entries go.
	Term     func(lane model.LaneID, index uint64) (uint64, error)
	Snapshot func(model.LaneID) wal.Snapshot
	// Entries, if set, lets the archive have the last entries of a stalled lane.
	Entries archive.Log
	// Room, if set, lets the keeper free a full disk.
	Room Room
	Log  *slog.Logger
}

// Keeper is the history of one journal node.
type Keeper struct {
	config Config
	// end is set for an archive that is read by itself: nothing is said to be verified beyond it.
	end      model.Epoch
	dir      disk.FS
	closeDir func() error
	source   *cluster.Source
	caches   caches
	fetched  *fetchedPacks
	// archive is nil if the cluster has none.
	archive      *archive.Archive
	carriers     *rederive.Carriers
	stop         context.CancelFunc
	done, missed chan struct{}

	mu       sync.RWMutex
	replicas map[model.LaneID]*replica

	otherRun atomic.Bool
	// debt, if set, says that a restore has left its copy to the cluster.
	debt    atomic.Pointer[debt]
	horizon knownHorizon
	past    *horizon.Past
}

// replica is what runs for one of the node's lanes.
type replica struct {
	index *index.Lane
	// catalog is set for the control lane.
	catalog *catalog.Catalog
	// archiver and copier are set if there is an archive.
	archiver *archive.Archiver
	copier   *archive.Copier
	// archiveRead is when a lane's only replica last read the archive, in nanoseconds since 1970.
	archiveRead atomic.Int64
	stop        context.CancelFunc
	running     sync.WaitGroup
}

// Start begins following the node's lanes.
func Start(config Config) (*Keeper, error) { return start(config, nil) }

// start reads the archive by itself if at is set, and as it was then.
func start(config Config, at *historypb.Origin) (*Keeper, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Changes == nil {
		config.Changes = new(history.Changes)
		config.Changes.Restart(math.MaxInt64)
	}
	var kept *archive.Archive
	if config.Archive != "" {
		var err error
		if kept, err = archive.OpenLineage(config.Archive, cmp.Or(at.GetLineage(), archive.Root)); err != nil {
			return nil, err
		}
		if err := archive.CheckLocation(config.Archive); err != nil {
			config.Log.Warn("using the archive's location as earlier releases did", "problem", err)
		}
		if kept.ReadFor(config.Cluster); at != nil {
			kept.Pin(at)
		}
	}
	dir, closeDir := config.FS, func() error { return nil }
	if dir == nil {
		opened, err := disk.OpenDir(config.Dir)
		if err != nil {
			return nil, err
		}
		dir, closeDir = opened, opened.Close
	}
	ctx, stop := context.WithCancel(context.Background())
	k := &Keeper{
		config: config, end: model.Epoch(at.GetEpoch()), dir: dir, closeDir: closeDir, archive: kept, stop: stop, done: make(chan struct{}), missed: make(chan struct{}, 1),
		caches:   caches{mesh: config.Mesh, silent: map[actor.Addr]time.Time{}},
		replicas: map[model.LaneID]*replica{}, fetched: newFetchedPacks(),
	}
	k.source = cluster.OnNode(config.Self, config.Journal, k, config.Client)
	k.carriers, k.past = rederive.NewCarriers(k.source), horizon.NewPast(kept)
	k.follow(ctx, config.Journal.Lanes())
	go func() {
		defer close(k.done)
		var watching sync.WaitGroup
		defer watching.Wait()
		if kept != nil && at == nil {
			watching.Go(func() { k.watchDebt(ctx) })
		}
		for asked := new(pleas); ; k.makeRoom(asked) {
			select {
			case <-k.missed:
			case <-time.After(history.UntilBeat(watchLanesEvery)):
			case <-ctx.Done():
				k.follow(ctx, nil)
				return
			}
			k.follow(ctx, config.Journal.Lanes())
		}
	}()
	return k, nil
}

// Source returns the history of the whole cluster.
func (k *Keeper) Source() *cluster.Source { return k.source }

// Handler returns the HistoryService. It checks no credentials: mount it where
// only operators and journal nodes can reach it.
func (k *Keeper) Handler(diskHung func() bool) (path string, handler http.Handler) {
	return cluster.NewHandler(k, diskHung)
}

// Close stops the keeper. Call it before closing the journal.
func (k *Keeper) Close() error {
	k.stop()
	<-k.done
	if k.archive != nil {
		return errors.Join(k.archive.Close(), k.closeDir())
	}
	return k.closeDir()
}

// Problems lists what an operator should look into.
func (k *Keeper) Problems() []string {
	k.mu.RLock()
	defer k.mu.RUnlock()
	var problems []string
	if debt := k.debt.Load(); debt != nil && debt.failure != nil && time.Now().Before(debt.until) {
		problems = append(problems, fmt.Sprintf("%s cannot copy the history from %s: %v", k.config.Self, debt.from, debt.failure))
	}
	for id, r := range k.replicas {
		if err := r.index.Problem(); err != nil {
			problems = append(problems, fmt.Sprintf("%s: lane %d is not being indexed: %v", k.config.Self, id, err))
		}
		if err := r.index.Gap(); err != nil {
			problems = append(problems, fmt.Sprintf("%s: lane %d is indexed only in part: %v", k.config.Self, id, err))
		}
		if err := k.catalogProblem(r); err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", k.config.Self, err))
		}
		if r.archiver != nil {
			for _, err := range []error{r.archiver.Problem(), r.archiver.Unrestorable(), r.archiver.Unconditional()} {
				if err != nil {
					problems = append(problems, fmt.Sprintf("%s: %v", k.config.Self, err))
				}
			}
		}
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

// OtherRun returns an error, fit for any caller, if the archive holds another run of one of the node's lanes.
func (k *Keeper) OtherRun() error {
	if !k.otherRun.Load() {
		return nil
	}
	return errors.New("the archive holds another run of this cluster, so no input could be restored; an operator can see more with `reprise cluster`")
}

// Archived returns the epoch through which this node knows the archive to hold a lane.
func (k *Keeper) Archived(lane model.LaneID) model.Epoch {
	if r := k.replica(lane); r != nil && r.archiver != nil {
		return r.archiver.Epoch()
	}
	return 0
}

// ArchiveLag is the Lag of a lane's archiver, if there is one.
func (k *Keeper) ArchiveLag(lane model.LaneID, now model.Time) (_ time.Duration, known bool) {
	if r := k.replica(lane); r != nil && r.archiver != nil {
		return r.archiver.Lag(now)
	}
	return 0, k.archive == nil
}

func (k *Keeper) replica(lane model.LaneID) *replica {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.replicas[lane]
}

// follow runs replicas for exactly those lanes.
func (k *Keeper) follow(ctx context.Context, lanes []model.LaneID) {
	var dropped []*replica
	k.mu.Lock()
	for lane, r := range k.replicas {
		if !slices.Contains(lanes, lane) {
			r.stop()
			dropped = append(dropped, r)
			delete(k.replicas, lane)
		}
	}
	for _, lane := range lanes {
		if k.replicas[lane] == nil {
			k.replicas[lane] = k.startReplica(ctx, lane)
		}
	}
	k.mu.Unlock()
	for _, r := range dropped {
		// A drained node may be stopped as soon as its log has dropped the lane, before the next look.
		if r.running.Wait(); ctx.Err() == nil || !slices.Contains(k.config.Journal.Lanes(), r.index.Lane) {
			k.discard(r)
		}
	}
}

// discard deletes the files of a lane that has moved to other nodes.
func (k *Keeper) discard(r *replica) {
	err := r.index.Delete()
	if r.catalog != nil {
		err = errors.Join(err, catalog.Delete(k.dir))
	}
	if err != nil {
		k.config.Log.Warn("cannot delete the index of a lane that has moved away", "lane", r.index.Lane, "error", err)
	}
}

func (k *Keeper) startReplica(ctx context.Context, id model.LaneID) *replica {
	ctx, stop := context.WithCancel(ctx)
	config := index.Config{Lane: id, Journal: k.config.Journal, FS: k.dir, Log: k.config.Log, Packs: lanePacks{k, id}, Snapshot: k.config.Snapshot}
	if k.archive != nil {
		config.Archive, config.Copies, config.NewCarrier = k.archive, k.archive.Copies(id), k.carriers.For
	}
	r := &replica{index: index.New(config), stop: stop}
	r.running.Go(func() { r.index.Run(ctx) })
	if k.end != 0 {
		return r
	}
	if k.config.Disk != nil && k.config.Mesh != nil {
		r.running.Go(func() { lanePacks{k, id}.checkUp(ctx, r.index) })
	}
	if id == model.ControlLane {
		r.catalog = catalog.New(k.dir, k.source, k.config.Changes, k.config.Log)
		if r.catalog.NoArchive = k.archive == nil; k.archive != nil {
			r.catalog.Copies = &catalog.Copies{Shelf: config.Copies, Released: k.released}
		}
		r.running.Go(func() { r.catalog.Run(ctx) })
	} else {
		r.running.Go(func() { r.index.MapCells(ctx) })
	}
	if k.archive != nil {
		r.archiver = &archive.Archiver{
			OnOtherRun: func() { k.otherRun.Store(true) },
			Archive:    k.archive, Self: k.config.Self, Index: r.index, Await: k.source.Await, Term: k.config.Term, Cluster: k.config.Cluster,
			KeepLocal: cmp.Or(k.config.KeepLocal, archive.DefaultKeepLocal), FirstToken: k.config.FirstToken, SecureFiles: k.config.SecureFiles, Snapshot: k.config.Snapshot, Log: k.config.Entries,
			Peer: func(ctx context.Context, node model.NodeID) (archive.Peer, error) {
				status, err := k.source.StatusOn(ctx, node, id)
				return archive.Peer{Archived: status.GetArchived(), Worked: status.GetArchiverWorked(), Resting: status.GetArchiverRests()}, err
			},
			Spoiled: func(ref *journalpb.CheckpointRef) {
				k.config.Mesh.Post(actor.Addr{Node: k.config.Self, Port: actor.LanePort(id)}, lane.Spoiled{By: model.SourceNode(ref.Source)})
			},
			Compact: func(index uint64, state []byte) {
				if r.catalog != nil {
					r.catalog.Secure(ctx, model.Epoch(r.index.Lasting()[0].GetEpoch()))
				}
				k.config.Mesh.Post(actor.Addr{Node: k.config.Self, Port: actor.LanePort(id)}, lane.Compact{Index: index, State: state})
			},
		}
		r.copier = &archive.Copier{Archiver: r.archiver, Freeze: r.freeze}
		r.running.Go(func() { r.archiver.Run(ctx) })
		r.running.Go(func() { r.copier.Run(ctx) })
		r.running.Go(func() { k.watchArchive(ctx, r) })
	}
	return r
}
