// Package restore fills the disks of a new cluster from the archive of an old one.
//
// The old history is cut where one epoch is whole and verified in every lane, and
// the next has just begun. Each lane's new log starts at its shards' checkpoints,
// has its carried bytes derived again, and ends with the digests and hashes through
// that epoch. To the new nodes it looks like any log after a restart.
//
// The old archive is only read, so a restore can be rehearsed while its cluster runs.
package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// staging is the folder that a node's log is built in, so that no node starts on half of one.
const staging = "restoring"

// mostGrowth is how far the old cluster may go on between the first node of a rehearsal and the last.
const mostGrowth = time.Hour

// Options describe the restore of one journal node. Every journal node of the new
// cluster is restored with the same From, Archive and Topology.
type Options struct {
	// From is the old cluster's archive, which the new cluster goes on reading.
	From string
	// Archive is the new cluster's own. It must be empty when the first node is restored.
	Archive string
	// Setting is that archive as the configuration has it.
	Setting string
	// Topology is the one that the new cluster is configured with.
	Topology *journalpb.Topology
	// Added are the journal nodes in its configuration that are no founders. They begin with no replicas.
	Added []*journalpb.JournalNode
	Node  model.NodeID
	// Cluster is the id in its configuration.
	Cluster string
	// FirstToken is the hash of the first operator's token in its configuration.
	FirstToken []byte
	// Dir is the node's data folder, which must hold no journal.
	Dir string
	// AuthoritySince is when the new cluster's authority was made. One from before the history's end may have issued
	// the old cluster's certificates, so what that cluster refused stays refused.
	AuthoritySince time.Time
	// Partial allows an archive that lacks the end of some lane.
	Partial bool
}

// End says where a restored history ends. Later inputs of the old cluster are lost.
type End struct {
	Epoch model.Epoch
	Time  time.Time
	Hash  model.Hash
	// NewSemantics, unless 0, is the version that the restore puts in force from there.
	NewSemantics uint32
}

// Node restores one journal node.
func Node(ctx context.Context, o Options) (End, error) {
	if o.Archive == "" {
		return End{}, errors.New("a restored cluster needs an archive of its own, which records where its earlier history is; set one")
	}
	if err := cmp.Or(archive.CheckLocation(o.From), archive.CheckLocation(o.Archive)); err != nil {
		return End{}, err
	}
	dir, err := disk.OpenDir(o.Dir)
	if err != nil {
		return End{}, err
	}
	defer dir.Close()
	if _, err := os.Stat(filepath.Join(o.Dir, wal.Dir)); !errors.Is(err, fs.ErrNotExist) {
		return End{}, errors.Join(fmt.Errorf("%s already holds a journal; restore into a new folder", o.Dir), err)
	}
	work := filepath.Join(o.Dir, staging)
	if err := os.RemoveAll(work); err != nil {
		return End{}, err
	}
	defer os.RemoveAll(work)
	own, err := archive.Open(o.Archive)
	if err != nil {
		return End{}, err
	}
	defer own.Close()
	if err := own.CheckUnfinished(ctx, o.From, o.Node, mostGrowth); errors.Is(err, archive.ErrUsed) {
		return End{}, fmt.Errorf("%w. For a new restore, set a new `archive` in the configuration, and restore every journal node; "+
			"to add %s to the earlier one, start it with an empty folder", err, o.Node)
	} else if err != nil {
		return End{}, err
	}
	// The old archive may still be growing, so later nodes read only what the first one saw.
	begun, err := own.Origin(ctx)
	if err != nil {
		return End{}, err
	}
	old, err := keeper.OpenArchiveAt(ctx, o.From, filepath.Join(work, "history"), begun)
	if err != nil {
		return End{}, err
	}
	defer old.Close()

	cut, err := old.Archive().CutAt(ctx, old.Extent)
	if err == nil && !o.Partial {
		err = cmp.Or(old.Archive().CheckEnds(ctx), cut.Lag)
	}
	if errors.Is(err, archive.ErrPartial) {
		return End{}, fmt.Errorf("%w. To restore only through epoch %d, add --partial", err, old.End)
	} else if err != nil {
		return End{}, err
	}

	r := &restorer{Options: o, disk: dir, term: 1, old: old, carriers: rederive.NewCarriers(old.Source())}
	end, err := r.describeEnd(ctx)
	if err == nil {
		err = r.plan(ctx, own, begun, end.Time)
	}
	if err == nil {
		err = r.writeLog(ctx, work)
	}
	if err == nil {
		err = r.writeHistory(ctx, work)
	}
	if err != nil {
		return End{}, err
	}
	name, err := own.NameRestored(ctx, o.Cluster)
	if err == nil {
		err = identity.Restored(dir, name, o.Topology, o.Setting, r.origin)
	}
	if err != nil {
		return End{}, err
	}
	if err := r.install(dir, o.Dir, work); err != nil {
		return End{}, err
	}
	if r.topology.Semantics != old.Topology.Semantics {
		end.NewSemantics = r.topology.Semantics
	}
	return end, own.NoteRestored(ctx, o.Node)
}

type restorer struct {
	Options
	// disk is the node's folder.
	disk disk.FS
	// term is that of every restored entry. The first leader has a later one.
	term     uint64
	old      *keeper.Archived
	carriers *rederive.Carriers
	// topology follows the old cluster's last one.
	topology *journalpb.Topology
	// lanes are those that have any history.
	lanes []lanePlan
	// origin is what plan has recorded.
	origin *historypb.Origin
}

// plan finds the cut, and records it in the new archive. That fails for a node
// which finds another cut than the first did.
func (r *restorer) plan(ctx context.Context, own *archive.Archive, begun *historypb.Origin, endTime time.Time) error {
	previous, end := r.old.Topology, r.old.End
	if len(r.Topology.GetLanes()) < len(previous.Lanes) {
		return fmt.Errorf("the archived cluster has %d data lanes; configure the new one with at least as many", len(previous.Lanes)-1)
	}
	r.topology = following(r.Topology, previous, end)
	if r.AuthoritySince.Before(endTime) {
		if err := inheritRefusals(r.topology, previous); err != nil {
			return err
		}
	}
	r.topology.Nodes = append(r.topology.Nodes, r.added(begun)...)
	if err := r.planLanes(ctx); err != nil {
		return err
	}
	origin := &historypb.Origin{Archive: r.old.Archive().Location(), Epoch: uint64(end), Extent: r.old.Extent, Forks: r.old.Forks, Topology: r.topology}
	for _, plan := range r.lanes {
		origin.Segments = append(origin.Segments, plan.inherited)
	}
	if own.Location() == origin.Archive {
		return errors.New("the restored cluster cannot write to the archive that it is restored from; give it a new one")
	}
	var err error
	if origin.FirstTokens, err = r.firstTokens(ctx, begun); err != nil {
		return err
	}
	r.origin = origin
	if err := own.SetOrigin(ctx, origin); err != nil {
		return err
	}
	return own.NoteBegun(ctx, r.Node)
}

// added goes by the first node's configuration, since adding a node does not change every machine's copy.
func (r *restorer) added(begun *historypb.Origin) []*journalpb.JournalNode {
	if nodes := begun.GetTopology().GetNodes(); begun != nil {
		return nodes[min(len(nodes), len(r.topology.Nodes)):]
	}
	return slices.DeleteFunc(slices.Clone(r.Added), func(node *journalpb.JournalNode) bool { return slices.Contains(r.topology.Removed, node.Id) })
}

// firstTokens leaves out the one that is still configured, so that editing the configuration still ends it.
func (r *restorer) firstTokens(ctx context.Context, begun *historypb.Origin) ([][]byte, error) {
	if begun != nil {
		return begun.FirstTokens, nil
	}
	before, err := r.old.Archive().Origin(ctx)
	if err != nil {
		return nil, err
	}
	hashes := slices.Clone(before.GetFirstTokens())
	hash, _, err := r.old.Archive().FirstToken(ctx)
	if hash != nil && !bytes.Equal(hash, r.FirstToken) {
		hashes = append(hashes, hash)
	}
	return hashes, err
}

// following returns a topology with the nodes and lanes of wanted, which follows the previous one after an epoch.
func following(wanted, previous *journalpb.Topology, end model.Epoch) *journalpb.Topology {
	next := proto.CloneOf(wanted)
	next.Version, next.Semantics = max(previous.Version, wanted.Version)+1, semanticsAfterLoss(previous.Semantics)
	next.Claims = previous.Claims
	for lane, config := range next.Lanes {
		if config.AfterEpoch = uint64(end) + 1; lane < len(previous.Lanes) {
			config.AfterEpoch = min(config.AfterEpoch, previous.Lanes[lane].AfterEpoch)
		}
	}
	return next
}

func (r *restorer) planLanes(ctx context.Context) error {
	for lane, config := range r.topology.Lanes {
		if config.AfterEpoch < uint64(r.old.End) {
			plan, err := planLane(ctx, r.old.Index(model.LaneID(lane)), r.old.End)
			if err != nil {
				return err
			}
			r.lanes = append(r.lanes, plan)
		}
	}
	return nil
}

func (r *restorer) describeEnd(ctx context.Context) (End, error) {
	end := r.old.End
	hashes, err := r.old.Source().Hashes(ctx, end, end)
	if err != nil {
		return End{}, err
	}
	times, err := r.old.Source().Times(ctx, end, end)
	if err != nil {
		return End{}, err
	}
	return End{Epoch: end, Time: time.Unix(0, int64(times[0])), Hash: hashes[0]}, nil
}

func (r *restorer) writeLog(ctx context.Context, folder string, more ...*wal.Write) error {
	dir, err := disk.OpenDir(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	log, err := wal.Open(dir, wal.Options{})
	if err != nil {
		return err
	}
	for _, plan := range r.lanes {
		if err == nil && r.founds(plan.index.Lane) {
			err = r.writeLane(ctx, log, plan)
		}
	}
	for _, write := range more {
		err = errors.Join(err, log.Seed(write))
	}
	return errors.Join(err, log.Close())
}

func (r *restorer) founds(lane model.LaneID) bool {
	return slices.Contains(r.topology.Lanes[lane].Founders, uint32(r.Node))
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
