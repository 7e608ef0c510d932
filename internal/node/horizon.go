package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
)

const (
	horizonEvery = time.Second
	// Collecting is a problem once it has failed so often in a row, and is then tried less often.
	patientFailures, stuckRest = 5, 15 * time.Second
)

// expiry has a journal node follow the horizon and, while it leads the control lane, collect what lies before it.
type expiry struct {
	mesh    *live.Node
	history *keeper.Keeper
	files   *files.Store
	heeding *identity.Record

	journaled atomic.Pointer[journalpb.GridHorizon]
	stuck     atomic.Pointer[string]
}

func (e *expiry) problems() []string {
	if stuck := e.stuck.Load(); stuck != nil {
		return []string{*stuck}
	}
	return nil
}

// start comes before the gateway serves.
func (e *expiry) start(ctx context.Context, api *gateway.Gateway, beside *sync.WaitGroup) {
	collector := e.history.Collector(api.AskForCheckpoint)
	if api.ServeHorizon(collector); collector != nil {
		api.DoubtUntilHeeded(e.heeding)
		beside.Go(func() { api.PostAmendments(ctx) })
		beside.Go(func() { api.HeedAmendments(ctx) })
		beside.Go(func() { e.follow(ctx, api) })
		beside.Go(func() { e.collect(ctx, api, collector) })
	} else {
		api.DoubtWithoutArchive(unsetArchive{e.heeding})
		beside.Go(func() { api.BoundDoubt(ctx) })
	}
}

// unsetArchive is the record of a node that runs without the setting, as in a recovery. Only a cluster that has had an archive has notices to miss.
type unsetArchive struct{ *identity.Record }

func (r unsetArchive) Unheeded() bool { return r.HadArchive() && r.Record.Unheeded() }

// follow reads the archive's record when the node starts, and then only while the journal says that there will be a later one.
func (e *expiry) follow(ctx context.Context, api *gateway.Gateway) {
	for read, settled := false, uint64(0); ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(horizonEvery)) {
		if h := e.journaled.Load(); !read || settled < h.GetChangedEpoch() {
			if read = e.history.FollowHorizon(ctx) == nil; read {
				settled = h.GetCollectedEpoch()
			}
			e.files.Expire(e.history.Horizon())
		}
		if h, err := api.Horizon(ctx); err == nil {
			e.journaled.Store(h)
		}
	}
}

func (e *expiry) collect(ctx context.Context, api *gateway.Gateway, collector *horizon.Collector) {
	for failures := 0; ctx.Err() == nil; history.Sleep(ctx, history.UntilBeat(horizonEvery)) {
		if err := e.step(ctx, api, collector); err == nil {
			failures = 0
			e.stuck.Store(nil)
		} else if failures++; failures >= patientFailures {
			e.stuck.Store(new(fmt.Sprintf("%s: expired history is not being deleted: %v", e.mesh.ID(), err)))
			history.Sleep(ctx, stuckRest)
		}
	}
}

func (e *expiry) step(ctx context.Context, api *gateway.Gateway, collector *horizon.Collector) error {
	if e.journaled.Load() == nil && e.history.Horizon() == nil {
		return nil
	}
	// Leading only keeps the replicas from doing the same work.
	if control, _ := monitor.Ask[*reprisev1.LocalReplica](ctx, e.mesh, actor.LanePort(model.ControlLane), lane.Describe{}); control.GetLeader() != e.mesh.ID().String() {
		return nil
	}
	h, err := api.Horizon(ctx)
	if err != nil {
		return err
	}
	collected := h.GetCollectedEpoch() >= h.GetChangedEpoch()
	switch wasBehind, err := api.RepeatMove(ctx, h.GetAt().GetEpoch()); {
	case !wasBehind && collected && h.GetRetention() == 0:
		return nil
	case wasBehind || err != nil:
		return err
	case collected:
		return api.Retain(ctx, h)
	default:
		if err := collector.Collect(ctx, h); err != nil {
			return err
		}
		return api.NoteCollected(ctx, h.ChangedEpoch)
	}
}
