package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
)

func TestAGridThatIsBehindIsAskedLittleAndItsPushStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		stalled := func(ctx context.Context) (*reprisev1.Job, error) {
			asked.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		e, pushes := newEffects(), make([]chan uplink.State, 3*maxAsking)
		e.coming = func() bool { return true }
		var calls sync.WaitGroup
		for i := range pushes {
			pushes[i] = make(chan uplink.State, 1)
			pushes[i] <- uplink.State{Job: &reprisev1.Job{State: reprisev1.JobState_JOB_STATE_RUNNING}, Epoch: 8}
			calls.Go(func() {
				job, err := e.await(t.Context(), pushes[i], func(s uplink.State) bool { return s.Epoch >= 9 }, stalled)
				if job.GetState() != reprisev1.JobState_JOB_STATE_FINISHING {
					t.Errorf("got %v, %v", job, err)
				}
			})
		}
		if time.Sleep(longestPush - time.Millisecond); asked.Load() != 0 {
			t.Errorf("with the pushes on their way, the grid was asked %d times", asked.Load())
		}
		time.Sleep(10 * pushWait)
		if asked.Load() != maxAsking {
			t.Errorf("the grid was asked %d times", asked.Load())
		}
		for _, push := range pushes {
			push <- uplink.State{Job: &reprisev1.Job{State: reprisev1.JobState_JOB_STATE_FINISHING}, Epoch: 9}
		}
		calls.Wait()
	})
}

func TestAPushFromBeforeARequestIsNotItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, ended := &reprisev1.Job{State: reprisev1.JobState_JOB_STATE_RUNNING}, &reprisev1.Job{State: reprisev1.JobState_JOB_STATE_SUCCEEDED}
		e, pushed := newEffects(), make(chan uplink.State, 1)
		e.saved = 9
		pushed <- uplink.State{Job: running, Epoch: 8}
		job, err := e.await(t.Context(), pushed, func(uplink.State) bool { return true }, func(context.Context) (*reprisev1.Job, error) { return ended, nil })
		if job != ended {
			t.Errorf("a repeat got %v, %v", job, err)
		}
		if finishing := (&reprisev1.Job{State: reprisev1.JobState_JOB_STATE_FINISHING}); laterOf(finishing, running) != finishing || laterOf(finishing, ended) != ended {
			t.Error("a wait goes back, or misses the end")
		}
	})
}
