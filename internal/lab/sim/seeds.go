package sim

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Summary is the outcome of many seeds.
type Summary struct {
	Seeds      int
	Violations []Violation
	Coverage   Coverage
}

// RunSeeds runs count seeds from first, one on each core, until done or cancelled.
// progress, if set, is called after each, one call at a time.
func RunSeeds(ctx context.Context, first uint64, count int, progress func(Summary)) Summary {
	var (
		summary Summary
		mu      sync.Mutex
		group   errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			result := Run(first+uint64(i), nil)
			mu.Lock()
			defer mu.Unlock()
			summary.Seeds++
			summary.Violations = append(summary.Violations, result.Violations...)
			summary.Coverage.Add(result.Coverage)
			if progress != nil {
				progress(summary)
			}
			return nil
		})
	}
	_ = group.Wait()
	slices.SortStableFunc(summary.Violations, func(a, b Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}
