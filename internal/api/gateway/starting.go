package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// laneNewsLife is how long the control leader's word on silent lanes is used.
const laneNewsLife = 500 * time.Millisecond

type laneNews struct {
	askedAt atomic.Pointer[time.Time]
	sealed  atomic.Pointer[meshpb.Sealed]
}

// silentLanes returns the last epoch that each lane began before it fell silent. One caller at a time waits for fresh word.
func (g *Gateway) silentLanes(ctx context.Context) map[uint32]uint64 {
	n := &g.laneNews
	if at := n.askedAt.Load(); (at == nil || time.Since(*at) > laneNewsLife) && n.askedAt.CompareAndSwap(at, new(time.Now())) {
		ctx, cancel := context.WithTimeout(ctx, progressWait)
		defer cancel()
		if sealed, err := uplink.AskLeader[*meshpb.Sealed](ctx, g.uplink, model.ControlLane, &meshpb.GetSealed{}); err == nil {
			n.sealed.Store(sealed)
		}
	}
	return n.sealed.Load().GetSilentLanes()
}

// statesAtOnce jobs of a list have their scripts looked at.
const statesAtOnce = 64

// showStates replaces each job whose state or error would mislead with a copy that says what is so.
func (g *Gateway) showStates(ctx context.Context, jobs []*reprisev1.Job) {
	for i, job := range jobs {
		jobs[i] = g.markStarting(ctx, record.WithOwnError(job))
	}
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	var looks errgroup.Group
	looks.SetLimit(statesAtOnce)
	for i, job := range jobs {
		if job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING || job.ShownState != "" || !g.scripts.mayHave(job) {
			continue
		}
		looks.Go(func() error {
			state, awaited := record.Interrupted, g.interruption(ctx, job)
			if awaited == "" {
				state = "starting"
			}
			if strings.HasPrefix(job.WaitingFor, hosting.Awaited) {
				awaited = job.WaitingFor
			}
			if awaited != "" {
				jobs[i] = proto.CloneOf(job)
				jobs[i].ShownState, jobs[i].WaitingFor = state, awaited
			}
			return nil
		})
	}
	_ = looks.Wait() // None fails.
}

func (g *Gateway) showState(ctx context.Context, job *reprisev1.Job) *reprisev1.Job {
	one := []*reprisev1.Job{job}
	g.showStates(ctx, one)
	return one[0]
}

// markStarting tells a job that runs from one that the grid has admitted to a lane that is down.
func (g *Gateway) markStarting(ctx context.Context, job *reprisev1.Job) *reprisev1.Job {
	if job.GetState() != reprisev1.JobState_JOB_STATE_RUNNING {
		return job
	}
	silent := g.silentLanes(ctx)
	if len(silent) == 0 {
		return job
	}
	for _, cell := range records.CellsOf(job) {
		if begun, down := silent[uint32(cell.Lane())]; down && begun < job.StartEpoch {
			job = proto.CloneOf(job)
			job.ShownState, job.WaitingFor = "starting", fmt.Sprintf("lane %d, which is down", cell.Lane())
			break
		}
	}
	return job
}
