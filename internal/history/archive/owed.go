package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
)

// A long history takes days to copy, so a restore may leave that to the cluster, which reads the old archive meanwhile.

const (
	// owedKey is there from when a restore leaves the copy to its cluster until that has made it.
	owedKey      = "inherited-owed"
	copyAttempts = 3
)

var errHorizonMoved = errors.New("the old cluster keeps moving its horizon, so its history cannot be copied whole; " +
	"run `reprise horizon keep forever` there until the copy is done")

// ErrOvertaken says that what a restore was to copy is gone.
var ErrOvertaken = errors.New("the old cluster has moved its horizon past the restored history")

// CopyHistory is CopyInherited for a copy that must lack no more than the old archive did at the restore.
// It begins again if the old cluster may have deleted some meanwhile.
func (a *Archive) CopyHistory(ctx context.Context) error {
	return a.copyHistory(ctx, "", (*Archive).checkCopy)
}

// Shortfall is the error of a copy that has all that the old archive still has. It says what that has lost.
type Shortfall string

func (s Shortfall) Error() string {
	return "the history cannot be copied whole until the old archive is complete: " + string(s)
}

// copyHistory takes a copy for whole if it lacks just what is given up.
func (a *Archive) copyHistory(ctx context.Context, givenUp Shortfall, check func(*Archive, context.Context, *historypb.Origin) error) error {
	err := a.connect(ctx)
	origin, parent := a.descent()
	if err != nil || parent.isCopy {
		return err
	}
	for range copyAttempts {
		before, unread := parent.Horizon(ctx)
		if unread != nil && !IsLoss(unread) { // Only a partial restore has come so far without the record.
			return unread
		}
		err = a.CopyInherited(ctx, func(copied *Archive) error {
			if after, err := parent.Horizon(ctx); unread == nil && (err != nil || !proto.Equal(before, after)) {
				return cmp.Or(err, errHorizonMoved)
			}
			err := check(copied, ctx, origin)
			if short, is := errors.AsType[Shortfall](err); is {
				if err = a.checkAncestors(ctx, origin); err == nil && short != givenUp {
					return short
				}
			}
			return err
		})
		if !errors.Is(err, errHorizonMoved) {
			break
		}
	}
	return err
}

func (a *Archive) checkCopy(ctx context.Context, at *historypb.Origin) error {
	lacks, err := a.Inventory(ctx, at.Extent)
	if err == nil && len(lacks.Objects) > len(at.LostObjects) {
		err = lacks.Err()
	}
	record, unread := a.Horizon(ctx)
	switch {
	case unread == nil && a.Wrote(record) && record.Epoch > at.Epoch:
		return ErrOvertaken
	case unread == nil && errors.Is(err, errDamaged):
		return Shortfall(err.Error())
	case cmp.Or(err, unread) != nil:
		return fmt.Errorf("the copy of the history cannot be checked: %w", cmp.Or(err, unread))
	}
	return nil
}

// checkLateCopy also reads what stands for the history before the horizon, since nothing derives that again. The old archive may have lost it since the restore.
func (a *Archive) checkLateCopy(ctx context.Context, at *historypb.Origin) error {
	if err := a.checkCopy(ctx, at); err != nil {
		return err
	}
	record, err := a.Horizon(ctx)
	if err != nil || record == nil {
		return err
	}
	if shares, _ := a.Shares(record); !shares {
		return nil
	}
	starts, err := a.startsWithin(ctx, at, record)
	if err = cmp.Or(err, a.checkRecord(ctx, record)); err == nil {
		_, err = a.checkStarts(ctx, record, starts)
	}
	if IsLoss(err) || errors.Is(err, ErrUnsound) {
		return Shortfall(err.Error())
	}
	return err
}

// checkAncestors opens them afresh. An archive whose mount has gone has lost nothing.
func (a *Archive) checkAncestors(ctx context.Context, origin *historypb.Origin) error {
	parent, err := a.openParent(origin)
	if err != nil {
		return err
	}
	defer parent.Close()
	for holder := parent; holder != nil; _, holder = holder.descent() {
		if err := holder.connect(ctx); err != nil {
			return err
		} else if !holder.found {
			return holder.unreadable(ErrUnclaimed)
		}
	}
	return nil
}

// OweCopy leaves CopyHistory to the restored cluster.
func (a *Archive) OweCopy(ctx context.Context) error { return a.mark(ctx, a.key(owedKey)) }

// Debt is a copy that a restore has left to a lineage, or to one of its ancestors in the same archive.
type Debt struct {
	// From names the archives that are needed until the copy is whole.
	From           string
	reader, debtor *Archive
}

// Debt returns nil if nothing is owed. From then on, the archive reads any copy that has become whole, and needs the old one no more.
func (a *Archive) Debt(ctx context.Context) (*Debt, error) {
	ctx = store.Steady(ctx)
	for holder := a; holder != nil && holder.location == a.location; _, holder = holder.descent() {
		if err := holder.connect(ctx); err != nil {
			return nil, err
		}
		origin, parent := holder.descent()
		if parent == nil || origin.Archive == "" || origin.Archive == a.location {
			continue
		}
		// The mark goes only once the copy is whole, so it is looked for first.
		owed := holder.has(ctx, holder.key(owedKey))
		if err := holder.adoptCopy(ctx); err != nil || errors.Is(owed, ErrMissing) {
			return nil, err
		}
		return &Debt{holder.stillRead(ctx), a, holder}, owed
	}
	return nil, nil
}

// stillRead names the other archives in which a lineage's ancestors lie, as far as it can reach them.
func (a *Archive) stillRead(ctx context.Context) string {
	origin, _ := a.descent()
	names := []string{origin.Archive}
	for _, holder := a.descent(); holder != nil && holder.connect(ctx) == nil; {
		origin, holder = holder.descent()
		if holder != nil && !holder.isCopy && origin.Archive != "" && !slices.Contains(names, origin.Archive) {
			names = append(names, origin.Archive)
		}
	}
	return strings.Join(names, " and ")
}

// adoptCopy has the lineage read its copy in place of the old archive, if that has become whole since it was opened.
func (a *Archive) adoptCopy(ctx context.Context) error {
	origin, old := a.descent()
	if old.isCopy {
		return nil
	}
	copied, err := a.openInherited(ctx, origin)
	if err != nil {
		return err
	}
	for holder := copied; err == nil && holder != nil && holder.isCopy; _, holder = holder.descent() {
		err = holder.connect(ctx) // A reader that has connected the old ones must find these so.
	}
	if err != nil || !copied.isCopy {
		return errors.Join(err, copied.Close())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.parent, a.former = copied, append(a.former, a.parent)
	return nil
}

// Pay makes the copy, and deletes from it what has expired meanwhile. Several nodes may do so at once.
// A Shortfall that an earlier try has returned may be given up, and the old archive is then read no more.
func (d *Debt) Pay(ctx context.Context, givenUp Shortfall) error {
	ctx = store.Steady(ctx)
	if err := d.debtor.copyHistory(ctx, givenUp, (*Archive).checkLateCopy); err != nil {
		return err
	} else if err := d.debtor.adoptCopy(ctx); err != nil {
		return err
	} else if err := d.reader.Sweep(ctx); err != nil {
		return err
	}
	return d.debtor.delete(ctx, d.debtor.key(owedKey))
}
