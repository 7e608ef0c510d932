package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// laneNewsLife is how long the control leader's word on silent lanes is used.
const laneNewsLife = 500 * time.Millisecond

type laneNews struct {
	asks   singleflight.Group
	latest atomic.Pointer[laneWord]
}

// laneWord is the outcome of one question to the control leader.
type laneWord struct {
	at       time.Time
	answered bool
	// silent has the last epoch that each lane began before it fell silent.
	silent map[uint32]uint64
}

// wordOnLanes returns an outcome that is fresh, whether or not the leader answered.
func (g *Gateway) wordOnLanes(ctx context.Context) *laneWord {
	n := &g.laneNews
	if word := n.latest.Load(); word != nil && time.Since(word.at) <= laneNewsLife {
		return word
	}
	_, _, _ = n.asks.Do("", func() (any, error) { // Its outcome is in latest.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), progressWait)
		defer cancel()
		sealed, err := uplink.AskLeader[*meshpb.Sealed](ctx, g.uplink, model.ControlLane, &meshpb.GetSealed{})
		n.latest.Store(&laneWord{at: time.Now(), answered: err == nil, silent: sealed.GetSilentLanes()})
		return nil, err
	})
	return n.latest.Load()
}

// awaitedBy says what keeps a job from being called running, if anything does.
func (w *laneWord) awaitedBy(job *reprisev1.Job) string {
	if !w.answered {
		return "word that its lanes have begun it"
	}
	for _, cell := range records.CellsOf(job) {
		if begun, down := w.silent[uint32(cell.Lane())]; down && begun < job.StartEpoch {
			return fmt.Sprintf("lane %d, which is down", cell.Lane())
		}
	}
	return ""
}

// statesAtOnce jobs of a list have their scripts or calls looked at.
const statesAtOnce = 64

// showStates replaces each job whose state or error would mislead with a copy that says what is so.
func (g *Gateway) showStates(ctx context.Context, jobs []*reprisev1.Job) {
	for i, job := range jobs {
		jobs[i] = record.WithOwnError(job)
	}
	g.markStarting(ctx, jobs...)
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	present := g.presentEpoch(ctx)
	var looks errgroup.Group
	looks.SetLimit(statesAtOnce)
	for i, job := range jobs {
		if job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING || job.ShownState != "" || job.Unstarted || !g.scripts.mayHave(job) && len(job.Spec.GetLinks()) == 0 {
			continue
		}
		looks.Go(func() error {
			jobs[i] = g.withAwaited(ctx, job, present)
			return nil
		})
	}
	_ = looks.Wait() // None fails.
}

// withAwaited says what a running job waits for, if its own log or state has to tell, and any state to show in place of running.
func (g *Gateway) withAwaited(ctx context.Context, job *reprisev1.Job, present func() (model.Epoch, error)) *reprisev1.Job {
	shown := proto.CloneOf(job)
	if g.scripts.mayHave(job) {
		last, confirmed := g.runningScript(ctx, job, present)
		shown.Unconfirmed = !confirmed
		switch awaited, needsRunner := last.interruption(job.Id), strings.HasPrefix(job.WaitingFor, hosting.Awaited); {
		case awaited != "" && needsRunner:
			shown.ShownState = record.Interrupted
		case awaited != "":
			shown.ShownState, shown.WaitingFor = record.Interrupted, awaited
		case needsRunner:
			shown.ShownState = "starting"
		}
	}
	if shown.WaitingFor == "" && len(job.Spec.GetLinks()) > 0 {
		shown.WaitingFor = g.awaitedAnswer(ctx, proto.CloneOf(job)) // The look may outlast the caller, who changes the job.
	}
	return shown
}

func (g *Gateway) showState(ctx context.Context, job *reprisev1.Job) *reprisev1.Job {
	one := []*reprisev1.Job{job}
	g.showStates(ctx, one)
	return one[0]
}

// markStarting tells the jobs that run from those that the grid has admitted to a lane that is down, or may be. It returns the list, changed in place.
func (g *Gateway) markStarting(ctx context.Context, jobs ...*reprisev1.Job) []*reprisev1.Job {
	word := sync.OnceValue(func() *laneWord { return g.wordOnLanes(ctx) })
	// Every lane has begun an epoch that has its hash.
	begun := sync.OnceValue(func() uint64 {
		ctx, cancel := context.WithTimeout(ctx, stateWait)
		defer cancel()
		head, _ := g.history.Head(ctx) // After an error, no epoch is known to have one.
		return uint64(head.Chained)
	})
	for i, job := range jobs {
		if job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING {
			continue
		}
		if job.Setback == reprisev1.Setback_SETBACK_SUSPENDED {
			jobs[i] = proto.CloneOf(job)
			jobs[i].ShownState, jobs[i].WaitingFor = "waiting", grid.DescribeSuspension(job.Id) // Released clients fail on a new word.
		} else if job.Unstarted {
			jobs[i] = proto.CloneOf(job)
			jobs[i].ShownState = shownPlan(job)
		} else if awaited := word().awaitedBy(job); awaited != "" && job.StartEpoch > begun() {
			jobs[i] = proto.CloneOf(job)
			jobs[i].ShownState, jobs[i].WaitingFor = "starting", awaited
		}
	}
	return jobs
}
