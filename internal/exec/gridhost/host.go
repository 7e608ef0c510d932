// Package gridhost runs the grid on a control replica, and hands out what it
// decides: markers to data lanes, schedules to agents, and jobs to the gateway and the catalog.
// Every control replica runs one, so each receiver can listen to several.
package gridhost

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/exec/worker/spill"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/cache"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/lane/clock"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// watchLease is how long a watcher is served without a renewal.
const watchLease = 3 * time.Second

// Host is the actor at PortGrid.
type Host struct {
	env        actor.Env
	subscriber *copies.Subscriber
	telemetry  *cache.Writer
	changes    *history.Changes
	leader     model.NodeID
	// unvouched is as in [lane.Leadership]. Meanwhile nothing that the grid decides leaves the host.
	unvouched bool
	// containsPanics is as in New.
	containsPanics bool

	grid *grid.Grid
	seal model.Seal
	// unsealed says that the grid holds inputs that wait for a seal.
	unsealed bool

	markers   markers
	schedules schedules
	jobs      jobUpdates
	queries   queries
	live      liveJobs
	losses    []lossSample
	// save is the checkpoint that is being made, if one is.
	save *save
	// files, if set, take the decisions of a stall. unread says why some did not come back.
	files  *spill.Store
	unread error
}

type tick struct{}

// New starts the grid from the latest checkpoint in the node's replica of the control lane.
// If it contains panics, the grid starts again after one, and the node goes on.
func New(env actor.Env, store *cache.Store, changes *history.Changes, containsPanics bool) *Host {
	h := &Host{env: env, telemetry: store.Writer(), changes: changes, containsPanics: containsPanics, unvouched: true}
	h.subscriber = copies.New(env, model.ControlLane, 0, nil, env.Self().Node, h, h.toLeader)
	actor.OnBeat(env, copies.TickEvery, tick{})
	return h
}

func (h *Host) toLeader(msg any) {
	if h.leader != 0 {
		h.env.Send(actor.Addr{Node: h.leader, Port: actor.LanePort(model.ControlLane)}, msg)
	}
}

func (h *Host) toOwnLane(msg any) {
	h.env.Send(actor.Addr{Node: h.env.Self().Node, Port: actor.LanePort(model.ControlLane)}, msg)
}

func (h *Host) leading() bool { return h.leader == h.env.Self().Node }

// Receive implements actor.Actor.
func (h *Host) Receive(from actor.Addr, msg any) { h.guard(func() { h.receive(from, msg) }) }

// guard runs one of the host's turns. After a panic, nothing is answered or decided until Restore has replaced the grid.
func (h *Host) guard(turn func()) {
	if bug := copies.Contain(h.containsPanics, turn); bug != nil {
		h.grid, h.save, h.queries.waiting = nil, nil, nil
		h.subscriber.Stall(bug)
	}
}

func (h *Host) receive(from actor.Addr, msg any) {
	if h.subscriber.Receive(from, msg) {
		return
	}
	switch m := msg.(type) {
	case tick:
		actor.OnBeat(h.env, copies.TickEvery, tick{})
		h.tick()
	case *save:
		h.continueSave(m)
	case lane.Leadership:
		h.leader, h.unvouched = m.Leader, m.Unvouched
		h.watchJobs()
	case clock.AskFirstWindow:
		h.tellFirstWindow()
	case lane.BarrierPassed:
		h.queries.passed(m)
	case *meshpb.WatchSchedule:
		if from.Node.Role() == model.Agent && h.subscriber.Restored() {
			h.watchSchedule(from, model.Epoch(m.Epoch))
		}
	case *meshpb.StandBy:
		if h.subscriber.Restored() {
			h.standBy(from, m)
		}
	case *meshpb.GridQuery:
		// A worker asks whose some jobs are.
		if role := from.Node.Role(); h.subscriber.Restored() && (role == model.Journal || role == model.Worker && m.Query.GetOwnersOf() != nil) {
			h.queries.add(h.env, from, m.Query)
		}
	}
	if from.Node.Role() != model.Journal || !h.subscriber.Restored() {
		return
	}
	switch m := msg.(type) {
	case *meshpb.WatchMarkers:
		h.markers.watch(h.env, from, m)
	case *meshpb.WatchGrid:
		h.jobs.asked = jobWatch{from, model.Epoch(m.Epoch)}
		h.watchJobs()
	case GetOutlook:
		h.env.Send(from, h.grid.Outlook())
	case *meshpb.GetHoldings:
		h.env.Send(from, h.holdings())
	case *meshpb.WhoHearsAgent:
		h.tellHeard(from.Node, m.Agent)
	case *meshpb.AgentHeard:
		h.heardElsewhere(m)
	}
}

// Flush implements actor.Actor.
func (h *Host) Flush() { h.guard(h.flush) }

func (h *Host) flush() {
	if !h.subscriber.Restored() {
		return
	}
	h.pushMarkers()
	h.answerQueries()
	if h.subscriber.ReportDue(h.seal.Epoch) {
		h.telemetry.Flush(h.env)
		h.subscriber.Report(copies.Status{Complete: h.seal.Epoch})
		h.upload()
	}
	h.subscriber.Flush()
}

func (h *Host) pushMarkers() {
	if !h.unvouched && h.unread == nil {
		h.unread = h.markers.push(h.env)
	}
}

// Lengthy implements actor.Lengthy. A marker must not wait for the seals after it, and least of all in only some lanes.
func (*Host) Lengthy() {}

// upload waits until the checkpoint's epoch is chained. Every lane is past it
// then, so a host that starts from it has every decision that is still needed.
func (h *Host) upload() { h.subscriber.Upload(h.leading(), h.seal.Chained) }

func (h *Host) tick() {
	if h.unread != nil {
		h.env.Log().Error("the grid's decisions cannot be read back from the disk; starting again from a checkpoint", "error", h.unread)
		h.unread, h.save, h.queries.waiting = nil, nil, nil
		h.subscriber.Begin()
	}
	h.subscriber.Tick()
	if h.subscriber.Restored() {
		h.upload()
		h.reportSilentAgents()
		h.sampleLosses()
		h.toOwnLane(h.markers.congestion())
		h.toOwnLane(control.GridAt(h.seal.Epoch))
		if h.leading() {
			h.toOwnLane(control.LiveJobs(h.live.owners.Clone()))
			if owners := h.grid.Starters(); len(owners) > 0 {
				h.toOwnLane(control.Starters(owners))
			}
			if h.grid.HasStepsLeft() {
				h.toOwnLane(control.StepsLeft{})
			}
		}
	}
}

// Restore implements copies.Machine.
func (h *Host) Restore(epoch model.Epoch, checkpoint *journalpb.ShardCheckpoint) (err error) {
	h.seal, h.unsealed, h.save = model.Seal{Epoch: epoch}, false, nil
	h.markers, h.schedules, h.jobs = markers{first: epoch + 1}, schedules{}, jobUpdates{since: epoch}
	h.changes.Restart(epoch)
	h.losses = nil
	bug := copies.Contain(h.containsPanics, func() {
		if h.grid, err = grid.Load(checkpoint.State); err == nil {
			h.live = liveJobsOf(h.grid)
		}
	})
	return cmp.Or(bug, err)
}

// Push implements copies.Machine.
func (h *Host) Push(in *model.Input) error {
	h.grid.Apply(in)
	h.unsealed = true
	return nil
}

// Advance implements copies.Machine.
func (h *Host) Advance(seal model.Seal, _ *model.Input) error {
	hadInputs := h.unsealed
	h.seal, h.unsealed = seal, false
	h.markers.add(seal, h.grid.Decide(seal))
	if h.pushMarkers(); h.files != nil && h.markers.stall.Lasts() {
		h.markers.shelve(h.files.CreateBrief)
	}
	if hadInputs {
		h.toOwnLane(control.GridAt(seal.Epoch))
		if !h.leading() {
			h.toLeader(&meshpb.Executed{Epoch: uint64(seal.Epoch)})
		}
	}
	outcome := h.grid.Report()
	h.pushSchedules(outcome.Schedules)
	h.changes.Add(history.BatchOf(seal, outcome))
	h.jobs.add(h.env, seal, outcome)
	h.live.note(h.grid, outcome.Jobs)
	if len(outcome.Records) > 0 {
		digest := model.CellDigest{Epoch: seal.Epoch, Cell: model.Grid, Digest: sha256.Sum256(outcome.Records)}
		h.subscriber.AddDigest(digest)
		h.telemetry.Add(h.env, digest, outcome.Records)
	}
	if h.saveStep(); seal.Checkpoint {
		h.beginSave()
	}
	return nil
}

// Backlog implements copies.Machine. The grid works through its inputs as they come.
func (*Host) Backlog() int { return 0 }
