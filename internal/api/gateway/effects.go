package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
)

const (
	// pushWait is how long a saved input waits for its job to be pushed, before the grid
	// is asked too. No push comes for a retry, since that changes nothing.
	pushWait = 50 * time.Millisecond
	// maxAsking of those questions are open at once. Pushes are mostly late because the grid is behind, and questions put it further behind.
	maxAsking = 64
)

// effects finds out what saved control inputs did to their jobs.
type effects struct{ asking *semaphore.Weighted }

func newEffects() effects { return effects{semaphore.NewWeighted(maxAsking)} }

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
			if shows(state) {
				return state.Job, nil
			}
		case a := <-answered:
			return a.job, a.err
		}
	}
}
