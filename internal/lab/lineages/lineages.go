// Package lineages takes a cluster through a seeded sequence of foundings, runs, recoveries, restores, folders that are put
// back and nodes that return, with wrong clocks and an archive that comes and goes. It checks that histories stay apart.
//
// The logs, identities, indexes, archiver, recovery and restore are the production ones, over disks and stores in memory. Raft and
// the machines are not: entries are made up, and copied to whichever nodes' identities let them talk. Package sim covers those.
package lineages

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Rule names what a violation breaks.
type Rule string

// What every sequence owes.
const (
	// Apart says that no lineage's history is spoiled, or mixed with another's.
	Apart Rule = "lineage"
	// Named says that a restore or a recovery gives exactly the named history, and chooses none where there are several.
	Named Rule = "restore"
	// GoesOn says that archiving, recovering and restoring succeed once the archive is sound.
	GoesOn Rule = "progress"
	// Unstopped says that no sound node is stopped.
	Unstopped Rule = "membership"
	// Revoked says that what one lineage has revoked stays revoked in all.
	Revoked Rule = "revocation"
)

// Violation is one broken rule. It ends its seed.
type Violation struct {
	Seed   uint64
	Rule   Rule
	Detail string
}

func (v Violation) String() string {
	return fmt.Sprintf("seed %d breaks %q: %s", v.Seed, v.Rule, v.Detail)
}

// Summary is the outcome of some seeds.
type Summary struct {
	Seeds      int
	Violations []Violation
	// Coverage counts what was exercised, so that nobody passes on nothing.
	Coverage map[string]int
}

// Run runs one seed. log, if not nil, receives its steps and the nodes' logs.
func Run(ctx context.Context, seed uint64, log *slog.Logger) Summary {
	return newWorld(ctx, seed, log).run()
}

// RunSeeds runs seeds side by side, until the context ends.
func RunSeeds(ctx context.Context, first uint64, count int) Summary {
	var (
		running errgroup.Group
		mu      sync.Mutex
	)
	all := Summary{Coverage: map[string]int{}}
	// An index that is behind makes its reader wait a little.
	running.SetLimit(2 * runtime.GOMAXPROCS(0))
	for seed := first; seed-first < uint64(count) && ctx.Err() == nil; seed++ {
		running.Go(func() error {
			one := Run(context.WithoutCancel(ctx), seed, nil)
			mu.Lock()
			defer mu.Unlock()
			all.Seeds, all.Violations = all.Seeds+1, append(all.Violations, one.Violations...)
			for name, count := range one.Coverage {
				all.Coverage[name] += count
			}
			return nil
		})
	}
	_ = running.Wait() // No seed returns an error.
	slices.SortFunc(all.Violations, func(a, b Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return all
}

func (w *world) run() (summary Summary) {
	summary = Summary{Seeds: 1, Coverage: w.coverage}
	defer w.release()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Violation:
			summary.Violations = []Violation{cause}
		default:
			summary.Violations = []Violation{{w.seed, GoesOn, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}}
		}
	}()
	w.play()
	return summary
}

func (w *world) expect(holds bool, rule Rule, format string, args ...any) {
	if !holds {
		panic(Violation{w.seed, rule, fmt.Sprintf(format, args...)})
	}
}

// must is for calls that no fault reaches.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func got[T any](value T, err error) T {
	must(err)
	return value
}
