package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// A cluster cannot know of those that were restored from its archive, and deletes what they inherit. So a restore copies
// that under the new lineage's prefix, where it is laid out as an archive, and is read in place of the old one.
const (
	inheritedFolder = "inherited/"
	// inheritedKey is written once the copy is whole.
	inheritedKey = "inherited-whole"
)

// heritage matches the names in a lineage that an heir may read. Its groups are by how many folders down the objects lie.
var heritage = regexp.MustCompile(`^(?:(cluster|origin|(?:first-token|recovery)-\d+)|((?:lane|packs|rolls|runs)-\d+|catalog|extracts|horizon|twins)|(files)|(tables-\d+))$`)

// openInherited is openParent for the lineage's own origin. It takes the copy, if there is one.
func (a *Archive) openInherited(ctx context.Context, origin *historypb.Origin) (*Archive, error) {
	copied := a.isCopy && origin.Archive == ""
	if origin.Archive != "" {
		if err := a.readMessage(ctx, a.key(inheritedKey), new(wrapperspb.BoolValue)); err == nil || errors.Is(err, errDamaged) {
			origin, copied = proto.CloneOf(origin), true
			origin.Archive = store.Within(a.location, a.key(inheritedFolder))
		} else if !errors.Is(err, ErrMissing) {
			return nil, err
		}
	}
	parent, err := a.openParent(origin)
	if err == nil {
		parent.isCopy = copied
	}
	return parent, err
}

// CopyInherited gives a lineage that a restore has begun its own copy of its ancestors, and has a check accept that before it counts.
// It goes on from an earlier attempt, and several nodes may make one at once.
func (a *Archive) CopyInherited(ctx context.Context, check func(copied *Archive) error) error {
	if err := a.connect(ctx); err != nil {
		return err
	}
	origin, parent := a.descent()
	if parent.isCopy {
		return nil
	}
	if err := a.copyAncestors(ctx, a, ""); err != nil {
		return err
	}
	at := proto.CloneOf(origin)
	at.Archive = store.Within(a.location, a.key(inheritedFolder))
	copied, err := a.openParent(at)
	if err != nil {
		return err
	}
	defer copied.Close()
	if err := check(copied); err != nil {
		return err
	}
	// The heir's first sweep takes the twins. A restore that has lost the record is partial.
	if h, err := copied.ownHorizon(ctx); err != nil && !IsLoss(err) {
		return err
	} else if err := copied.mendFirsts(ctx, h); err != nil {
		return err
	}
	return a.mark(ctx, a.key(inheritedKey))
}

// mendInherited marks again the copies that were marked as whole when they were opened, unless they lie in another's archive.
func (a *Archive) mendInherited(ctx context.Context) error {
	for holder := a; holder != nil && (holder.location == a.location || holder.isCopy); _, holder = holder.descent() {
		if origin, parent := holder.descent(); parent == nil || !parent.isCopy || origin.Archive == "" {
			continue
		} else if err := holder.has(ctx, holder.key(inheritedKey)); !errors.Is(err, ErrMissing) {
			continue
		} else if err := a.TakesFiles(ctx); err != nil {
			return err
		} else if err := holder.mark(ctx, holder.key(inheritedKey)); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) mark(ctx context.Context, key string) error {
	return a.createMessage(ctx, key, wrapperspb.Bool(true), new(wrapperspb.BoolValue))
}

// copyAncestors copies those of a lineage whose own objects lie under a prefix.
func (a *Archive) copyAncestors(ctx context.Context, heir *Archive, prefix string) error {
	origin, parent := heir.descent()
	if parent == nil {
		return nil
	}
	// An archive that is gone need not be missed. The restore has looked for all that it needs.
	if err := parent.connect(ctx); isGone(err) {
		return nil
	} else if err != nil {
		return err
	}
	under := prefix
	if origin.Archive != "" {
		under += heir.key(inheritedFolder)
	}
	if err := a.copyLineage(ctx, parent, under); err != nil {
		return err
	}
	if err := a.copyAncestors(ctx, parent, under); err != nil || origin.Archive == "" || heir == a {
		return err
	}
	return a.mark(ctx, prefix+heir.key(inheritedKey))
}

func isGone(err error) bool { return errors.Is(err, store.ErrAbsent) || errors.Is(err, ErrUnclaimed) }

func (a *Archive) copyLineage(ctx context.Context, from *Archive, under string) error {
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(a.Width())
	var descend func(key string, depth int) error
	descend = func(key string, depth int) error {
		if depth == 0 {
			copying.Go(func() error { return a.copyObject(ctx, from, key, under+key) })
			return ctx.Err()
		}
		names, err := from.list(ctx, key+"/")
		if errors.Is(err, syscall.ENOTDIR) {
			return nil // a stray file
		}
		for i := 0; err == nil && i < len(names); i++ {
			err = descend(key+"/"+names[i], depth-1)
		}
		return err
	}
	names, err := from.list(ctx, from.key(""))
	for _, name := range names {
		if match := heritage.FindStringSubmatch(name); match != nil && err == nil {
			err = descend(from.key(name), slices.Index(match[1:], name))
		}
	}
	// A lineage that has lost its origin is known by this.
	if note := from.key(endPrefix + "0"); err == nil && slices.ContainsFunc(from.lost, IsOrigin) {
		err = descend(note, 0)
	}
	return cmp.Or(copying.Wait(), err)
}

// copyObject reads its copy back. It passes over a stray folder, and an object that has been deleted since it was listed.
func (a *Archive) copyObject(ctx context.Context, from *Archive, key, to string) error {
	ctx, cancel := context.WithTimeout(ctx, 4*uploadTimeout)
	defer cancel()
	sum := sha256.New()
	if _, err := a.store.Written(ctx, to); err == nil && from.store.Read(ctx, key, sum) == nil && a.verify(ctx, &historypb.Receipt{Object: to, Sha256: sum.Sum(nil)}) == nil {
		return nil
	}
	sum.Reset()
	switch err := a.store.Write(ctx, to, func(object io.Writer) error { return from.store.Read(ctx, key, io.MultiWriter(object, sum)) }); {
	case errors.Is(err, ErrMissing), errors.Is(err, syscall.EISDIR):
		return nil
	case err != nil:
		return fmt.Errorf("copying %s from %s to %s: %w", key, from.location, a.location, err)
	}
	return a.verify(ctx, &historypb.Receipt{Object: to, Sha256: sum.Sum(nil)})
}
