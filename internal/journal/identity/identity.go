// Package identity keeps a node in its own cluster.
//
// A cluster has a name and a founding shape. The name includes a lineage, which each founding, recovery and restore draws
// anew. Each data folder records them, so that a node does not start on another cluster's folder, or with an edited shape.
// Each link begins with them, so that nodes of two histories never talk.
package identity

import (
	"cmp"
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
	"github.com/reprise-grid/reprise/internal/journal/roll"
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
	// AcceptLoss lets a journal node recover although its cluster has outgrown it.
	AcceptLoss bool
	// Stop is called when the node finds itself in another cluster than its folder or its configuration says.
	Stop func(error)
	Log  *slog.Logger
}

// Record is what a node knows of its cluster. It is safe for concurrent use.
type Record struct {
	Config
	introduction atomic.Pointer[journalpb.Identity]
	outnumbered  atomic.Bool

	mu sync.Mutex
	// known is replaced and never changed. saved is what the disk has.
	known, saved *journalpb.Identity
	// unchanged says that the node has seen no topology but the founding one, and so goes by its configuration.
	unchanged bool
	log       *wal.Log
	// topology is the latest that the node knows, and kept is its file "origin".
	topology *journalpb.Topology
	kept     *historypb.KeptOrigin
	heard    map[model.NodeID]*voice
	// workers has what each has last said.
	workers map[model.NodeID]*journalpb.Identity
	// brought is the word of growth that peers have shown before there was a listener.
	brought  map[model.NodeID]*journalpb.Growth
	listener func(*journalpb.Growth)
	// These say that since the start the archive has told which lineages have ended, and that it has failed to.
	archiveRead, archiveSilent bool
}

// Open reads a node's record, or begins one. It refuses a folder that holds the journal of another cluster, or of one with
// another shape. What else another cluster has left there is dropped.
func Open(cfg Config) (*Record, error) {
	r := &Record{Config: cfg, heard: map[model.NodeID]*voice{}, workers: map[model.NodeID]*journalpb.Identity{}, brought: map[model.NodeID]*journalpb.Growth{}}
	journal := holdsJournal(cfg.Disk)
	if journal && !r.isJournal() {
		return nil, fmt.Errorf("its data folder holds a journal; give %s a folder of its own", cfg.Self)
	}
	saved, err := r.read(journal)
	if err != nil {
		return nil, err
	}
	r.known = &journalpb.Identity{Format: format, Name: &journalpb.ClusterName{Id: cfg.ID}, Blank: true}
	// An earlier release's restore that was not told the id has left it to the first start.
	switch id := saved.GetName().GetId(); {
	case id == cfg.ID || id == "" && journal && isRestoreWord(saved.GetName().GetLineage()):
		err = r.resume(saved, journal)
	case journal && !saved.Blank:
		err = fmt.Errorf("its data folder holds the journal of another cluster: that has the id %q, and the configuration says %q; "+
			"check both, or keep that folder and give the node another", id, cfg.ID)
	default:
		err = forget(cfg.Disk)
	}
	if err != nil {
		return nil, err
	}
	if !r.isJournal() {
		r.known.Founding = cfg.Founding
	}
	later, _ := server.LoadTopology(cfg.Disk) // Whoever goes by the file reports its error.
	r.topology, r.unchanged = cmp.Or(later, cfg.Founding), later.GetVersion() <= cfg.Founding.GetVersion()
	r.kept, _ = loadOrigin(cfg.Disk) // A peer or the archive supplies it again.
	r.nameEarlierRecovery()
	r.Settle()
	// A journal without the file would pass for that of an earlier release.
	if r.saved == nil && r.isJournal() && !journal {
		return r, write(cfg.Disk, r.known)
	}
	return r, nil
}

// read returns the saved record. If that is missing or damaged, it makes one from the folder's other files.
func (r *Record) read(journal bool) (_ *journalpb.Identity, err error) {
	if r.saved, err = load(r.Disk); err == nil {
		return r.saved, model.Later("the file "+FileName+" has format", uint64(r.saved.Format), format)
	}
	label, unlisted := readLabel(r.Disk)
	switch {
	case unlisted != nil:
		return nil, unlisted
	case errors.Is(err, fs.ErrNotExist) && label == "": // as an earlier release leaves a folder
		later, _ := server.LoadTopology(r.Disk)
		return &journalpb.Identity{Blank: !journal && later == nil && !witness.Remembers(r.Disk)}, nil
	case !journal:
		return &journalpb.Identity{Blank: true}, forget(r.Disk)
	}
	r.Log.Warn("cannot read which cluster this folder is of; going by its other files", "error", err)
	kept, _ := loadOrigin(r.Disk) // An earlier release left no label. Without this file either, the node is taken for a stray.
	return &journalpb.Identity{Name: &journalpb.ClusterName{Id: r.ID, Lineage: cmp.Or(label, kept.GetLineage())}}, nil
}

// resume takes up the record of a folder that is this cluster's.
func (r *Record) resume(saved *journalpb.Identity, journal bool) error {
	r.known.Name.Lineage, r.known.Archive, r.known.Blank = saved.GetName().GetLineage(), saved.Archive, saved.Blank
	r.known.Growth, r.known.Ended, r.known.Tellers = saved.Growth, saved.Ended, saved.Tellers
	if saved.Outgrown != nil && journal {
		if r.known.Outgrown = saved.Outgrown; !r.AcceptLoss {
			return errOutgrown
		}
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

// Anew is Open for a folder that a restore is to fill. It drops what the old cluster has left there.
func Anew(cfg Config) (*Record, error) {
	if err := errors.Join(disk.Discard(cfg.Disk, FileName), forget(cfg.Disk)); err != nil {
		return nil, err
	}
	r, err := Open(cfg)
	if err == nil {
		r.change(func(next *journalpb.Identity) { next.Founding, next.Archive = cfg.Founding, cfg.Archive })
	}
	return r, err
}

func holdsJournal(files disk.FS) bool {
	names, _ := files.List(wal.Dir) // Without the folder, there are none.
	return len(names) > 0
}

// forget drops the files that would mislead a node in another cluster.
func forget(files disk.FS) error {
	return errors.Join(disk.Discard(files, addressesFile), forgetLineage(files))
}

// forgetLineage is forget, but for the journal nodes' addresses.
func forgetLineage(files disk.FS) error {
	return errors.Join(operators.Forget(files), roll.Forget(files), disk.Discard(files, originFile), forgetHistory(files))
}

// forgetHistory drops those that would mislead it in another lineage. Operators' tokens stay revoked in all.
func forgetHistory(files disk.FS) error {
	return errors.Join(witness.Forget(files), server.ForgetTopology(files), files.SyncDir("."))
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
	if err := writeLabel(files, identity.Name.Lineage); err != nil {
		return err
	}
	return disk.WriteChecked(files, FileName, model.Marshal(identity))
}

func (r *Record) isJournal() bool { return r.Self.Role() == model.Journal }

// holdsEntries reports whether the folder has any of the journal, which ties it to one lineage for good.
func (r *Record) holdsEntries() bool {
	if r.log == nil {
		return !r.known.Blank && holdsJournal(r.Disk)
	}
	return slices.ContainsFunc(r.log.Lanes(), func(lane model.LaneID) bool { return r.log.Last(lane) > 0 })
}

// Settle saves what could not be saved before, and forgets strays that have gone. It is to be called twice a second.
func (r *Record) Settle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle()
	r.ageStrays()
}

func (r *Record) settle() {
	r.change(func(next *journalpb.Identity) {
		next.Blank, next.Ended = next.Blank && !r.holdsEntries(), union(next.Ended, r.origin().GetEnded())
	})
}

// change edits the record, and saves it before any peer hears of it. A disk that is full stops nothing.
func (r *Record) change(edit func(*journalpb.Identity)) {
	next := proto.CloneOf(r.known)
	edit(next)
	r.known = next
	_ = r.save(next)
	said := proto.CloneOf(next)
	if !r.isJournal() {
		said.Founding = nil
	} else if said.Founding == nil && r.unchanged {
		said.Founding = r.Founding
	}
	if r.holdsEntries() {
		said.Control = r.topology.Lanes[model.ControlLane].Replicas
	}
	if origin := r.origin(); origin != nil {
		said.Origin = model.Marshal(origin)
	}
	if !proto.Equal(said, r.introduction.Load()) {
		r.introduction.Store(said)
	}
}

// save writes the record, unless the disk has it.
func (r *Record) save(next *journalpb.Identity) error {
	if proto.Equal(next, r.saved) {
		return nil
	}
	err := write(r.Disk, next)
	if err == nil {
		r.saved = next
	}
	return err
}

// NoteTopology tells the record the latest.
func (r *Record) NoteTopology(topology *journalpb.Topology) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.topology = topology
	r.settle()
}

// Blank reports whether the node began with an empty folder, and has heard from no other that did not.
func (r *Record) Blank() bool { return r.introduction.Load().Blank }

// Name returns that of the node's cluster.
func (r *Record) Name() *journalpb.ClusterName { return r.introduction.Load().Name }

// Lineage returns that of the node's history.
func (r *Record) Lineage() string { return r.Name().GetLineage() }

// HasArchive reports whether some node has seen the configured archive to be the cluster's, so that it cannot be new.
// A restored cluster has had one from the start, so a node that does not know which takes any to be that.
func (r *Record) HasArchive() bool {
	known := r.introduction.Load()
	return known.Archive == r.Archive || known.Archive == "" && isRestoreWord(known.Name.Lineage)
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
	if !r.known.Blank && r.known.Name.Lineage != lineage {
		return fmt.Errorf("%s is already of a cluster that was founded", r.Self)
	}
	return r.enter(lineage)
}

// Enter ties a folder to the lineage of a recovery or a restore. Its log must be that lineage's, and the node must have no links.
func (r *Record) Enter(lineage string, origin *historypb.Origin, topology *journalpb.Topology) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.topology = topology
	if err := errors.Join(forgetHistory(r.Disk), server.SaveTopology(r.Disk, topology), r.keep(&journalpb.ClusterName{Lineage: lineage}, origin)); err != nil {
		return err
	}
	return r.enter(lineage)
}

func (r *Record) enter(lineage string) error {
	next := proto.CloneOf(r.known)
	if next.Blank = false; next.Name.Lineage != lineage {
		next.Name.Lineage, next.Growth, next.Outgrown = lineage, nil, nil
	}
	if err := r.save(next); err != nil {
		return err
	}
	r.known = next
	r.settle()
	return nil
}
