package grid

import (
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

type agent struct {
	node        model.NodeID
	incarnation uint64
	appliedSeq  uint64
	provider    string
	// devices are those on offer, in order of name.
	devices []*device
	tenure

	// What the agent has yet to hear of this epoch.
	changed bool
	leased  bool
	added   []*reservation
	removed []windowName
}

// windowName is all that an agent needs to know of a window that is taken back.
type windowName struct {
	cell model.CellID
	id   uint64
}

// Agent is a device agent as the grid knows it.
type Agent struct {
	Node model.NodeID
	// Incarnation is the source id of the process that speaks for the node.
	Incarnation uint64
	// Provider is the one that it speaks for, or empty once it has been removed.
	Provider string
	// Up names its devices that are not down.
	Up []string
	// Kept names those that it has handed over, while their windows are unrevoked.
	Kept  []string
	State reprisev1.Holding_State
	// Drain is nil unless it has been asked to hand over.
	Drain *journalpb.AgentDrain
	// Version is as in a Holding.
	Version uint64
	// InheritedAt is when it took over windows, or 0.
	InheritedAt model.Time
}

// Agents lists every agent that has ever started, by node.
func (g *Grid) Agents() []Agent {
	var agents []Agent
	for _, a := range g.agents.Values() {
		agents = append(agents, g.Agent(a.node))
	}
	return agents
}

// Agent returns only the node for one that has never started.
func (g *Grid) Agent(node model.NodeID) Agent {
	a, started := g.agents.Get(node)
	if !started {
		return Agent{Node: node}
	}
	known := Agent{
		Node: node, Incarnation: a.incarnation, Up: a.deviceNames(false), Kept: a.kept(), State: g.holding(a), Drain: a.drain, InheritedAt: a.inheritedAt,
		Version: g.versionOf(a),
	}
	if !a.gone() {
		known.Provider = a.provider
	}
	return known
}

// Offered returns the names and domains of an agent's devices.
func (g *Grid) Offered(node model.NodeID) (devices []*reprisev1.Device) {
	if a, known := g.agents.Get(node); known {
		for _, d := range a.devices {
			devices = append(devices, &reprisev1.Device{Name: d.name, Domain: d.domain})
		}
	}
	return devices
}

// Schedule returns every window that an agent is to honour. It is empty for an unknown agent.
func (g *Grid) Schedule(node model.NodeID) *journalpb.Schedule {
	a, known := g.agents.Get(node)
	if !known {
		return &journalpb.Schedule{Agent: uint32(node), Leased: g.Rules().LeasesWindows()}
	}
	var held []*reservation
	for _, d := range a.devices {
		held = d.appendStarting(held, 0, g.announced)
	}
	return a.schedule(held, g.Rules().LeasesWindows())
}

// announcedAt returns the time before which agents know of every window. It leaves
// far ones out, so that no schedule grows with the calendar.
func announcedAt(seal model.Seal) model.Time {
	switch set := rules.Of(seal); {
	case set.LeasesWindows():
		return model.LeaseEnd(seal.Time)
	case !set.AnnouncesNearWindows():
		return never
	}
	return seal.Time - seal.Time%sweepInterval + announceAhead
}

// announce tells an agent of a window that is new or has moved, if it is near enough.
func (g *Grid) announce(r *reservation) {
	if r.Start < g.announced && r.barred() {
		g.out.suspects = append(g.out.suspects, suspect{job: r.part.job})
	}
	if a := r.device.agent; r.status == granted && r.Start < g.announced && !r.listed {
		r.listed, a.added = true, append(a.added, r)
		g.touchAgent(a)
	}
}

// announceDue tells agents of the windows that have come near.
func (g *Grid) announceDue() {
	before := g.announced
	if g.announced = announcedAt(g.seal); g.announced <= before {
		return
	}
	for _, d := range g.allDevices() {
		for _, r := range d.appendStarting(nil, before, g.announced) {
			g.announce(r)
		}
	}
}

func (d *device) appendStarting(windows []*reservation, from, before model.Time) []*reservation {
	for item := range d.held.From(from) {
		if item.Start >= before {
			break
		}
		windows = append(windows, item.Value)
	}
	return windows
}

func (a *agent) schedule(reservations []*reservation, leased bool) *journalpb.Schedule {
	s := &journalpb.Schedule{
		Agent: uint32(a.node), Incarnation: a.incarnation, AppliedSeq: a.appliedSeq, Down: a.deviceNames(true),
		Leased: leased, Confirm: uint64(a.awaitedEpoch()),
		Agreed: a.terms != nil, QuietAt: int64(a.quietAt), Drain: a.drain, InheritedAt: int64(a.inheritedAt),
	}
	for _, r := range reservations {
		if r.status == granted {
			w := r.window()
			w.Movable, w.Handed, s.Added = (r.movable || r.nimble) && leased, a.progressIn(r), append(s.Added, w)
		}
	}
	return s
}

func (a *agent) takeChanges() *journalpb.Schedule {
	s := a.schedule(a.added, a.leased)
	for _, r := range a.added {
		r.listed = false
	}
	removed := make([]journalpb.Window, len(a.removed))
	for i, name := range a.removed {
		removed[i].Cell, removed[i].Id = uint64(name.cell), name.id
		s.Removed = append(s.Removed, &removed[i])
	}
	a.changed, a.added, a.removed = false, nil, nil
	return s
}

func (a *agent) deviceNames(down bool) []string {
	var names []string
	for _, d := range a.devices {
		if len(d.down) > 0 == down {
			names = append(names, d.name)
		}
	}
	return names
}

func (g *Grid) touchAgent(a *agent) {
	if !a.changed {
		a.changed, a.leased = true, g.Rules().LeasesWindows()
		g.out.agents = append(g.out.agents, a)
	}
}

// fromAgent executes what an agent says. Only its latest incarnation is heard,
// and only about its own devices.
func (g *Grid) fromAgent(in *input) reprisev1.Reason {
	if start := in.control.GetAgentStart(); start != nil {
		return g.startAgent(in, start)
	}
	a, known := g.agents.Get(model.SourceNode(in.source))
	if !known || a.incarnation != in.source {
		return reprisev1.Reason_REASON_AGENT_RESTART
	}
	a.appliedSeq, a.quietAt, a.quietEpoch = max(a.appliedSeq, in.seq), 0, 0
	g.touchAgent(a)
	switch kind := in.control.Kind.(type) {
	case *journalpb.Control_DevicesDown:
		return g.devicesDown(in.ordinal, a, kind.DevicesDown)
	case *journalpb.Control_DevicesUp:
		g.takeGates(a, kind.DevicesUp.Described)
		devices, reason := g.ownDevices(a, kind.DevicesUp.Devices)
		for _, d := range devices {
			g.bringUp(d)
		}
		return reason
	case *journalpb.Control_Heard:
		return g.heard(in.ordinal, a, kind.Heard)
	case *journalpb.Control_Handover:
		return g.handOver(in.ordinal, a, kind.Handover)
	default:
		return reprisev1.Reason_REASON_DOMAIN_BREACH
	}
}

func (g *Grid) startAgent(in *input, start *journalpb.AgentStart) reprisev1.Reason {
	node := model.SourceNode(in.source)
	slices.SortFunc(start.Devices, func(a, b *reprisev1.Device) int { return strings.Compare(a.Name, b.Name) })
	slices.Sort(start.Down)
	if reason := g.checkStart(node, start); reason != accepted {
		return reason
	} else if !g.grantsClaim(in.source, start) {
		return reprisev1.Reason_REASON_NAME_TAKEN
	}
	a, known := g.agents.Get(node)
	if !known {
		a = &agent{node: node}
		g.agents.Set(node, a)
	}
	succeeds := g.succeed(a, start.Provider)
	if g.refundGap(a); start.Terms == nil {
		a.forgetHandover()
	}
	if a.incarnation != in.source {
		ended := a.lastWord(in.source, start) != nil
		g.outwait(a, ended)
		g.outwaitEquipment(a, start, ended)
	}
	if losses := g.unaccounted(in.ordinal, a, a.incarnation != in.source); in.ordinal != g.omitted {
		g.revokeAtRestart(in, a, start, losses)
	}
	if a.incarnation != in.source {
		g.tellSilenced(a, a.lastWord(in.source, start))
		g.renewTenure(a, start.Terms)
	}
	a.incarnation, a.appliedSeq, a.provider = in.source, in.seq, start.Provider
	if succeeds && g.Rules().LeasesWindows() {
		g.tellSuccession(a)
	}
	g.touchAgent(a)

	g.offerAgain(start.Devices)
	for _, d := range a.devices {
		if d.retired = true; !startsDown(start, d) || !slices.ContainsFunc(d.down, g.isCrash) {
			g.bringUp(d)
		}
	}
	a.devices = nil
	for _, offered := range start.Devices {
		d, known := g.devices.Get(offered.Name)
		if !known {
			d = newDevice(offered.Name)
			g.addDevice(d)
		}
		d.agent, d.domain, d.size, d.retired = a, offered.Domain, offered.Size, false
		if len(offered.Gates) > 0 || !startsDown(start, d) {
			d.gates = slices.Sorted(slices.Values(offered.Gates))
		}
		a.devices = append(a.devices, d)
		g.applyClosures(d)
	}
	g.followDevices(a)
	return accepted
}

// keeps reports whether a start offers a device again.
func keeps(start *journalpb.AgentStart, d *device) bool {
	i, found := slices.BinarySearchFunc(start.Devices, d.name, func(offered *reprisev1.Device, name string) int {
		return strings.Compare(offered.Name, name)
	})
	return found && start.Devices[i].Domain == d.domain
}

func startsDown(start *journalpb.AgentStart, d *device) bool {
	_, listed := slices.BinarySearch(start.Down, d.name)
	return listed && keeps(start, d)
}

func (g *Grid) isCrash(id uint64) bool {
	f, known := g.faults.Get(id)
	return known && f.info.Reason == reprisev1.Reason_REASON_DEVICE_CRASH
}

// takeGates is for devices that could not state theirs at their agent's start.
func (g *Grid) takeGates(a *agent, described []*reprisev1.Device) {
	for _, each := range described {
		if d := g.device(each.Name); d != nil && d.agent == a && namesFit(each.Gates) {
			d.gates = slices.Sorted(slices.Values(each.Gates))
		}
	}
	if len(described) > 0 {
		g.followDevices(a)
	}
}

func (g *Grid) checkStart(node model.NodeID, start *journalpb.AgentStart) reprisev1.Reason {
	if start.Provider == "" || strings.Contains(start.Provider, "/") {
		return reprisev1.Reason_REASON_MALFORMED
	}
	if len(start.Provider) > maxName || len(start.Devices) > maxAgentDevices ||
		slices.ContainsFunc(start.Devices, func(d *reprisev1.Device) bool { return !namesFit(d.Gates) }) {
		return reprisev1.Reason_REASON_LIMIT
	}
	for i, d := range start.Devices {
		name, prefixed := strings.CutPrefix(d.Name, start.Provider+"/")
		if !prefixed || name == "" || len(d.Name) > maxName || i > 0 && d.Name == start.Devices[i-1].Name ||
			d.Domain != reprisev1.Domain_DOMAIN_QUANTUM && d.Domain != reprisev1.Domain_DOMAIN_ANALOG {
			return reprisev1.Reason_REASON_MALFORMED
		}
	}
	if slices.ContainsFunc(g.agents.Values(), func(a *agent) bool { return a.provider == start.Provider && a.node != node && !a.gone() }) {
		return reprisev1.Reason_REASON_NAME_TAKEN
	}
	if a, known := g.agents.Get(node); known && !a.gone() && a.provider != start.Provider && g.Rules().BindsAgents() {
		return reprisev1.Reason_REASON_NAME_TAKEN
	}
	return accepted
}

// revokeAtRestart raises a fault for the windows that the incarnation before
// may have opened or let pass, and for all those of devices that are no longer offered.
func (g *Grid) revokeAtRestart(in *input, a *agent, start *journalpb.AgentStart, passed []loss) {
	var lost []*reservation
	var names []string
	for _, d := range a.devices {
		var more []*reservation
		switch {
		case !keeps(start, d):
			more = g.beginOutage(d, &outage{fault: in.ordinal, until: never, over: true})
		case a.incarnation != in.source && !d.handedOver():
			more = d.appendStarting(nil, 0, g.mayHaveRun(d))
			if len(more) > 0 && g.Rules().FollowsOutages() {
				g.addOutage(d, &outage{fault: in.ordinal, over: true})
			}
		}
		if lost = append(lost, more...); len(more) > 0 {
			names = append(names, d.name)
		}
	}
	if len(lost)+len(passed) > 0 {
		f := g.newFault(in.ordinal, reprisev1.Reason_REASON_AGENT_RESTART, "")
		f.info.Devices = names
		f.started = a.lastWord(in.source, start)
		g.revoke(f, lost, g.now())
		f.started = nil
		g.addLosers(in.ordinal, passed)
		g.tellOrphaned(passed, a.lastWord(in.source, start))
	}
}
