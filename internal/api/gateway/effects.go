package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// Each pushWait, a saved input whose job has not been pushed may have the grid asked too. No push comes for a retry, since that changes nothing.
	pushWait = 50 * time.Millisecond
	// It is not asked while the push is on its way, unless that takes longestPush: this node's grid may be the only slow one.
	longestPush = 5 * pushWait
	// maxAsking of those questions are open at once. Pushes are mostly late because the grid is behind, and questions put it further behind.
	maxAsking = 64
)

// effects finds out what saved control inputs did to their jobs.
type effects struct {
	asking *semaphore.Weighted
	// coming reports whether the feed of jobs is still on its way to the input's epoch.
	coming func() bool
	// saved is the input's epoch. A state from before it may be older than one that the caller has seen at another node.
	saved model.Epoch
}

func newEffects() effects {
	return effects{semaphore.NewWeighted(maxAsking), func() bool { return false }, 0}
}

// await returns the first pushed state that shows an input's effect, or the grid's answer if that comes first.
func (e effects) await(ctx context.Context, pushed <-chan uplink.State, shows func(uplink.State) bool,
	ask func(context.Context) (*reprisev1.Job, error),
) (*reprisev1.Job, error) {
	type answer struct {
		job *reprisev1.Job
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan answer, 1)
	defer time.AfterFunc(pushWait, func() {
		for waited := pushWait; waited < longestPush && ctx.Err() == nil && e.coming(); waited += pushWait {
			history.Sleep(ctx, pushWait)
		}
		var a answer
		if a.err = e.asking.Acquire(ctx, 1); a.err == nil {
			a.job, a.err = ask(ctx)
			e.asking.Release(1)
		}
		answered <- a
	}).Stop()
	for {
		select {
		case state := <-pushed:
			if state.Epoch >= e.saved && shows(state) {
				return state.Job, nil
			}
		case a := <-answered:
			return a.job, a.err
		}
	}
}

// effectsOf is for an input that was saved in that epoch.
func (g *Gateway) effectsOf(saved model.Epoch) effects {
	return effects{g.effects.asking, func() bool { return g.uplink.Jobs.Awaits(saved, pushWait) }, saved}
}
