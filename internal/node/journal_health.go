package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/node/monitor"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

const (
	defaultScrubEvery = 24 * time.Hour
	// firstScrubAfter leaves the disk to a node that is catching up after a start.
	firstScrubAfter = 10 * time.Minute
	// storeWait leaves a status time to reach the gateway that has asked for it.
	storeWait = 300 * time.Millisecond
)

// journalHealth finds out how a journal node is.
type journalHealth struct {
	mesh    *live.Node
	journal *server.Node
	history *keeper.Keeper
	expiry  *expiry
	files   *files.Store
	free    *freeSpace
	// api holds nil until the gateway has started.
	api *atomic.Pointer[gateway.Gateway]
	// acceptLoss is the flag, which should not outlast the emergency.
	acceptLoss bool
	filling    diskForecast
	pulse      *diskPulse
	syncs      syncTimes
	// founding says if the node waits for a history.
	founding func() []string
	strays   func() []string
	// damage is what the last scrub could not get repaired.
	damage atomic.Pointer[error]
}

func (h *journalHealth) probe(ctx context.Context, status *reprisev1.NodeStatus) []stall.Mark {
	lanes, topology := slices.Sorted(slices.Values(h.journal.Lanes())), h.journal.Topology()
	status.SavedTopologyVersion = h.journal.SavedVersion()
	status.FilesOpenMs, status.FilesAssumedMs = h.files.Ages()
	status.Run, status.FilesOwed, status.FilesAwaitedBy = h.journal.Run(), uint32(h.files.Owed()), h.files.AwaitedBy()
	status.Replicas = make([]*reprisev1.LocalReplica, len(lanes))
	var now model.Time
	if api := h.api.Load(); api != nil && api.Current() {
		now = api.Time()
	}
	var asking sync.WaitGroup
	for i, id := range lanes {
		asking.Go(func() {
			replica, answered := monitor.Ask[*reprisev1.LocalReplica](ctx, h.mesh, actor.LanePort(id), lane.Describe{})
			if !answered {
				replica = &reprisev1.LocalReplica{Lane: uint32(id), Waiting: "too busy to answer"}
			}
			// The store is asked after the replica, and so has heard of every checkpoint that the replica had applied.
			replica.MissingPacks = h.missingPacks(ctx, id)
			replica.LacksHistory, replica.Irreplaceable = h.history.LacksHistory(id), h.history.Irreplaceable(id)
			replica.AwaitsLost = h.journal.AwaitsLost(id) != ""
			if lag, known := h.history.ArchiveLag(id, now); known {
				replica.ArchiveLagSeconds = new(uint64(lag.Seconds()))
			}
			replica.ArchivedEpoch, status.Replicas[i] = uint64(h.history.Archived(id)), replica
		})
	}
	asking.Wait()
	for id, config := range topology.Lanes {
		at := slices.IndexFunc(status.Replicas, func(r *reprisev1.LocalReplica) bool { return int(r.Lane) == id })
		switch {
		case !slices.Contains(config.Replicas, uint32(h.mesh.ID())):
		case at < 0:
			monitor.NotReady(status, fmt.Sprintf("lane %d has not started", id))
		case status.Replicas[at].Waiting != "":
			monitor.NotReady(status, fmt.Sprintf("lane %d: %s", id, status.Replicas[at].Waiting))
		case status.Replicas[at].AwaitsLost:
			monitor.NotReady(status, fmt.Sprintf("lane %d: %s", id, h.journal.AwaitsLost(model.LaneID(id))))
		case status.Replicas[at].Leader == "":
			monitor.NotReady(status, fmt.Sprintf("lane %d has no leader that it can hear", id))
		}
	}
	stuck := h.pulse.stuckFor()
	status.DiskStuck, status.SyncMs = stuck >= stall.Limit, uint32(h.syncs.mean().Milliseconds())
	if status.DiskFreeBytes = h.free.bytes(); !h.journal.Log().Writable() {
		monitor.NotReady(status, fmt.Sprintf("its disk is full or failing, with %d MiB free; free some space, or replace the disk", status.DiskFreeBytes>>20))
	} else if status.DiskStuck {
		monitor.NotReady(status, fmt.Sprintf("its disk has finished no write for %v; check the disk, or replace the node", stuck.Truncate(time.Second)))
	}
	status.DiskLastsSeconds, status.CopyingFrom = h.filling.seconds.Load(), h.history.CopyingFrom()
	if h.acceptLoss {
		status.Problems = append(status.Problems, status.Node+": it runs with --accept-loss; restart it without that once its lanes have leaders")
	}
	status.Problems = append(status.Problems, h.problems()...)
	return h.marks(status)
}

// outOfTouch goes by the gateway, since a node may have no replica of the control lane, or one that its gateway does not hear.
func (h *journalHealth) outOfTouch() string {
	if api := h.api.Load(); api == nil || !api.Current() {
		return "it hears of no new epochs; check the other journal nodes, and the network between them"
	}
	return ""
}

// missingPacks counts one for a store that is too busy to say, since its packs cannot be relied on.
func (h *journalHealth) missingPacks(ctx context.Context, id model.LaneID) uint32 {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	missing, answered := h.history.MissingPacks(ctx, id)
	if !answered {
		return 1
	}
	return uint32(missing)
}

// marks are of what follows the node's replicas. Lanes are watched by their leaders.
func (h *journalHealth) marks(status *reprisev1.NodeStatus) (marks []stall.Mark) {
	if api := h.api.Load(); api != nil {
		// A node that is not ready has said why.
		marks = append(marks, stall.Mark{What: "its view of the cluster", At: api.Epoch(), Idle: !status.Ready, Cause: "it hears of no new epochs"})
	}
	for _, r := range status.Replicas {
		marks = append(marks, h.history.IndexProgress(model.LaneID(r.Lane), r.AppliedIndex))
	}
	if len(status.Replicas) == 0 || status.Replicas[0].Lane != uint32(model.ControlLane) {
		return marks
	}
	control := status.Replicas[0]
	grid := stall.Mark{What: "its grid", At: control.GridEpoch, Idle: control.GridEpoch >= control.Epoch, Cause: "it is swamped, or its replica does not feed it"}
	if control.GridEpoch == 0 {
		grid.Cause = "it has not loaded its checkpoint"
	}
	return append(marks, grid, h.history.CatalogProgress(model.Epoch(control.Epoch)))
}

// problems lists what needs an operator, but does not keep the node from working.
func (h *journalHealth) problems() []string {
	problems := slices.Concat(h.founding(), h.history.Problems(), h.files.Problems(), h.expiry.problems())
	if damage := h.damage.Load(); damage != nil && *damage != nil {
		problems = append(problems, fmt.Sprintf("%s: %v", h.mesh.ID(), *damage))
	}
	return append(problems, h.strays()...)
}

// scrub looks for damage on the disk until the context ends.
func (h *journalHealth) scrub(ctx context.Context, every time.Duration, log *slog.Logger) {
	for history.Sleep(ctx, min(every, firstScrubAfter)); ctx.Err() == nil; history.Sleep(ctx, every) {
		repairs, err := h.journal.Scrub(ctx, h.mesh.Post)
		h.damage.Store(&err)
		if repairs > 0 || err != nil {
			log.Warn("the scrub found damage; check this disk", "repairs", repairs, "error", err)
		}
		h.files.Scrub(ctx)
	}
}
