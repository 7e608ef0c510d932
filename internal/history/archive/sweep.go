package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// The kinds of garbage.
const segmentsKind, checkpointsKind, filesKind, indexesKind = "segments", "checkpoints", "files", "indexes"

// discard takes an object that a record does not need.
type discard func(kind, key string, size func() int64)

// Sweep deletes all that the lineage's latest record does not need. It is the only way in which history leaves an archive.
func (a *Archive) Sweep(ctx context.Context) error {
	ctx = store.Steady(ctx)
	h, err := a.ownHorizon(ctx)
	if h == nil {
		return err
	}
	// Its writer may not have returned.
	if err := a.ensureRecord(ctx, horizonFolder, h); err != nil {
		return err
	}
	line, err := a.sweepable(ctx, h)
	if err != nil {
		return err
	} else if err := a.noteSweep(ctx, h, line); err != nil {
		return err
	}
	deleting, sweeping := errgroup.WithContext(ctx)
	deleting.SetLimit(a.store.Width())
	err = a.eachGarbage(sweeping, h, line, func(holder *Archive, _, key string, _ func() int64) {
		deleting.Go(func() error { return holder.delete(sweeping, key) })
	})
	if failure := deleting.Wait(); failure != nil {
		return fmt.Errorf("archive %s: %w", a.location, failure)
	} else if err != nil {
		return err
	}
	return a.mendFirsts(ctx, h) // They come last, since the archive may have had no room.
}

func (a *Archive) delete(ctx context.Context, key string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := a.store.Delete(ctx, key)
	if folder := path.Dir(key); err == nil && a.IsFolder() && strings.Contains(folder, jobFolderPrefix) {
		_ = a.store.Delete(ctx, folder) // It goes with its last claim.
	}
	return err
}

// Garbage sums up what Sweep would delete if a record were the latest.
func (a *Archive) Garbage(ctx context.Context, h *historypb.Horizon) (all []*reprisev1.Garbage, _ error) {
	line, err := a.sweepable(ctx, h)
	if err != nil {
		return nil, err
	}
	sums := map[string]*reprisev1.Garbage{}
	err = a.eachGarbage(ctx, h, line, func(_ *Archive, kind, _ string, size func() int64) {
		sums[kind] = &reprisev1.Garbage{Kind: kind, Objects: sums[kind].GetObjects() + 1, Bytes: sums[kind].GetBytes() + uint64(size())}
	})
	for _, kind := range slices.Sorted(maps.Keys(sums)) {
		all = append(all, sums[kind])
	}
	return all, err
}

// sweepable returns the lineages whose objects no other history needs: this one, and unless it has cousins, the ancestors
// that a record continues, and those that a restore has copied for them.
func (a *Archive) sweepable(ctx context.Context, h *historypb.Horizon) (line []*Archive, _ error) {
	if a.reader != nil {
		if _, err := a.Belongs(ctx, a.reader); err != nil {
			return nil, err
		}
	}
	others, err := a.lineageIDs(ctx)
	for holder, unneeded := a, true; err == nil && holder != nil && (holder.location == a.location || holder.isCopy); _, holder = holder.descent() {
		if unneeded = unneeded && (holder == a || holder.isCopy || slices.Contains(h.Continued, holder.Lineage())); unneeded {
			line = append(line, holder)
		}
		err, others = holder.connect(ctx), slices.DeleteFunc(others, func(id string) bool { return id == holder.Lineage() && !holder.isCopy })
	}
	for i := 0; err == nil && i < len(others); i++ {
		var origin *historypb.Origin
		if origin, err = a.originOf(ctx, others[i]); origin.GetArchive() == "" && origin.GetLineage() == a.Lineage() || slices.Contains(origin.GetEnded(), a.Lineage()) {
			return nil, fmt.Errorf("the lineage %s goes on from this node's, so only that one may delete anything", others[i])
		}
		line = line[:1]
	}
	return line, err
}

func (a *Archive) eachGarbage(ctx context.Context, h *historypb.Horizon, line []*Archive, take func(holder *Archive, kind, key string, size func() int64)) error {
	starts, err := a.startsAt(ctx, h)
	if err != nil {
		return err
	}
	extracts := map[string]bool{}
	for _, extract := range h.Extracts {
		extracts[extract.Name], extracts[extract.Name+twinSuffix] = true, true
	}
	spare := map[string]bool{}
	for _, run := range h.GetCatalog().GetRuns() {
		spare[run.Name] = true
	}
	for _, holder := range line {
		drop := func(kind, key string, size func() int64) { take(holder, kind, key, size) }
		for lane, start := range starts {
			err = errors.Join(err, holder.laneGarbage(ctx, model.LaneID(lane), h, start, drop))
		}
		err = errors.Join(err, holder.fileGarbage(ctx, h, drop),
			holder.dropNumbered(ctx, segmentsKind, extractFolder, drop, func(record uint64, name string) bool { return record <= h.Number && !extracts[name] }),
			holder.dropWhere(ctx, indexesKind, spareFolder, drop, func(name string) bool { return recordOf(name) <= h.Number && !spare[spareFolder+name] }),
			holder.dropNumbered(ctx, segmentsKind, twinFolder, drop, func(record uint64, _ string) bool { return record < h.Number }),
			// A listing that misses the latest record, because it is being written, finds the one before.
			holder.dropNumbered(ctx, indexesKind, horizonFolder, drop, func(record uint64, _ string) bool { return record+1 < h.Number }))
		if holder == a && reachesAncestors(line) {
			err = errors.Join(err, a.dropNumbered(ctx, indexesKind, sweptFolder, drop, func(record uint64, _ string) bool { return record+1 < h.Number }))
		}
	}
	return err
}

// dropWhere discards some of the objects in one of the lineage's folders.
func (a *Archive) dropWhere(ctx context.Context, kind, folder string, drop discard, unneeded func(name string) bool) error {
	return a.store.Walk(ctx, a.key(folder), "", func(name string, size func() int64) {
		if unneeded(name) {
			drop(kind, a.key(folder+name), size)
		}
	})
}

// dropNumbered is dropWhere for names that begin with a number.
func (a *Archive) dropNumbered(ctx context.Context, kind, folder string, drop discard, unneeded func(number uint64, name string) bool) error {
	return a.dropWhere(ctx, kind, folder, drop, func(name string) bool {
		number, numbered := leadingNumber(name)
		return numbered && unneeded(number, name)
	})
}

func (a *Archive) laneGarbage(ctx context.Context, lane model.LaneID, h *historypb.Horizon, start laneStart, drop discard) error {
	// A checkpoint uses only new packs, and those of the one before it.
	used := map[string]bool{}
	for _, ref := range start.refs {
		for _, p := range ref.GetLayout().GetPacks() {
			used[packs.IDOf(p).String()] = true
		}
	}
	copies, err := a.Copies(lane).Before(ctx, start.first, h.Number)
	for _, key := range copies {
		size, _ := leadingNumber(path.Base(key)) // A run's name begins with its size.
		drop(indexesKind, key, func() int64 { return int64(size) })
	}
	return errors.Join(err,
		a.dropNumbered(ctx, indexesKind, fmt.Sprintf("rolls-%d/", lane), drop, func(roll uint64, _ string) bool { return (roll+1)*rollSegments <= start.first }),
		a.dropNumbered(ctx, segmentsKind, fmt.Sprintf("lane-%d/", lane), drop, func(number uint64, _ string) bool { return number < start.first }),
		a.dropNumbered(ctx, checkpointsKind, fmt.Sprintf("packs-%d/", lane), drop, func(_ uint64, name string) bool {
			_, rest, _ := strings.Cut(name, "-")
			made, numbered := leadingNumber(rest)
			return numbered && made <= h.Epoch && !used[name]
		}))
}
