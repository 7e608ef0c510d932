package archive

import (
	"context"
	"sort"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Testimony is what an archive shows to have happened to a lineage. More may have.
type Testimony struct {
	// Committed has an entry of each lane that was committed.
	Committed []uint64
	// Ended has the lineages of the cluster that recoveries have ended.
	Ended []string
	// Whole says that the origin of every lineage was read, in an archive that bears the cluster's id.
	Whole bool
}

// Testify returns as much as can be read of a cluster's lineage. It lists no lane, so a long history does not slow it.
func Testify(ctx context.Context, location string, cluster Cluster, lanes int) (said Testimony) {
	a, err := OpenLineage(location, LineageOf(cluster.Name()))
	if err != nil {
		return said
	}
	defer a.Close()
	var reading sync.WaitGroup
	if standing, err := a.Belongs(ctx, cluster); err == nil && standing.Named {
		said.Committed = make([]uint64, lanes)
		for lane := range lanes {
			reading.Go(func() { said.Committed[lane] = a.committed(ctx, model.LaneID(lane)) })
		}
	} else if owner, err := a.owner(ctx); err != nil || owner.GetName().GetId() != cluster.Name().GetId() {
		return said
	}
	// The root may not write to an archive that a later lineage has named, but must learn from it that it has ended.
	ids, err := a.lineageIDs(ctx)
	said.Whole = err == nil && len(ids) > 0
	for _, id := range ids {
		origin, err := a.originOf(ctx, id)
		said.Ended, said.Whole = append(said.Ended, origin.GetEnded()...), said.Whole && err == nil
	}
	reading.Wait()
	return said
}

// committed returns the last entry of the latest segment that a search finds. A search ends at any that is gone, so
// it begins at the one that was last noted, or else at the first that is kept.
func (a *Archive) committed(ctx context.Context, lane model.LaneID) (last uint64) {
	lacks := func(number uint64) bool {
		segment, err := a.Summary(ctx, lane, number)
		last = max(last, segment.GetEnd().GetIndex())
		return err != nil
	}
	if a.connect(ctx) != nil {
		return 0
	}
	search := func(first uint64) {
		count := 1
		for !lacks(first + uint64(count) - 1) {
			count *= 2
		}
		sort.Search(count, func(i int) bool { return lacks(first + uint64(i)) })
	}
	if search(max(a.notedEnd(ctx, lane), a.inherited(lane))); last == 0 {
		holes, _ := a.ownHoles(ctx, lane) // It tells what it can.
		search(holes.Skip(a.inherited(lane)))
	}
	return last
}
