package placement

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Workers on one machine each take all its cores for their own, and so do the lanes that one worker serves. Where those cores are
// full, copies fall behind and look heavy, and each copy that is started to relieve them runs a checkpoint's history on the same cores.
// So a copy that a shard can do without starts only on a machine that has room for it.

const (
	// A machine has room until its workers use fullPercent of it. It is idle under idlePercent, and roomy under roomyPercent.
	fullPercent, roomyPercent, idlePercent = 80, 50, 10
	// What a new copy uses shows in its machine's Sharing within promiseTicks.
	promiseTicks = 20
)

// Machine is the same for workers that run on the same cores, and 0 if that is unknown.
type Machine uint64

// Sharing is what all the workers of one machine make of its cores.
type Sharing struct {
	// They serve so many Lanes, in so many Seats.
	Lanes, Seats     int
	Millicores, Used int
}

// shared is false for a machine with one worker in one lane, which knows its own load, and for one of which nothing is known.
func (s Sharing) shared() bool { return s.Seats > 1 && s.Millicores > 0 }

func (s Sharing) under(percent int) bool { return !s.shared() || 100*s.Used < percent*s.Millicores }

// Sharing sums up a worker's machine.
func (r *Roster) Sharing(of *Enlisted) (s Sharing) {
	var lanes []uint32
	for _, w := range r.workers {
		if w.Machine == of.Machine && of.Machine != 0 {
			lanes, s.Used = append(lanes, w.Lanes...), s.Used+w.UsedMillicores
		}
	}
	slices.Sort(lanes)
	s.Seats, s.Millicores = len(lanes), 1000*of.MachineCores
	s.Lanes = len(slices.Compact(lanes))
	return s
}

// machine is what a lane knows of one.
type machine struct {
	// Sharing is the fullest that its workers have heard of, since idle ones hear seldom.
	Sharing
	// promises are of the copies that the lane has just started there.
	promises []promise
	// fullFor counts the ticks for which it has had no room.
	fullFor int
	// turn orders the machines of a zone, differently in each lane. Lanes that begin together would otherwise all pick the same.
	turn int
}

type promise struct{ millicores, ticksLeft int }

// fits reports whether the lane may start a copy there. The other lanes may be doing so too, and each copy has first to catch up.
func (h *machine) fits(s *Shard) bool {
	if h == nil || !h.shared() || h.Lanes == 1 && h.under(idlePercent) {
		return true
	}
	spare, promised := h.Millicores*fullPercent/100-h.Used, 0
	for _, p := range h.promises {
		promised += p.millicores
	}
	return promised == 0 && (s.weight() <= spare || h.under(idlePercent)) || 2*h.Lanes*(promised+s.weight()) <= spare
}

func (h *machine) promise(s *Shard) {
	if h != nil {
		h.promises = append(h.promises, promise{s.weight(), promiseTicks})
	}
}

func (h *machine) roomy() bool { return h == nil || h.under(roomyPercent) }

// overfull reports whether it has had no room for longer than a few copies take to catch up.
func (h *machine) overfull() bool { return h != nil && h.fullFor >= patience }

// Machine notes that of a worker which has said Hello, and what it has last heard of it.
func (l *Lane) Machine(node model.NodeID, id Machine, heard Sharing) {
	m := l.member(node)
	m.machine, m.sharing = id, heard
}

// surveyMachines begins a tick.
func (l *Lane) surveyMachines() {
	earlier, inZone := l.machines, map[string][]Machine{}
	l.machines = map[Machine]*machine{}
	for _, m := range l.members {
		if m.machine == 0 {
			continue
		}
		h := l.machines[m.machine]
		if h == nil {
			h = cmp.Or(earlier[m.machine], new(machine))
			h.Sharing, l.machines[m.machine], inZone[m.zone] = Sharing{}, h, append(inZone[m.zone], m.machine)
		}
		if m.sharing.shared() && m.sharing.Used >= h.Used {
			h.Sharing = m.sharing
		}
	}
	for _, machines := range inZone {
		slices.Sort(machines)
		for i, id := range machines {
			l.machines[id].tick()
			l.machines[id].turn = (i + int(l.Number)) % len(machines)
		}
	}
	l.mostMachines = max(l.mostMachines, len(l.machines))
}

func (h *machine) tick() {
	for i := range h.promises {
		h.promises[i].ticksLeft--
	}
	h.promises = slices.DeleteFunc(h.promises, func(p promise) bool { return p.ticksLeft == 0 })
	if h.fullFor++; h.under(fullPercent) {
		h.fullFor = 0
	}
}

// machineOf returns nil if a worker's is unknown.
func (l *Lane) machineOf(m *member) *machine { return l.machines[m.machine] }

// roommates counts a shard's other copies on a worker's machine.
func (l *Lane) roommates(shard int, m *member, leavers ...model.NodeID) (n int) {
	for _, node := range l.Workers[shard] {
		if m.machine != 0 && node != m.node && l.member(node).machine == m.machine && !slices.Contains(leavers, node) {
			n++
		}
	}
	return n
}

// mayStandIn reports whether a worker may run a copy that a shard lacks. A third one that stands in for a lost zone or machine takes cores
// that were never meant for it, and the two that every output then waits for need those more. Any other takes what its forerunner has freed,
// or at worst slows one zone.
func (l *Lane) mayStandIn(shard int, m *member, s *Shard) bool {
	lost := len(l.machines) < l.mostMachines
	if m.zone != "" && slices.ContainsFunc(l.members, func(other *member) bool { return other.zone != m.zone }) {
		lost = l.zonesBesides(shard)[m.zone] > 0
	}
	leaving := slices.ContainsFunc(l.Workers[shard], func(node model.NodeID) bool { return l.member(node).leaving })
	optional := len(l.Workers[shard]) >= Quorum && !s.Disputed && !leaving && l.mostMachines > 1
	return !optional || !lost && l.roommates(shard, m) == 0 || l.machineOf(m).fits(s)
}

func (l *Lane) turn(m *member) int {
	if h := l.machineOf(m); h != nil {
		return h.turn
	}
	return 0
}

// lacksRoom is for choosing among machines. It leaves out the lane's own promises, or the copies of one worker would scatter over many.
func (l *Lane) lacksRoom(m *member, s *Shard) bool {
	h := l.machineOf(m)
	return h != nil && !(&machine{Sharing: h.Sharing}).fits(s)
}
