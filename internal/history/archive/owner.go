package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"gocloud.dev/blob"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history"
)

// A folder that is not mounted is an empty one, and so is a new archive. So an archive bears the name of its cluster, which
// is read before anything is written or let go. Only a cluster that has never had an archive there may name an empty one.

const (
	ownerKey    = "cluster"
	ownerFormat = 1
)

// ErrUnclaimed marks a place that holds no archive.
var ErrUnclaimed = errors.New("is empty or missing")

// Cluster is what a node knows of its own.
type Cluster interface {
	Name() *journalpb.ClusterName
	// Owns reports whether an archive that bears that name is the cluster's.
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
}

// Belongs reads whose the archive is. It returns an error if it is another cluster's, or one that matches ErrUnclaimed if it is nobody's.
func (a *Archive) Belongs(ctx context.Context, cluster Cluster) (Standing, error) {
	unclaimed := fmt.Errorf("archive %s %w; check that it is mounted, and that its location is right", a.location, ErrUnclaimed)
	if a.folderIsMissing(ctx) {
		return Standing{}, unclaimed
	}
	if err := a.connect(ctx); err != nil {
		return Standing{}, err
	}
	owner := new(journalpb.ArchiveOwner)
	switch err := readMessage(ctx, a.bucket, ownerKey, owner); {
	case errors.Is(err, errDamaged):
		return Standing{Damaged: true}, nil
	case errors.Is(err, ErrMissing):
		if begun, err := a.Begun(ctx); err != nil || begun {
			return Standing{}, err
		}
		return Standing{}, unclaimed
	case err != nil:
		return Standing{}, a.unreadable(err)
	}
	if err := model.Later("the archive's object "+ownerKey+" has format", uint64(owner.Format), ownerFormat); err != nil {
		return Standing{}, err
	}
	if !cluster.Owns(owner.Name) {
		return Standing{}, a.anothers()
	}
	return Standing{Named: true}, nil
}

func (a *Archive) anothers() error {
	return fmt.Errorf("archive %s %w; give each cluster, and each restore, its own archive", a.location, errForeign)
}

// ReadFor makes reads fail, as in an outage, while the archive bears another cluster's name. It comes before any read.
func (a *Archive) ReadFor(cluster Cluster) { a.reader = cluster }

// Foreign implements index.Archive. It follows each read whose result is remembered, or that finds damage.
func (a *Archive) Foreign(ctx context.Context) error {
	if a.reader == nil {
		return nil
	}
	owner := new(journalpb.ArchiveOwner)
	switch err := readMessage(ctx, a.bucket, ownerKey, owner); {
	case errors.Is(err, ErrMissing), errors.Is(err, errDamaged):
		return nil
	case err != nil:
		return a.unreadable(err)
	case owner.Format <= ownerFormat && !a.reader.Owns(owner.Name):
		return readError{a.anothers()}
	}
	return nil
}

// Begun reports whether the archive holds any history, or continues another.
func (a *Archive) Begun(ctx context.Context) (bool, error) {
	if err := a.connect(ctx); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, prefix := range []string{originKey, "lane-"} {
		if found, err := a.holdsAny(ctx, prefix); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// holdsAny reports whether some name begins with a prefix. Unlike a folder, a bucket would list all that lies beneath.
func (a *Archive) holdsAny(ctx context.Context, prefix string) (bool, error) {
	if a.folder != "" {
		names, err := a.list(ctx, prefix)
		return len(names) > 0, err
	}
	found, _, err := a.bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: prefix})
	if err != nil {
		return false, a.unreadable(err)
	}
	return len(found) > 0, nil
}

// name gives the archive a name unless it has one, and returns the one that it has then.
func (a *Archive) name(ctx context.Context, name *journalpb.ClusterName, replace bool) (*journalpb.ClusterName, error) {
	if err := a.create(ctx); err != nil {
		return nil, err
	}
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	stored := new(journalpb.ArchiveOwner)
	err := a.putMessage(ctx, ownerKey, &journalpb.ArchiveOwner{Format: ownerFormat, Name: name}, stored, replace)
	return stored.Name, err
}

// NameRestored returns the name of the restored cluster whose origin the archive has. The first node to ask draws it.
func (a *Archive) NameRestored(ctx context.Context, id string) (*journalpb.ClusterName, error) {
	name, err := a.name(ctx, &journalpb.ClusterName{Id: id, Restore: fmt.Sprintf("%d-%s", time.Now().Unix(), rand.Text())}, false)
	if err == nil && (name.GetId() != id || name.GetRestore() == "") {
		err = fmt.Errorf("archive %s belongs to a cluster with the id %q; restore every node with the same configuration, and a new archive", a.location, name.GetId())
	}
	return name, err
}

// RestoreNumber tells a cluster's restore from every other, and is 0 if it has had none. It begins
// with the second since 1970, so that it rises with the restores of one configuration if the clocks do.
func RestoreNumber(name *journalpb.ClusterName) *big.Int {
	if name.GetRestore() == "" {
		return new(big.Int)
	}
	second, _, _ := strings.Cut(name.Restore, "-")
	at, _ := strconv.ParseUint(second, 10, 32) // Without one, the digest is enough.
	digest := sha256.Sum256([]byte(name.Restore))
	return new(big.Int).SetBytes(append(binary.BigEndian.AppendUint64(nil, at), digest[:8]...))
}

// checkOwner comes before anything is written or let go. Its error matches history.ErrBehind while a new archive waits for its name.
func (a *Archiver) checkOwner(ctx context.Context) (err error) {
	if a.Cluster == nil {
		return nil
	}
	isNew := !a.Cluster.HasArchive()
	if a.standing, err = a.Archive.Belongs(ctx, a.Cluster); errors.Is(err, ErrUnclaimed) {
		if !isNew {
			return fmt.Errorf("%w. It is not new, so nothing is written there; if it is lost for good, set another location", err)
		}
		if err = a.begin(ctx, err); err == nil {
			a.standing, err = a.Archive.Belongs(ctx, a.Cluster)
		}
	}
	if a.standing.Named {
		a.Cluster.NoteArchive()
	}
	return err
}

// nameOwn names an archive that has been found to hold the control lane's own segment, if it bears no name.
func (a *Archiver) nameOwn(ctx context.Context) error {
	if a.Cluster == nil || a.standing.Named || a.Index.Lane != model.ControlLane {
		return nil
	}
	if _, err := a.Archive.name(ctx, a.Cluster.Name(), a.standing.Damaged); err != nil {
		return err
	}
	return a.checkOwner(ctx)
}

// vouchedFor reports whether the archive's name shows it to be the cluster's. Those of earlier releases all have the same name, which is empty.
func (a *Archiver) vouchedFor() bool {
	return a.standing.Named && a.Cluster.Name().GetId()+a.Cluster.Name().GetRestore() != ""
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
	segment, err := a.find(ctx, model.ControlLane, last.Number+1, (*historypb.Position).GetEpoch, epoch)
	if err != nil {
		return 0, err
	}
	seals, _, err := a.seals(ctx, segment)
	for _, packed := range seals {
		for in := range model.Inputs(packed) {
			if uint64(in.Epoch) == epoch {
				seal, err := in.Seal()
				return seal.Time, err
			}
		}
	}
	return 0, err
}
