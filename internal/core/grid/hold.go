package grid

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/versions"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// One rule keeps two incarnations off a device: a successor gets it only from the time by which the last one must have let go, which is letGo.
// Each way in which an incarnation can end only brings that time forward: its silence stops its lease, and a handover ends it.

// These values are part of the semantics.
const (
	// longestStop bounds what an agent may state, so that no sum overflows. No command outlasts its window.
	longestStop = MaxWindow
	// LongSilence replaces Silence. It lets a standby come first.
	LongSilence = model.Time(14 * time.Second)
)

// hold is how an incarnation has its devices. It is blind state.
type hold struct {
	// terms is nil unless the incarnation has stated them. Those and drain are replaced, and never changed.
	terms *journalpb.Terms
	// Its lease is renewed no further than by the seal of quietAt, until it speaks.
	quietAt    model.Time
	quietEpoch model.Epoch
	drain      *journalpb.AgentDrain
	// version is the one that the latest drain or resume has given it, or 0.
	version uint64
	// leftBy is its Handover, which is also a fault, and handed names those devices in order.
	leftBy uint64
	handed []string
	// progress has the windows that it has handed over, or else those that it has taken over, in order.
	progress []*journalpb.HandedWindow
	// It took those over at inheritedAt, and inheritedFrom was then leftBy.
	inheritedAt   model.Time
	inheritedFrom uint64
	gaps          gaps
}

func (h *hold) save() *journalpb.GridHold {
	if h.terms == nil && h.quietAt == 0 {
		return nil
	}
	return &journalpb.GridHold{
		Terms: h.terms, QuietAt: int64(h.quietAt), QuietEpoch: uint64(h.quietEpoch), Drain: h.drain, LeftBy: h.leftBy, Devices: h.handed,
		Windows: h.progress, InheritedAt: int64(h.inheritedAt), InheritedFrom: h.inheritedFrom, Version: h.version, Gaps: h.gaps,
	}
}

func loadHold(h *journalpb.GridHold) hold {
	return hold{
		terms: h.GetTerms(), quietAt: model.Time(h.GetQuietAt()), quietEpoch: model.Epoch(h.GetQuietEpoch()), drain: h.GetDrain(), leftBy: h.GetLeftBy(),
		handed: h.GetDevices(), progress: h.GetWindows(), inheritedAt: model.Time(h.GetInheritedAt()), inheritedFrom: h.GetInheritedFrom(), version: h.GetVersion(), gaps: h.GetGaps(),
	}
}

// Silence returns how long an agent may go unheard by every control replica before its devices count as down.
func (g *Grid) Silence() model.Time {
	if g.Rules().HandsOverWindows() {
		return LongSilence
	}
	return Silence
}

// leaseEnd returns the time before which an incarnation may open a window or start a command, whatever it has heard.
func (g *Grid) leaseEnd(a *agent) model.Time {
	if a.terms != nil && a.quietAt != 0 {
		return model.LeaseEnd(a.quietAt)
	}
	return g.announced
}

// letGo returns the time by which it has told every command to stop, if it hears nothing more.
func (g *Grid) letGo(a *agent) model.Time { return g.leaseEnd(a) + model.RunOnUnder(a.terms != nil) }

func (h *hold) stopsWithin() model.Time { return stopsWithin(h.terms) }

func stopsWithin(terms *journalpb.Terms) model.Time {
	return min(max(model.Time(terms.GetStopsWithin()), 0), longestStop)
}

// Outwaits reports whether an agent must start nothing, since a leap has prolonged the wait for its predecessor into a window that it knows of.
func (g *Grid) Outwaits(node model.NodeID) bool {
	a, known := g.agents.Get(node)
	return known && g.Rules().OutwaitsLeaps() && slices.ContainsFunc(a.devices, func(d *device) bool {
		isGranted := func(r *reservation) bool { return r.status == granted }
		return g.now() < d.closedUntil && slices.ContainsFunc(d.appendStarting(nil, 0, min(d.closedUntil, g.announced)), isGranted)
	})
}

func (d *device) handedOver() bool {
	_, found := slices.BinarySearch(d.agent.handed, d.name)
	return found
}

// progressIn returns how far an incarnation has come in a window that it has handed over, or nil.
func (h *hold) progressIn(r *reservation) *journalpb.HandedWindow {
	if len(h.progress) == 0 {
		return nil
	}
	if i, found := slices.BinarySearchFunc(h.progress, &journalpb.HandedWindow{Cell: uint64(r.part.cell), Id: r.id}, compareHanded); found {
		return h.progress[i]
	}
	return nil
}

func compareHanded(a, b *journalpb.HandedWindow) int {
	return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Id, b.Id))
}

// holder returns the agent that an incarnation speaks for, or nil. News of any other is stale, and not wrong.
func (g *Grid) holder(incarnation uint64) *agent {
	if a, known := g.agents.Get(model.SourceNode(incarnation)); known && a.incarnation == incarnation {
		return a
	}
	return nil
}

func (g *Grid) noteQuiet(quiet *journalpb.AgentQuiet) {
	if a := g.holder(quiet.Incarnation); a != nil && a.quietAt == 0 {
		a.quietAt, a.quietEpoch = g.now(), g.Epoch()
		g.touchAgent(a)
	}
}

// versionOf returns what a drain or resume of an agent must name, or 0 if the rules have no such versions.
func (g *Grid) versionOf(a *agent) uint64 {
	if !g.Rules().NumbersDrains() {
		return 0
	}
	return cmp.Or(a.version, a.incarnation)
}

// VersionAfter returns that of an agent once a drain or resume has replaced one.
func VersionAfter(version uint64, drain *journalpb.AgentDrain) uint64 {
	return versions.Mark(strconv.FormatUint(version, 16), drain)
}

func (g *Grid) drainAgent(drain *journalpb.AgentDrain) {
	a := g.holder(drain.Incarnation)
	if a == nil || a.terms == nil || drain.ForSuccessor && a.drain != nil {
		return
	}
	if version := g.versionOf(a); version != 0 {
		if cmp.Or(drain.Replaces, version) != version {
			return
		}
		a.version = VersionAfter(version, drain)
	}
	if a.drain = drain; drain.Lasts <= 0 {
		a.drain = nil
	}
	g.touchAgent(a)
}

// drains reports whether an incarnation starts no command, and has yet to hand over.
func (g *Grid) drains(a *agent) bool {
	return a.drain != nil && g.Rules().SparesDrainingAgents() && g.holding(a) == reprisev1.Holding_STATE_DRAINING
}

// isDone reports whether an incarnation has left, or must have let go of its devices for want of a lease.
func (g *Grid) isDone(a *agent) bool {
	return a.gone() || a.leftBy != 0 || a.quietAt != 0 && model.LeaseEnd(a.quietAt)+model.LongRunOn <= g.now()
}

// grantsClaim reports whether a start may go ahead. Of several standbys, only the first does.
func (g *Grid) grantsClaim(source uint64, start *journalpb.AgentStart) bool {
	a, known := g.agents.Get(model.SourceNode(source))
	return start.Claim == nil || !known || a.incarnation == start.Claim.Incarnation && (g.isDone(a) || a.lastWord(source, start) != nil)
}

// handOver keeps the windows of an incarnation's idle devices for its successor. Its fault revokes none, but makes new ones wait.
func (g *Grid) handOver(id uint64, a *agent, handover *journalpb.Handover) reprisev1.Reason {
	devices, reason := g.ownDevices(a, handover.Devices)
	if a.terms == nil || a.leftBy != 0 {
		return reprisev1.Reason_REASON_MALFORMED
	}
	if a.leftBy, a.progress = id, nil; g.Rules().CountsNoGapAsUse() {
		a.gaps = a.gaps.opened(g.now())
	}
	for _, d := range devices {
		a.handed = append(a.handed, d.name)
	}
	if id != g.omitted {
		g.pauseDevices(id, a, devices)
	}
	for _, w := range handover.Windows {
		g.takeProgress(a, w)
	}
	through := min(max(model.Time(handover.Through), 0), g.now())
	for _, d := range devices {
		for _, w := range d.past {
			if p := g.parts[w.cell]; p != nil && w.expired > through && w.End <= w.expired {
				g.tellMissed(p, w.id)
			}
		}
	}
	a.madeGood = max(a.madeGood, through)
	return reason
}

func (g *Grid) pauseDevices(id uint64, a *agent, devices []*device) {
	f := g.newFault(id, reprisev1.Reason_REASON_PROVIDER_OUTAGE, fmt.Sprintf(
		"%s has handed over its windows, which wait for its successor; the device time that is lost is refunded", a.node))
	f.info.Devices = slices.Clone(a.handed)
	for _, d := range devices {
		g.addOutage(d, &outage{fault: id, gentle: true})
		d.down = append(d.down, id)
		g.recordDevice(d, id)
	}
	g.strike(f, nil)
}

// takeProgress notes a window that the agent may know of, and refunds the time for which it has stood idle.
func (g *Grid) takeProgress(a *agent, w *journalpb.HandedWindow) {
	p := g.parts[model.CellID(w.Cell)]
	if p == nil {
		return
	}
	r, held := p.held.Get(w.Id)
	at, listed := slices.BinarySearchFunc(a.progress, w, compareHanded)
	if !held || listed || r.device.agent != a || r.Start >= g.announced {
		return
	}
	a.progress = slices.Insert(a.progress, at, &journalpb.HandedWindow{Cell: w.Cell, Id: w.Id, NextCommand: w.NextCommand, Spent: w.Spent, Succeeded: w.Succeeded})
	if idle := r.Within(spanBetween(w.IdleSince, int64(g.now()))); w.IdleSince > 0 && idle.Length() > 0 {
		g.refundLapse(a.leftBy, p.job, p.cell, &r.payment, idle.Length(), idle.End)
		g.widenScope(a.leftBy, p.job, r.device, false)
	}
}

// refundGap refunds the time that has passed since an incarnation left.
func (g *Grid) refundGap(a *agent) {
	if a.leftBy != 0 {
		g.addLosers(a.leftBy, g.makeGood(a.leftBy, AgentHandover, a, spans.Span{Start: a.madeGood, End: g.now()}, nil, 0))
	}
}

// refundGaps does so once in each lease, since no successor may come.
func (g *Grid) refundGaps(before model.Time) {
	if before/model.Lease != g.now()/model.Lease {
		for _, a := range g.agents.Values() {
			g.refundGap(a)
		}
	}
}

// forgetHandover has the next start revoke the windows after all.
func (h *hold) forgetHandover() { h.handed, h.progress = nil, nil }

// takeOver returns the hold of an incarnation that starts now, and tells it of the windows that it inherits.
func (g *Grid) takeOver(a *agent, terms *journalpb.Terms) hold {
	next := hold{terms: terms}
	if terms != nil { // Without those, a hold is not saved.
		next.gaps = a.gaps.closed(g.now())
	}
	if len(a.handed) == 0 {
		return next
	}
	next.progress, next.inheritedAt, next.inheritedFrom = a.progress, g.now(), a.leftBy
	for _, d := range a.devices {
		for _, r := range d.appendStarting(nil, 0, g.announced) {
			g.announce(r)
		}
	}
	return next
}

// holding describes an agent for its operators and standbys.
func (g *Grid) holding(a *agent) reprisev1.Holding_State {
	switch {
	case a.leftBy != 0:
		return reprisev1.Holding_STATE_HANDED_OVER
	case g.isDone(a):
		return reprisev1.Holding_STATE_SILENT
	case a.quietAt != 0:
		return reprisev1.Holding_STATE_QUIET
	case a.terms == nil:
		return reprisev1.Holding_STATE_OUTDATED
	case a.drain != nil:
		return reprisev1.Holding_STATE_DRAINING
	}
	return reprisev1.Holding_STATE_HOLDING
}

// kept names the devices whose windows wait for a successor, and for nothing else.
func (a *agent) kept() (names []string) {
	for _, d := range a.devices {
		if len(d.down) == 1 && d.down[0] == a.leftBy {
			names = append(names, d.name)
		}
	}
	return names
}
