package cell

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

var errInconsistent = errors.New("the cell's state is inconsistent")

// maxCounter keeps loaded counters and times far from overflow.
const maxCounter = 1 << 62

// Saver saves a live cell between two epochs, a few processes at a time, so that a
// wide cell holds up no other. Equal cells give equal bytes. Until it has finished,
// the cell must not be run or given anything.
type Saver struct {
	// Spill, if set, takes the pieces that fill up within a call of Next, as those of a large process do.
	Spill func(piece []byte)

	c     *Cell
	codec codec
	next  int // row of the process table
}

// NewSaver returns a Saver that has written nothing yet.
func (c *Cell) NewSaver() *Saver { return &Saver{c: c} }

// Next returns the next piece of the state, of about that many bytes, and whether it is the last.
// A piece is valid until the cell's Env is next used.
func (s *Saver) Next(size int) (piece []byte, last bool) {
	c, k := s.c, &s.codec
	if k.encoder == nil {
		// The machine cannot be restored without its memory limit, so that comes first.
		k.encoder = c.m.NewSpillingEncoder(binary.AppendUvarint(c.env.saving[:0], uint64(c.memoryMiB)), s.spill)
		c.walkShared(k)
		k.count(c.processes.len())
	} else {
		k.encoder.Divert(c.env.saving[:0])
	}
	for ; s.next < len(c.processes.rows) && k.encoder.Len() < size; s.next++ {
		if p := c.processes.rows[s.next].value; p != nil {
			numbers(k, &p.pid)
			c.walkProcess(k, p)
		}
	}
	if last = s.next == len(c.processes.rows); last {
		c.walkSchedule(k)
	}
	return s.take(k.encoder), last
}

// Loadable reports whether what has been saved so far keeps the bounds that Load checks.
func (s *Saver) Loadable() bool { return !s.codec.invalid }

func (s *Saver) take(e *vm.Encoder) []byte {
	piece := e.Divert(nil)
	if cap(piece) <= pooledSaveBytes {
		s.c.env.saving = piece
	}
	return piece
}

func (s *Saver) spill(e *vm.Encoder) {
	if s.Spill != nil {
		s.Spill(s.take(e))
		e.Divert(s.c.env.saving[:0])
	}
}

// Load restores a cell from the pieces of a Saver, joined.
func Load(id model.CellID, program *Program, state stored.Bytes, env *Env) (*Cell, error) {
	c := New(id, env)
	if err := c.load(program, state); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Cell) load(program *Program, state stored.Bytes) error {
	head, err := stored.Read(stored.Section(state, 0, min(state.Size(), binary.MaxVarintLen64)))
	if err != nil {
		return err
	}
	memoryMiB, n := binary.Uvarint(head)
	if n <= 0 || memoryMiB == 0 || memoryMiB > MaxMemoryMiB {
		return errInconsistent
	}
	c.job = job{live: true, program: program, settings: settings{memoryMiB: int64(memoryMiB)}}
	decoder, err := vm.NewDecoder(program.compiled, c.machineConfig(), stored.Section(state, int64(n), state.Size()-int64(n)))
	if err != nil {
		return err
	}
	c.m = decoder.Machine()
	k := &codec{decoder: decoder}
	c.walkShared(k)
	rows(k, &c.processes, c.mainPID()+c.spawned, func(pid uint64, p *process) {
		c.walkProcess(k, p)
		k.require(p.pid == pid)
		c.unaskedBytes += p.handed.unaskedSize()
		c.untaken.add(p.handed, 1)
		for m := p.mailbox.head; m != nil; m = m.next {
			c.unaskedBytes += m.unaskedSize()
			c.untaken.add(m, 1)
		}
	})
	c.walkSchedule(k)
	if k.invalid {
		return cmp.Or(decoder.Err(), errInconsistent)
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	if !c.consistent() {
		return errInconsistent
	}
	return nil
}

// walkShared covers what comes before the processes.
func (c *Cell) walkShared(k *codec) {
	k.hasNotes = c.m.Rules().UndoesCallsByTheirChanges()
	k.hasSettings, k.hasLaterSettings = c.showsSettings(), c.showsLaterSettings()
	k.settings(&c.latestSettings)
	if c.m.Rules().ListsDevices() {
		numbers(k, &c.usesLeft)
		list(k, &c.uses, func(use *uint64) { numbers(k, use) })
	}
	c.walkPartsAndAgents(k)
	bounded(k, &c.lanes, 1, model.MaxLanes)
	c.walkPace(k)
	bounded(k, &c.spawned, 1, 1<<pidNumberBits)
	c.walkPhase(k)
	bounded(k, &c.overhead, 0, maxCounter)
	bounded(k, &c.lastReservation, 0, maxCounter)
	numbers(k, &c.seed, &c.lastCommand, &c.lastCall, &c.replies, &c.timers.lastOrder)
	numbers(k, &c.allowance, &c.mailBytes)
	numbers(k, &c.refilled)
	if k.flags(&c.heir, &c.spareTime, &c.reported); c.m.Rules().UndoesFailedCalls() {
		k.flags(&c.public)
		numbers(k, &c.copiesPaidAt, &c.copyPrice)
	}
	k.text(&c.argsJSON)
	numberList(k, &c.listeners)
	numberList(k, &c.sent)
	numberList(k, &c.received)
	k.require(len(c.sent) == c.parts && len(c.received) == c.parts)

	list(k, &c.streams, func(s *stream) {
		numbers(k, &s.lane)
		numbers(k, &s.seq)
		numbers(k, &s.epoch)
	})
	list(k, &c.credits, func(cr *credit) {
		k.text(&cr.target)
		numbers(k, &cr.windows)
		k.flags(&cr.refused)
	})
	c.walkSupervisors(k)
	c.walkLinks(k)
	c.walkReservations(k)
	c.walkSharedWindows(k)
}

func (c *Cell) walkLinks(k *codec) {
	pointers(k, &c.links, func(l *link) {
		k.text(&l.name)
		numbers(k, &l.job)
		bounded(k, &l.parts, 1, model.MaxParts)
		bounded(k, &l.lanes, 1, model.MaxLanes)
		numbers(k, &l.lastCall)
		k.flags(&l.down)
		rows(k, &l.calls, l.lastCall+1, func(_ uint64, call *outgoingCall) {
			numbers(k, &call.process)
			numbers(k, &call.tag, &call.key, &call.origin)
			k.flags(&call.blocking)
		})
	})
	rows(k, &c.calls, c.lastCall+1, func(_ uint64, call *incomingCall) {
		numbers(k, &call.caller)
		numbers(k, &call.number, &call.taker)
		numbers(k, &call.tag)
		numbers(k, &call.deadline)
		k.flags(&call.taken)
	})
}

// walkReservations saves each reservation once, though the table may hold it twice.
func (c *Cell) walkReservations(k *codec) {
	var each []*reservation
	for id, r := range c.reservations.entries {
		if id == r.id {
			each = append(each, r)
		}
	}
	pointers(k, &each, func(r *reservation) { c.walkReservation(k, r) })
	if !k.loading() {
		return
	}
	var entries []row[reservation]
	for _, r := range each {
		c.openCommands += len(r.commands)
		entries = append(entries, row[reservation]{r.id, r})
		if r.handle != r.id {
			entries = append(entries, row[reservation]{r.handle, r})
		}
	}
	slices.SortFunc(entries, func(a, b row[reservation]) int { return cmp.Compare(a.id, b.id) })
	for i, entry := range entries {
		k.require(i == 0 || entry.id != entries[i-1].id)
		c.reservations.add(entry.id, entry.value)
	}
}

func (c *Cell) walkReservation(k *codec, r *reservation) {
	bounded(k, &r.id, 1, c.lastReservation)
	bounded(k, &r.handle, 1, r.id)
	c.walkState(k, r)
	bounded(k, &r.supervisor, 0, c.supervisors.count)
	numbers(k, &r.holder, &r.dispatched)
	numberList(k, &r.receivers)
	c.walkTimer(k, r)

	k.name(&r.want.device)
	walkDomain(k, &r.want.domain)
	list(k, &r.want.avoid, k.name)
	bounded(k, &r.want.dodged, 0, len(r.want.avoid))
	k.name(&r.window.device)
	numbers(k, &r.window.domain)
	numbers(k, &r.window.agent)
	numbers(k, &r.want.duration, &r.want.atLeast, &r.want.at, &r.window.start, &r.window.end)
	k.flags(&r.blocking, &r.want.patient, &r.want.movable, &r.want.spread, &r.window.borrowed)
	k.settings(&r.settings)
	if c.m.Rules().QueuesFairly() {
		r.walkQueueing(k)
	}
	pointers(k, &r.commands, func(cmd *command) { c.walkCommand(k, cmd) })
}

// walkState covers a reservation's state and standing. One without a standing has the bytes of the first rules.
func (c *Cell) walkState(k *codec, r *reservation) {
	const hasStanding = revoked + 1
	state := r.state
	if r.standing != (standing{}) {
		state += hasStanding
	}
	if r.refunded { // The second rules had no room for this flag.
		state += hasStanding
	}
	const isBusy = 3 * hasStanding
	if r.busySince != 0 {
		state += isBusy
	}
	const isPaused = 2 * isBusy
	if r.paused {
		state += isPaused
	}
	const hasFailed = 2 * isPaused
	if r.failed {
		state += hasFailed
	}
	bounded(k, &state, drafted, revoked+2*hasStanding+isPaused+hasFailed)
	r.failed, state = state >= hasFailed, state%hasFailed
	if r.paused, state = state >= isPaused, state%isPaused; state >= isBusy {
		state -= isBusy
		bounded(k, &r.busySince, 1, math.MaxInt64)
	}
	if r.state, r.refunded = state%hasStanding, state >= 2*hasStanding; state < hasStanding {
		return
	}
	k.flags(&r.pinned, &r.awaited, &r.takesRest, &r.stalled)
	bounded(k, &r.loss, notLost, parked)
	numbers(k, &r.lostAt, &r.waitingSince)
	bounded(k, &r.party.first, 0, r.handle)
	bounded(k, &r.party.size, 0, model.MaxTogether)
	if k.loading() && r.replaceable() {
		_, twice := c.lost.Set(r.lostAt, r)
		k.require(!twice)
	}
}

func walkDomain(k *codec, domain *reprisev1.Domain) {
	bounded(k, domain, reprisev1.Domain_DOMAIN_COMPUTE, reprisev1.Domain_DOMAIN_ANALOG)
}

func (c *Cell) walkCommand(k *codec, cmd *command) {
	numbers(k, &cmd.id, &cmd.process, &cmd.number)
	numbers(k, &cmd.epoch)
	walkDomain(k, &cmd.domain)
	k.flags(&cmd.blocking)
	k.name(&cmd.json)
	if c.m.Rules().QueuesFairly() {
		k.flags(&cmd.once)
	}
	k.laterSettings(&cmd.laterSettings)
}

func (c *Cell) walkTimer(k *codec, s sleeper) {
	t := s.alarm()
	numbers(k, &t.at)
	numbers(k, &t.order)
	if k.loading() && t.order != 0 {
		heap.Push(&c.timers.heap, s)
	}
}

func (c *Cell) walkProcess(k *codec, p *process) {
	numbers(k, &p.pid, &p.parent, &p.awaited)
	bounded(k, &p.state, stateRunning, stateWaiting)
	bounded(k, &p.wait, waitNothing, waitOutcome)
	bounded(k, &p.supervisor, 0, c.supervisors.count)
	numbers(k, &p.filter)
	walkDomain(k, &p.domain)
	k.name(&p.name)
	k.flags(&p.watched)
	k.thread(&p.thread)
	if k.values(&p.answer, &p.recipe, &p.atExit); c.public && c.m.Rules().UndoesCallsOfLargeProcesses() {
		bounded(k, &p.lastCallBytes, 0, MaxMemoryMiB<<20)
	}
	c.walkTimer(k, p)
	optional(k, &p.handed, func(m *message) { m.walk(k) })

	var mail []*message
	for m := p.mailbox.head; m != nil; m = m.next {
		mail = append(mail, m)
	}
	pointers(k, &mail, func(m *message) {
		if m.walk(k); k.loading() {
			p.mailbox.push(m)
		}
	})
}

func (m *message) walk(k *codec) {
	m.walkKind(k)
	numbers(k, &m.reason)
	numbers(k, &m.sender, &m.handle, &m.command, &m.fingerprint)
	numbers(k, &m.tag, &m.key, &m.origin, &m.size)
	m.walkFlags(k)
	k.values(&m.value)
	if k.settings(&m.settings); m.last {
		k.laterSettings(&m.laterSettings)
	}
}

// walkSchedule covers the ready queue and the step, which only a throttled cell has.
func (c *Cell) walkSchedule(k *codec) {
	var queued []uint64
	for p := c.ready.head; p != nil; p = p.nextReady {
		queued = append(queued, p.pid)
	}
	numberList(k, &queued)
	if k.loading() {
		c.restoreQueue(k, queued)
	}

	stepping := uint64(math.MaxUint64)
	if p := c.step.process; p != nil {
		stepping = p.pid
	}
	numbers(k, &stepping, &c.step.spawns)
	c.step.process = c.processes.get(stepping)
	c.step.walkFuel(k)
	list(k, &c.step.effects, func(e *effect) {
		bounded(k, &e.kind, effectSend, effectKindsEnd-1)
		numbers(k, &e.target)
		optional(k, &e.message, func(m *message) { m.walk(k) })
		optional(k, &e.rareEffect, func(e *rareEffect) {
			k.bytes(&e.data)
			k.payload(&e.payload)
			numbers(k, &e.tag)
			numberList(k, &e.pids)
			optional(k, &e.process, func(p *process) { c.walkProcess(k, p) })
			optional(k, &e.command, func(cmd *command) { c.walkCommand(k, cmd) })
		})
	})
}

func (c *Cell) restoreQueue(k *codec, queued []uint64) {
	for _, pid := range queued {
		p := c.processes.get(pid)
		if p == nil || p.state != stateReady || p.nextReady != nil || p == c.ready.tail {
			k.require(false)
			return
		}
		c.ready.push(p)
	}
}

// consistent checks the ties between the parts of a loaded cell, so that
// damaged bytes give an error now and not a panic later.
func (c *Cell) consistent() bool {
	for p := range c.processes.all {
		if !p.consistent() || (p.state == stateRunning) != (p == c.step.process) {
			return false
		}
	}
	for i := range c.step.effects {
		if c.step.process == nil || !c.effectConsistent(&c.step.effects[i]) {
			return false
		}
	}
	return true
}

func (p *process) consistent() bool {
	status := vm.Blocked
	if p.wait == waitNothing {
		status = vm.Paused
	}
	recipe, _ := p.recipe.AsSlice()
	switch {
	case p.thread.Status() != status, p.supervisor != 0 && len(recipe) == 0:
		return false
	case p.state == stateWaiting:
		return p.wait != waitNothing
	}
	return p.order == 0 && (p.state == stateReady || p.wait == waitNothing)
}

func (c *Cell) effectConsistent(e *effect) bool {
	switch e.kind {
	case effectSend:
		return e.message != nil
	case effectBook, effectRelease:
		return true
	}
	if e.rareEffect == nil {
		return false
	}
	switch e.kind {
	case effectSendFar:
		return e.message != nil && partOf(e.target) < uint64(c.parts)
	case effectRequest:
		return e.message != nil
	case effectCall:
		return false // it would have ended the step
	case effectSpawn:
		return e.process != nil && e.process.state == stateRunning && e.process.consistent() && c.processes.get(e.process.pid) == nil
	case effectCommand:
		return e.command != nil
	}
	return true
}
