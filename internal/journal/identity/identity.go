// Package identity keeps a node in its own cluster.
//
// A cluster has a name and a founding shape. Each data folder records them, so that a node does not start on another
// cluster's folder, or with an edited shape. Each link begins with them, which covers a node whose folder is empty, and a
// restore that kept the credentials. The archive bears the name too.
package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/operators"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// FileName is that of the record in a node's data folder.
	FileName = "identity"
	format   = 1
)

// Config is what a node has been told of its cluster.
type Config struct {
	Self model.NodeID
	Disk disk.FS
	// ID, Founding and Archive are as in the cluster's configuration.
	ID       string
	Founding *journalpb.Topology
	Archive  string
	// AcceptLoss lets a journal node go on although its cluster has outgrown it.
	AcceptLoss bool
	// Stop is called when the node finds itself in another cluster than its folder or its configuration says.
	Stop func(error)
	Log  *slog.Logger
}

// Record is what a node knows of its cluster. It is safe for concurrent use.
type Record struct {
	Config
	introduction atomic.Pointer[journalpb.Identity]

	mu sync.Mutex
	// known is replaced and never changed. saved is what the disk has.
	known, saved *journalpb.Identity
	// lost says that the file was damaged, so the folder's other files do not show that its cluster was never restored.
	lost bool
	// unchanged says that the node has seen no topology but the founding one, and so goes by its configuration.
	unchanged bool
	log       *wal.Log
	heard     map[model.NodeID]voice
	// brought is the word of growth that peers have shown before there was a listener.
	brought  map[model.NodeID]*journalpb.Growth
	listener func(model.NodeID, *journalpb.Growth)
}

// Open reads a node's record, or begins one. It refuses a folder that holds the journal of another cluster, or of one with
// another shape. What else another cluster has left there is dropped.
func Open(cfg Config) (*Record, error) {
	r := &Record{Config: cfg, heard: map[model.NodeID]voice{}, brought: map[model.NodeID]*journalpb.Growth{}}
	journal := holdsJournal(cfg.Disk)
	if journal && !r.isJournal() {
		return nil, fmt.Errorf("its data folder holds a journal; give %s a folder of its own", cfg.Self)
	}
	saved, err := load(cfg.Disk)
	if err := model.Later("the file "+FileName+" has format", uint64(saved.GetFormat()), format); err != nil {
		return nil, err
	}
	r.saved, r.known = saved, &journalpb.Identity{Format: format, Name: &journalpb.ClusterName{Id: cfg.ID}, Blank: true}
	if errors.Is(err, fs.ErrNotExist) {
		saved, err = &journalpb.Identity{Blank: !journal}, nil // as an earlier release leaves a folder
	}
	// A restore that was not told the id leaves it to the first start.
	switch id := saved.GetName().GetId(); {
	case err != nil && journal && loadOrigin(cfg.Disk).GetRestore() != "":
		cfg.Log.Warn("cannot read which cluster this folder is of; going by its file "+originFile, "error", err)
		r.known.Name.Restore, r.known.Blank = loadOrigin(cfg.Disk).GetRestore(), false
	case err != nil:
		cfg.Log.Warn("cannot read which cluster this folder is of; the others will say", "error", err)
		r.lost = true
	case id != cfg.ID && (id != "" || saved.GetName().GetRestore() == "" || !journal):
		if journal && !saved.Blank {
			return nil, fmt.Errorf("its data folder holds the journal of another cluster: that has the id %q, and the configuration says %q; "+
				"check both, or start it with an empty folder", id, cfg.ID)
		}
		if err := forget(cfg.Disk); err != nil {
			return nil, err
		}
	default:
		if err := r.resume(saved, journal); err != nil {
			return nil, err
		}
	}
	if !r.isJournal() {
		r.known.Founding = cfg.Founding
	}
	later, _ := server.LoadTopology(cfg.Disk) // Whoever goes by the file reports its error.
	r.unchanged = later.GetVersion() <= cfg.Founding.Version
	r.Settle()
	// A journal without the file would pass for that of an earlier release.
	if r.saved == nil && r.isJournal() && !journal {
		return r, write(cfg.Disk, r.known)
	}
	return r, nil
}

// resume takes up the record of a folder that is this cluster's.
func (r *Record) resume(saved *journalpb.Identity, journal bool) error {
	r.known.Name.Restore, r.known.Archive, r.known.Blank = saved.GetName().GetRestore(), saved.Archive, saved.Blank
	r.known.Growth, r.known.GivenUp = saved.Growth, saved.GivenUp
	if saved.Outgrown != nil && journal {
		if !r.AcceptLoss {
			return errOutgrown
		}
		r.known.GivenUp = saved.Outgrown
	}
	switch {
	case saved.Founding == nil || saved.Blank:
	case journal:
		r.known.Founding = saved.Founding
		return r.checkShape(saved.Founding)
	case !slices.EqualFunc(saved.Founding.Nodes, r.Founding.Nodes, func(a, b *journalpb.JournalNode) bool { return proto.Equal(a, b) }):
		// Only a restore moves the founders, and the saved topology would hide their new addresses.
		return server.ForgetTopology(r.Disk)
	}
	return nil
}

// Restored marks the folder of a journal node that a restore is filling, and drops what the old cluster has left there.
// archive is the setting of the one that has been given that origin.
func Restored(files disk.FS, name *journalpb.ClusterName, founding *journalpb.Topology, archive string, origin *historypb.Origin) error {
	if err := forget(files); err != nil {
		return err
	}
	if err := writeOrigin(files, name, origin); err != nil {
		return err
	}
	return write(files, &journalpb.Identity{Format: format, Name: name, Founding: founding, Archive: archive})
}

func holdsJournal(files disk.FS) bool {
	names, _ := files.List(wal.Dir) // Without the folder, there are none.
	return len(names) > 0
}

// forget drops the files that would mislead a node in another cluster.
func forget(files disk.FS) error {
	return errors.Join(witness.Forget(files), operators.Forget(files), server.ForgetTopology(files), forgetOrigin(files), files.SyncDir("."))
}

func load(files disk.FS) (*journalpb.Identity, error) {
	data, err := disk.ReadChecked(files, FileName)
	if err != nil {
		return nil, err
	}
	saved := new(journalpb.Identity)
	if err := proto.Unmarshal(data, saved); err != nil {
		return nil, err
	}
	return saved, nil
}

func write(files disk.FS, identity *journalpb.Identity) error {
	return disk.WriteChecked(files, FileName, model.Marshal(identity))
}

func (r *Record) isJournal() bool { return r.Self.Role() == model.Journal }

// holdsState reports whether the folder has anything that ties it to one history.
func (r *Record) holdsState() bool {
	if r.log != nil && slices.ContainsFunc(r.log.Lanes(), func(lane model.LaneID) bool { return r.log.Last(lane) > 0 }) {
		return true
	}
	later, _ := server.LoadTopology(r.Disk)
	return later != nil || witness.Remembers(r.Disk)
}

// Settle ties a folder that began empty to its cluster once it holds anything, and saves what could not be saved before.
// It is to be called every so often.
func (r *Record) Settle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle()
}

func (r *Record) settle() {
	r.change(func(next *journalpb.Identity) { next.Blank = next.Blank && (r.lost || !r.holdsState()) })
}

// change edits the record, and saves it before any peer hears of it. A disk that is full stops nothing.
func (r *Record) change(edit func(*journalpb.Identity)) {
	next := proto.CloneOf(r.known)
	edit(next)
	r.known, r.lost = next, r.lost && next.Blank
	if !r.lost && !proto.Equal(next, r.saved) && write(r.Disk, next) == nil {
		r.saved = next
	}
	said := proto.CloneOf(next)
	if !r.isJournal() {
		said.Founding = nil
	} else if said.Founding == nil && r.unchanged {
		said.Founding = r.Founding
	}
	if !proto.Equal(said, r.introduction.Load()) {
		r.introduction.Store(said)
	}
}

// Blank reports whether the node began with an empty folder, and has heard from no other that did not.
func (r *Record) Blank() bool { return r.introduction.Load().Blank }

// Name returns that of the node's cluster.
func (r *Record) Name() *journalpb.ClusterName { return r.introduction.Load().Name }

// Owns reports whether an archive or a recovery's plan that bears that name is the cluster's. A blank node learns its restore from it.
func (r *Record) Owns(name *journalpb.ClusterName) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known.Blank && name.GetId() == r.ID {
		r.change(func(next *journalpb.Identity) { next.Name.Restore, next.Blank = name.GetRestore(), !r.lost })
	}
	return name.GetRestore() == r.known.Name.Restore && (name.GetRestore() != "" || name.GetId() == r.ID)
}

// HasArchive reports whether some node has seen the configured archive to be the cluster's, so that it cannot be new.
// A restored cluster has had one from the start, so a node that does not know which takes any to be that.
func (r *Record) HasArchive() bool {
	known := r.introduction.Load()
	return known.Archive == r.Archive || known.Archive == "" && known.Name.Restore != ""
}

// NoteArchive records that this node has seen that.
func (r *Record) NoteArchive() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(func(next *journalpb.Identity) { next.Archive = r.Archive })
}

// Found ties a blank folder to the lineage that a founding has drawn. It may be repeated.
func (r *Record) Found(lineage string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.known.Blank && r.known.Name.Restore != lineage {
		return fmt.Errorf("%s is already of a cluster that was founded", r.Self)
	}
	next := proto.CloneOf(r.known)
	next.Name.Restore, next.Blank = lineage, false
	if err := write(r.Disk, next); err != nil {
		return err
	}
	r.known, r.saved = next, next
	r.settle()
	return nil
}
