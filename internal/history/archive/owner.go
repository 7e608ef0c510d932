package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A folder that is not mounted is an empty one, and so is a new archive. So an archive bears the name of its cluster, which
// is read before anything is written or let go. Only a cluster that has never had an archive there may name an empty one.
// Just one of its nodes does, and that node writes no history there until another has seen the name, which shows that they share the place.

const (
	ownerKey = store.ProbedKey
	// An archive's name has rootFormat if the archive has the root lineage. No earlier release writes to one that has not.
	rootFormat, ownerFormat = 1, 2
)

// ErrUnclaimed marks a place that holds no archive.
var ErrUnclaimed = errors.New("is empty or missing")

// Cluster is what a node knows of its own.
type Cluster interface {
	Name() *journalpb.ClusterName
	// Blank reports whether the node has yet to learn its lineage. Once it has, its name does not change.
	Blank() bool
	// Owns reports whether the root lineage of an archive that bears that name is the cluster's.
	Owns(*journalpb.ClusterName) bool
	// HasArchive reports whether some node has seen its archive, and NoteArchive records that this one has.
	HasArchive() bool
	NoteArchive()
	// Origin is the node's copy of its archive's, or nil, and NoteOrigin keeps one.
	Origin() *historypb.Origin
	NoteOrigin(*historypb.Origin) error
}

// Standing is how an archive that no other cluster has named stands to a node's.
type Standing struct {
	// Named says that it bears the cluster's name. One of an earlier release bears none, so only its history can tell.
	Named bool
	// Damaged says that it bears a name which cannot be read.
	Damaged bool
	// Unbegun says that it lacks the origin of the cluster's lineage.
	Unbegun bool
}

// owner returns the name that the archive bears, or nil.
func (a *Archive) owner(ctx context.Context) (*journalpb.ArchiveOwner, error) {
	owner := new(journalpb.ArchiveOwner)
	if err := a.readMessage(ctx, ownerKey, owner); errors.Is(err, ErrMissing) {
		return nil, nil //nolint:nilnil // One of an earlier release bears none.
	} else if err != nil {
		return nil, a.unreadable(err)
	}
	return owner, model.Later("the archive's object "+ownerKey+" has format", uint64(owner.Format), ownerFormat)
}

// RootName returns the lineage by which an earlier release's folders know the root. It is empty unless a restore began the archive.
func (a *Archive) RootName(ctx context.Context) (string, error) {
	owner, err := a.owner(ctx)
	// A damaged name must not stop a recovery. One of a later format is a later lineage's.
	if errors.Is(err, errDamaged) || err == nil && owner.GetFormat() != rootFormat {
		return "", nil
	}
	return owner.GetName().GetLineage(), err
}

// isAnothers reports whether an archive bears another cluster's id. All lineages of a cluster share one.
func isAnothers(owner *journalpb.ArchiveOwner, name *journalpb.ClusterName) bool {
	id := owner.GetName().GetId()
	return id != "" && id != name.GetId()
}

// IsOfAnother reports whether the archive is known to bear another id than a cluster's. Each comes with an authority of its own.
func (a *Archive) IsOfAnother(ctx context.Context, cluster string) bool {
	owner, err := a.owner(ctx)
	return err == nil && cluster != "" && isAnothers(owner, &journalpb.ClusterName{Id: cluster})
}

// admits reports whether a cluster may use an archive that bears a name. The root lineage has no prefix to keep it apart, so it needs the very name.
func admits(owner *journalpb.ArchiveOwner, cluster Cluster) bool {
	if name := cluster.Name(); LineageOf(name) != Root || owner.Format != rootFormat && cluster.Blank() {
		return !isAnothers(owner, name)
	}
	return owner.Format == rootFormat && cluster.Owns(owner.Name)
}

// Belongs reads whose the archive is. It returns an error if it is another cluster's, or one that matches ErrUnclaimed if it is nobody's.
func (a *Archive) Belongs(ctx context.Context, cluster Cluster) (Standing, error) {
	unclaimed := fmt.Errorf("archive %s %w; check that it is mounted, and that its location is right", a.location, ErrUnclaimed)
	owner, err := a.owner(ctx)
	standing := Standing{Named: owner != nil, Damaged: errors.Is(err, errDamaged)}
	switch {
	case errors.Is(err, store.ErrAbsent):
		return Standing{}, unclaimed
	case standing.Damaged:
	case err != nil:
		return Standing{}, err
	case owner == nil:
		if begun, err := a.Begun(ctx); !begun {
			return Standing{}, cmp.Or(err, unclaimed)
		}
	case !admits(owner, cluster):
		return Standing{}, a.anothers()
	}
	if lineage := LineageOf(cluster.Name()); lineage != Root {
		origin, err := a.originOf(ctx, lineage)
		if err != nil && !errors.Is(err, errDamaged) {
			return Standing{}, a.unreadable(err)
		}
		standing.Unbegun = origin == nil || err != nil
	}
	return standing, nil
}

func (a *Archive) anothers() error {
	return fmt.Errorf("archive %s %w; give each cluster its own archive", a.location, errForeign)
}

// ReadFor has a cluster's lineage read, and makes reads fail, as in an outage, while the archive bears another's name. It comes before any read.
func (a *Archive) ReadFor(cluster Cluster) { a.reader = cluster }

// Foreign implements index.Archive. It follows each read whose result is remembered, or that finds damage.
func (a *Archive) Foreign(ctx context.Context) error {
	if a.reader == nil {
		return nil
	}
	owner, err := a.owner(ctx)
	if errors.Is(err, errDamaged) {
		return nil
	} else if err == nil && owner != nil && !admits(owner, a.reader) {
		return readError{a.anothers()}
	}
	return err
}

// Begun reports whether the archive holds any history, or continues another.
func (a *Archive) Begun(ctx context.Context) (bool, error) {
	ids, err := a.lineageIDs(ctx)
	return len(ids) > 0, err
}

// name gives the archive a name unless it has a sound one, and returns the one that it has then.
func (a *Archive) name(ctx context.Context, name *journalpb.ClusterName) (*journalpb.ClusterName, error) {
	if err := a.store.Make(ctx); err != nil {
		return nil, err
	}
	owner, stored := &journalpb.ArchiveOwner{Format: ownerFormat, Name: name}, new(journalpb.ArchiveOwner)
	if LineageOf(name) == Root {
		owner.Format = rootFormat
	}
	err := a.ensureMessage(ctx, ownerKey, owner, stored)
	return stored.Name, err
}

// checkOwner comes before anything is written or let go. Its error matches history.ErrBehind while a new archive waits for its name.
func (a *Archiver) checkOwner(ctx context.Context) (err error) {
	if a.Cluster == nil {
		return nil
	}
	if a.Cluster.Blank() {
		return history.ErrBehind
	}
	isNew := !a.Cluster.HasArchive()
	switch a.standing, err = a.Archive.Belongs(ctx, a.Cluster); {
	case errors.Is(err, ErrUnclaimed) && !isNew:
		return fmt.Errorf("%w. It is not new, so nothing is written there; if it is lost for good, set another location", err)
	case errors.Is(err, ErrUnclaimed):
		if err = a.move(ctx, err); err == nil {
			a.standing, err = a.Archive.Belongs(ctx, a.Cluster)
		}
	case a.standing.Unbegun:
		err = a.begin(ctx)
	}
	if err != nil {
		return err
	}
	// An earlier release's archive has no name for another node to see. The others report a place that they find empty.
	if namer, alone := a.namer(); isNew && namer == a.Self && !alone && (a.standing.Named || a.Archive.Lineage() != Root) {
		return history.ErrBehind
	}
	if a.standing.Named {
		a.Cluster.NoteArchive()
	}
	return a.Archive.connect(ctx)
}

// namer returns the node that may name a new archive, and whether no other has a replica.
func (a *Archiver) namer() (_ model.NodeID, alone bool) {
	replicas := []uint32{uint32(a.Self)}
	lanes := a.Index.Journal.Topology().GetLanes()
	if len(lanes) == 0 || len(lanes[model.ControlLane].Replicas) == 0 {
		return a.Self, true
	}
	for _, lane := range lanes {
		replicas = append(replicas, lane.Replicas...)
	}
	return model.NodeID(slices.Min(lanes[model.ControlLane].Replicas)), slices.Min(replicas) == slices.Max(replicas)
}

// nameOwn names an archive that has been found to hold the control lane's own segment, if it bears no name.
func (a *Archiver) nameOwn(ctx context.Context) error {
	if a.Cluster == nil || a.standing.Named || a.Index.Lane != model.ControlLane {
		return nil
	}
	if _, err := a.Archive.name(ctx, a.Cluster.Name()); err != nil {
		return err
	}
	return a.checkOwner(ctx)
}

// vouchedFor reports whether a prefix or the archive's name shows it to be the cluster's. Those of earlier releases all have the same name, which is empty.
func (a *Archiver) vouchedFor() bool {
	return a.Archive.Lineage() != Root || a.standing.Named && a.Cluster.Name().GetId()+a.Cluster.Name().GetLineage() != ""
}

// checkHistory makes sure that a segment goes on from the archive's history, unless a name vouches for that.
func (a *Archiver) checkHistory(ctx context.Context, segment *historypb.Summary) error {
	if a.Cluster == nil || a.vouchedFor() {
		return nil
	}
	var (
		own      = segment.Start
		archived model.Time
	)
	switch {
	case segment.Number > 0:
		before, err := a.Archive.Summary(ctx, a.Index.Lane, segment.Number-1)
		if err != nil {
			return err
		}
		archived = model.Time(before.End.Time)
	case a.Index.Lane != model.ControlLane:
		var err error
		own = segment.End
		if archived, err = a.Archive.timeOf(ctx, own.Epoch); err != nil {
			return err
		}
	default:
		return nil
	}
	if archived != model.Time(own.Time) {
		return fmt.Errorf("archive %s %w (epoch %d differs); give each cluster its own archive", a.Archive.location, errForeign, own.Epoch)
	}
	return nil
}

// timeOf returns when the archive's control lane sealed an epoch, which tells histories apart.
// The error matches history.ErrBehind if it does not hold that epoch yet.
func (a *Archive) timeOf(ctx context.Context, epoch uint64) (model.Time, error) {
	last, err := a.Last(ctx, model.ControlLane)
	if err != nil {
		return 0, err
	}
	if last.GetEnd().GetEpoch() < epoch {
		return 0, history.ErrBehind
	}
	seal, _, err := a.SealOf(ctx, &historypb.Origin{Extent: []uint64{last.Number + 1}}, model.ControlLane, epoch)
	return seal.Time, err
}
