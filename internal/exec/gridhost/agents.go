package gridhost

import (
	"maps"
	"slices"
	"time"

	reprisev1 "github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// Silence is counted in ticks of a leader whose epochs advance, so that a pause or an election on this side is never blamed on an agent.
	// After quietTicks of it, the agent's lease is stopped.
	quietTicks = int(2 * time.Second / copies.TickEvery)
	// After askTicks, the other hosts are asked, since the fault may be this one's link.
	askTicks = quietTicks / 2
	// They are asked sooner about a holder, since a newcomer evicts one that nobody has heard for evictedAfter.
	askAfter, evictedAfter = 2 * copies.TickEvery, time.Second
	// keptChanges of an agent's schedule spare it a whole one when it lags a little.
	keptChanges = 128
	// A change to over largestChange windows may not fit a message. An agent that missed it could never be told again, so it gets a whole schedule.
	largestChange = 1 << 16
)

// schedules is what the host knows of each agent.
type schedules struct {
	agents map[model.NodeID]*agentWatch
	// tickEpoch was the epoch at the last tick on which it had changed.
	tickEpoch  model.Epoch
	stuckTicks int
	// leaseEnd is that of the latest seal.
	leaseEnd model.Time
}

type agentWatch struct {
	addr    actor.Addr
	expires time.Duration
	silent  int
	// silent is that of incarnation, and counts toward the time of drain.
	incarnation uint64
	drain       *journalpb.AgentDrain
	// changes are the latest updates, which together lead from the Since of the first to now.
	changes []*meshpb.ScheduleUpdate
	// changed is the epoch from which the schedule is known to have stayed the same.
	changed model.Epoch
	// wholeAt spaces out whole schedules.
	wholeAt time.Duration
	// standbys are by seat.
	standbys map[model.NodeID]standby
	// Its windows' wait for a successor was last within its limit at the uptime inTimeAt, and has been prolonged by sparedTicks.
	inTimeAt    time.Duration
	sparedTicks int
	// Another host has heard it at the uptime heardElsewhereAt. They have been asked at so many ticks in a row.
	heardElsewhereAt time.Duration
	askedTicks       int
}

// heardAt returns the uptime of its latest heartbeat.
func (a *agentWatch) heardAt() time.Duration { return a.expires - watchLease }

func (h *Host) agent(node model.NodeID) *agentWatch {
	if h.schedules.agents == nil {
		h.schedules.agents = map[model.NodeID]*agentWatch{}
	}
	if h.schedules.agents[node] == nil {
		h.schedules.agents[node] = &agentWatch{changed: h.seal.Epoch}
	}
	return h.schedules.agents[node]
}

func (h *Host) update(node model.NodeID, since model.Epoch, schedule *journalpb.Schedule) *meshpb.ScheduleUpdate {
	return &meshpb.ScheduleUpdate{
		Epoch: uint64(h.seal.Epoch), Since: uint64(since), Schedule: schedule, Time: int64(h.seal.Time), Doubted: h.seal.Doubted || h.grid.Outwaits(node),
	}
}

func (h *Host) pushesTo(a *agentWatch) bool { return !h.unvouched && h.env.Uptime() < a.expires }

func (h *Host) pushSchedules(changes []*journalpb.Schedule) {
	for _, change := range changes {
		node := model.NodeID(change.Agent)
		_, known := h.schedules.agents[node]
		a := h.agent(node)
		if !known {
			a.changed--
		}
		if len(change.Added)+len(change.Removed) > largestChange {
			a.changed, a.changes = h.seal.Epoch, nil
			continue
		}
		if h.grid.Rules().NamesALateGrid() {
			change.DecidedAfter = int64(h.env.Now() - h.seal.Time)
		}
		update := h.update(node, a.changed, change)
		a.changed, a.changes = h.seal.Epoch, append(a.changes[max(0, len(a.changes)+1-keptChanges):], update)
		if h.pushesTo(a) {
			h.env.Send(a.addr, update)
		}
	}
	if end := model.LeaseEnd(h.seal.Time); end != h.schedules.leaseEnd && h.grid.Rules().LeasesWindows() {
		h.schedules.leaseEnd = end
		h.renewLeases()
	}
}

// renewLeases tells the agents whose schedules have not changed, so that none waits for its next heartbeat.
func (h *Host) renewLeases() {
	for _, node := range slices.Sorted(maps.Keys(h.schedules.agents)) {
		if a := h.schedules.agents[node]; a.changed != h.seal.Epoch && h.pushesTo(a) {
			h.env.Send(a.addr, h.update(node, a.changed, nil))
		}
	}
}

func (h *Host) watchSchedule(from actor.Addr, have model.Epoch) {
	a := h.agent(from.Node)
	now := h.env.Uptime()
	a.addr, a.expires, a.silent = from, now+watchLease, 0
	if have >= h.seal.Epoch || h.unvouched {
		return
	}
	if have > 0 && (have >= a.changed || len(a.changes) > 0 && uint64(have) >= a.changes[0].Since) {
		for _, update := range a.changes {
			if update.Epoch > uint64(have) {
				h.env.Send(from, update)
			}
		}
		h.env.Send(from, h.update(from.Node, a.changed, nil))
	} else if now >= a.wholeAt {
		a.wholeAt = now + copies.TickEvery/2
		whole := h.update(from.Node, 0, h.grid.Schedule(from.Node))
		whole.Whole = true
		h.env.Send(from, whole)
	}
}

// advances reports whether it has had a new epoch in the last second.
func (h *Host) advances() bool { return h.schedules.stuckTicks <= int(time.Second/copies.TickEvery) }

func (h *Host) reportSilentAgents() {
	s := &h.schedules
	if s.stuckTicks++; h.seal.Epoch != s.tickEpoch {
		s.tickEpoch, s.stuckTicks = h.seal.Epoch, 0
	}
	counting := h.leading() && h.advances()
	for _, agent := range h.grid.Agents() {
		a := h.agent(agent.Node)
		if a.incarnation != agent.Incarnation && agent.Incarnation != 0 {
			a.incarnation, a.silent = agent.Incarnation, 0
		}
		if a.silent++; !counting || len(agent.Up)+len(agent.Kept) == 0 && !h.hasLease(agent) {
			a.silent = 0
		}
		if agent.Drain != a.drain && agent.State == reprisev1.Holding_STATE_HANDED_OVER { // A new limit counts from when it is set.
			a.silent = 0
		}
		a.drain = agent.Drain
		if a.silent > askTicks && agent.State != reprisev1.Holding_STATE_HANDED_OVER || h.leading() && h.hasLease(agent) && h.env.Uptime()-a.heardAt() >= askAfter {
			h.askOthers(agent.Node)
			a.askedTicks++
		} else {
			a.askedTicks = 0
		}
		if a.silent > quietTicks && h.hasLease(agent) {
			h.offer(&journalpb.Control{Kind: &journalpb.Control_AgentQuiet{AgentQuiet: &journalpb.AgentQuiet{Incarnation: agent.Incarnation}}})
		}
		h.reportDown(agent.Up, a.silent, h.grid.Silence(), agent.Node.String()+" has been silent for ")
		h.awaitSuccessor(a, agent)
		if counting {
			h.dropForsakenDrain(agent)
		}
	}
}

// awaitSuccessor takes down the devices that were handed over, once their limit has passed. It spares them while a standby that was called in time is starting.
func (h *Host) awaitSuccessor(a *agentWatch, agent grid.Agent) {
	limit := max(h.grid.Silence(), model.Time(agent.Drain.GetLasts()))
	if now := h.env.Uptime(); a.silent <= int(time.Duration(limit)/copies.TickEvery) {
		a.inTimeAt, a.sparedTicks = now, 0
	} else if a.awaitsStart(now) {
		a.sparedTicks++
	}
	h.reportDown(agent.Kept, a.silent-a.sparedTicks, limit, agent.Node.String()+" was stopped, and has had no successor for ")
}

// hasLease reports whether an agent's silence has yet to stop its lease.
func (h *Host) hasLease(agent grid.Agent) bool {
	renewed := []reprisev1.Holding_State{reprisev1.Holding_STATE_OUTDATED, reprisev1.Holding_STATE_HOLDING, reprisev1.Holding_STATE_DRAINING}
	return h.grid.Rules().HandsOverWindows() && slices.Contains(renewed, agent.State)
}

// reportDown takes devices down after so many silent ticks. Each repeat would be a fault of its own, so it waits long for the last.
func (h *Host) reportDown(devices []string, silent int, limit model.Time, detail string) {
	const repeatTicks = int(time.Duration(grid.Silence) / copies.TickEvery)
	if over := silent - 1 - int(time.Duration(limit)/copies.TickEvery); len(devices) > 0 && over >= 0 && over%repeatTicks == 0 {
		h.offer(&journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{
			Devices: devices, Reason: reprisev1.Reason_REASON_AGENT_SILENT, Detail: detail + time.Duration(limit).String(),
		}}})
	}
}

// offer may be lost.
func (h *Host) offer(control *journalpb.Control) {
	in := model.Input{Kind: model.KindControl, Source: model.SourceOf(h.env.Self().Node, 0), Body: model.Marshal(control)}
	h.toLeader(&meshpb.Offer{Inputs: in.Append(nil)})
}

// askOthers goes through the control lane, which knows its replicas.
func (h *Host) askOthers(agent model.NodeID) {
	h.toOwnLane(&meshpb.WhoHearsAgent{Agent: uint32(agent)})
}

func (h *Host) tellHeard(to model.NodeID, agent uint32) {
	if a := h.schedules.agents[model.NodeID(agent)]; a != nil && a.expires != 0 && to != h.env.Self().Node {
		h.env.Send(actor.Addr{Node: to, Port: actor.PortGrid}, &meshpb.AgentHeard{Agent: agent, Ago: int64(h.env.Uptime() - a.heardAt())})
	}
}

func (h *Host) heardElsewhere(m *meshpb.AgentHeard) {
	if a := h.schedules.agents[model.NodeID(m.Agent)]; a != nil {
		a.silent = min(a.silent, int(time.Duration(m.Ago)/copies.TickEvery))
		a.heardElsewhereAt = max(a.heardElsewhereAt, h.env.Uptime()-time.Duration(m.Ago))
	}
}
