package replay

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/contain"
)

// Workers keep parts on their disks, so a job may hold far more than the node that replays it.
// But each part replays from its own tape, and so they can take turns.

// partsThatFit returns how many parts there is room for if each fills its limit, and at least one.
func partsThatFit(ctx context.Context, job *reprisev1.Job, parts int) int {
	// A part's objects take up to twice what its limit counts.
	each := 2 * int64(cmp.Or(job.GetSpec().GetMemoryMib(), cell.DefaultMemoryMiB)) << 20
	for parts > 1 && CheckRoom(ctx, int64(parts)*each) != nil {
		parts = min(parts/2, runtime.GOMAXPROCS(0))
	}
	return parts
}

// replayApart gives the report that replayTogether would, with only a few parts in memory at once, and each cut at some checkpoints.
func replayApart(ctx context.Context, src JobSource, parts []*partReplay, cuts []model.Epoch, atOnce int, report *Report, progress func(verified uint64)) error {
	alone := make([]Report, len(parts))
	var mutex sync.Mutex
	var sum uint64
	bounds, all := slices.Concat([]model.Epoch{report.From}, cuts, []model.Epoch{report.Through}), uint64(len(parts))*uint64(report.Through-report.From)
	group, each := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, p := range parts {
		group.Go(contain.Func(func() (err error) {
			defer func() { *p = partReplay{cell: p.cell} }()
			alone[i], err = p.replayStretches(each, src, bounds, func(more uint64) {
				mutex.Lock()
				defer mutex.Unlock()
				sum = min(sum+more, all) // a stretch that does not count is run twice
				progress(sum / uint64(len(parts)))
			})
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	first := 0
	for i := range alone {
		if cmp.Or(cmp.Compare(alone[i].EpochsVerified, alone[first].EpochsVerified), cmp.Compare(parts[i].cell, parts[first].cell)) < 0 {
			first = i
		}
	}
	// The job's chain goes by epoch, so the digests that have matched are read once more.
	chain := Report{From: report.From, Through: min(report.From+model.Epoch(alone[first].EpochsVerified), report.Through-report.late)}
	err := replayTogether(ctx, src, parts, &chain, func(uint64) { progress(sum / uint64(len(parts))) })
	report.Hash, report.EpochsVerified, report.Divergence = chain.Hash, chain.EpochsVerified, alone[first].Divergence
	report.Stretches, report.LogicalTime = alone[0].Stretches, alone[0].LogicalTime
	return err
}
