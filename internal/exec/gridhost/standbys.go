package gridhost

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// Nothing here bears on safety. The grid judges each claim itself, and keeps a successor waiting for as long as it must.

const (
	// freshFor is how long a former holder may take to come back as a standby.
	freshFor = model.Time(3 * time.Second)
	// A standby that takes over begins with its devices' first check, for which a kit allows 30 s. It then has claimPatience to connect and claim them.
	startPatience, claimPatience = 35 * time.Second, 3 * time.Second
	// A follower may be behind, or not hear the holder. So it only says that devices are free, to a standby that the leader has not told for leaderPatience.
	leaderPatience = 2 * time.Second
	// maxStandbyBytes bounds what a standby can make a journal node keep.
	maxStandbyBytes = 1 << 10
)

type standby struct {
	*meshpb.StandBy
	// It has asked in vain for devices that are free since the uptime vacantSince.
	expires, vacantSince time.Duration
	call
}

// call is a standby's turn to take over. It began at the uptime since, and the standby was last known to be starting at renewed.
type call struct{ since, renewed time.Duration }

func (c call) holds(now time.Duration) bool {
	return c.renewed != 0 && now < c.renewed+claimPatience && now < c.since+startPatience
}

func (a *agentWatch) awaitsStart(now time.Duration) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a.standbys)), func(s standby) bool { return s.holds(now) && s.since <= a.inTimeAt })
}

// standbysOf returns those that are heard, in the order of their seats.
func (h *Host) standbysOf(node model.NodeID) (heard []standby) {
	all := h.agent(node).standbys
	for _, seat := range slices.Sorted(maps.Keys(all)) {
		if h.env.Uptime() < all[seat].expires && !all[seat].Unfit {
			heard = append(heard, all[seat])
		}
	}
	return heard
}

func (h *Host) standBy(from actor.Addr, m *meshpb.StandBy) {
	node, standsBy := from.Node.StandsBy()
	if !standsBy || proto.Size(m) > maxStandbyBytes || h.unvouched {
		return
	}
	if !h.grid.Rules().HandsOverWindows() {
		h.env.Send(from, &meshpb.Holder{TooEarly: true})
		return
	}
	a, now := h.agent(node), h.env.Uptime()
	if a.standbys == nil {
		a.standbys = map[model.NodeID]standby{}
	}
	before, holder := a.standbys[from.Node], h.grid.Agent(node)
	s := standby{StandBy: m, expires: now + model.StandbyLease, vacantSince: now}
	defer func() { a.standbys[from.Node] = s }()
	// One that asks again after it had begun to start has failed, or is another process.
	if a.standbys[from.Node] = s; before.renewed != 0 && now < before.renewed+claimPatience && (m.Starting || !before.Starting) {
		s.call = before.call
	}
	if m.Starting {
		s.call = call{cmp.Or(s.since, now), now}
		return
	}
	vacant := h.vacantFor(m, holder)
	if vacant && now < before.expires && h.advances() {
		s.vacantSince = before.vacantSince
	}
	if !h.leading() && now-s.vacantSince < leaderPatience {
		return
	}
	silence := now - max(a.heardAt(), a.heardElsewhereAt)
	if h.hasLease(holder) && silence >= evictedAfter && a.askedTicks < 2 {
		return // A new leader has yet to hear from the others.
	}
	if m.Demands == holder.Incarnation && holder.State == reprisev1.Holding_STATE_HOLDING {
		h.offer(&journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: &journalpb.AgentDrain{
			Incarnation: holder.Incarnation, Lasts: int64(h.grid.Silence()), ForSuccessor: true,
		}}})
	}
	answer := &meshpb.Holder{
		Incarnation: holder.Incarnation, Vacant: vacant, Outdated: holder.State == reprisev1.Holding_STATE_OUTDATED,
		SilentFor: int64(silence),
	}
	if m.Compares && (m.Compared != holder.Incarnation || holder.Incarnation == 0) {
		answer.Devices = h.grid.Offered(node)
	}
	if vacant && !m.Unfit && s.renewed == 0 {
		s.call = call{now, now}
	}
	h.env.Send(from, answer)
}

// isDemanded reports whether a process that is heard has asked for an incarnation's devices.
func (h *Host) isDemanded(holder grid.Agent) bool {
	return slices.ContainsFunc(h.standbysOf(holder.Node), func(s standby) bool { return s.Demands == holder.Incarnation })
}

// dropForsakenDrain calls off one whose process has gone. If that comes back, it asks again.
func (h *Host) dropForsakenDrain(holder grid.Agent) {
	if holder.State == reprisev1.Holding_STATE_DRAINING && holder.Drain.GetForSuccessor() && !h.isDemanded(holder) {
		h.offer(&journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: &journalpb.AgentDrain{Incarnation: holder.Incarnation}}})
	}
}

// vacantFor prefers a process that has asked for the devices, and passes over the one that an operator has just drained.
func (h *Host) vacantFor(m *meshpb.StandBy, holder grid.Agent) bool {
	switch holder.State {
	case reprisev1.Holding_STATE_UNSPECIFIED, reprisev1.Holding_STATE_SILENT:
		return true
	case reprisev1.Holding_STATE_HANDED_OVER:
		drained := m.Was == holder.Incarnation && holder.Drain != nil && !holder.Drain.ForSuccessor
		return m.Demands == holder.Incarnation || !drained && !h.isDemanded(holder)
	default:
		return false
	}
}

func (h *Host) holdings() *meshpb.Holdings {
	all := &meshpb.Holdings{ByAgent: map[uint32]*reprisev1.Holding{}}
	for _, a := range h.grid.Agents() {
		holding := &reprisev1.Holding{State: a.State, Incarnation: a.Incarnation, Version: a.Version, Fresh: a.InheritedAt != 0 && h.seal.Time < a.InheritedAt+freshFor}
		for _, s := range h.standbysOf(a.Node) {
			holding.Standbys = append(holding.Standbys, s.Standby)
		}
		all.ByAgent[uint32(a.Node)] = holding
	}
	h.describeDevices(all)
	return all
}
