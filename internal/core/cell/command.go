package cell

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// command is one call of run. Its outcome is one message, and so is logged
// exactly once: as a delivery or as a rejection that names the command.
type command struct {
	id       uint64 // counts in the cell
	process  uint64
	domain   reprisev1.Domain // of the process
	blocking bool
	json     string
	// once says that it must not be taken for one that never ran.
	once bool
	// promised says that its process's own entry in a loan is about to answer it. It is never saved.
	promised bool
	// laterSettings are for its outcome, or the zero value.
	laterSettings vm.Value

	// Set when it is sent. Numbers have no gaps, as agents run commands in order.
	number uint64
	epoch  model.Epoch
}

func (cmd *command) bytes() int64 { return entryBytes + int64(len(cmd.json)) }

// issue sends a command, holds it until its window is granted, or refuses it.
func (c *Cell) issue(handle uint64, cmd *command) {
	c.noteIssue(cmd)
	r := c.reservations.get(handle)
	var refusal reprisev1.Reason
	switch {
	case handle == 0 || handle > c.lastReservation:
		refusal = reprisev1.Reason_REASON_UNKNOWN_RESERVATION
	case cmd.domain == reprisev1.Domain_DOMAIN_COMPUTE, r != nil && r.state == granted && r.window.domain != cmd.domain:
		refusal = reprisev1.Reason_REASON_DOMAIN_BREACH
	case c.phase != accepting:
		refusal = reprisev1.Reason_REASON_JOB_ENDED
	case r != nil && r.state == revoked:
		refusal = reprisev1.Reason_REASON_RESERVATION_REVOKED
		if len(r.commands) == 0 {
			c.noteVerdict(r, true)
		}
	case r == nil || !r.held():
		refusal = reprisev1.Reason_REASON_WINDOW_ENDED
	case r.pending() && c.lendWithoutWindow(handle, cmd):
		return
	default:
		r.commands = append(r.commands, cmd)
		c.openCommands++
		if r.loss == returned {
			c.setLoss(r, reused)
		}
		c.await(r)
		if r.state == granted {
			c.dispatch(r, cmd)
		}
		return
	}
	if !windowIsOver(refusal) || !c.lendWithoutWindow(handle, cmd) {
		c.refuseCommand(handle, handle, cmd, refusal)
	}
}

// refuseCommand logs that a command was never sent, and gives it its outcome.
func (c *Cell) refuseCommand(id, handle uint64, cmd *command, reason reprisev1.Reason) {
	c.logRejection(&reprisev1.Rejection{Process: cmd.process, Kind: kindResult, Sender: id, Tag: int64(cmd.id), Reason: c.doubted(reason)})
	c.settle(cmd, c.failure(id, handle, cmd, reason))
}

func (c *Cell) failure(id, handle uint64, cmd *command, reason reprisev1.Reason) *message {
	return c.newMessage(message{kind: kindResult, reason: c.doubted(reason), sender: id, handle: handle, tag: int64(cmd.id), command: cmd.id, last: true})
}

func (c *Cell) settle(cmd *command, outcome *message) {
	c.noteSettlement(cmd, outcome.reason)
	if cmd.blocking {
		c.resolve(cmd.process, waitOutcome, cmd.id, outcome)
	} else {
		c.post(cmd.process, outcome)
	}
}

// dispatchHeld sends the commands that came before the grant, which has only now named the domain.
func (c *Cell) dispatchHeld(r *reservation) {
	r.commands = slices.DeleteFunc(r.commands, func(cmd *command) bool {
		if cmd.domain == r.window.domain {
			c.dispatch(r, cmd)
			return false
		}
		c.openCommands--
		c.refuseCommand(r.id, r.handle, cmd, reprisev1.Reason_REASON_DOMAIN_BREACH)
		return true
	})
}

func (c *Cell) dispatch(r *reservation, cmd *command) {
	if c.borrow(r, cmd) {
		return
	}
	r.dispatched++
	c.noteBusy(r)
	cmd.number, cmd.epoch = r.dispatched, c.epoch
	c.spend(fuelOutput)
	c.sentBytes += len(cmd.json)
	c.logSent(&reprisev1.Sent{
		To: &reprisev1.Sent_Reservation{Reservation: r.id}, Number: cmd.number, Tag: int64(cmd.id), Fingerprint: xxhash.Sum64String(cmd.json),
	})
	c.launch(r, cmd)
}

func (c *Cell) output(r *reservation, cmd *command) *meshpb.Output {
	return &meshpb.Output{
		Address: model.AgentAddress(r.window.agent), Cell: uint64(c.id), Epoch: uint64(cmd.epoch), Reservation: r.id,
		Number: cmd.number, Tag: int64(cmd.id), Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: cmd.json}},
		AfterFailure: cmd.number == 1 && r.failed,
	}
}

// noteVerdict keeps whether a command has failed. An agent knows that too, but not once the window has come back under another id.
func (c *Cell) noteVerdict(r *reservation, failed bool) { r.failed = failed && c.rules.KeepsVerdicts() }

// failCommands gives every open command of a reservation an error as its outcome.
func (c *Cell) failCommands(r *reservation, reason reprisev1.Reason) {
	var promised []*command
	for _, cmd := range r.commands {
		if cmd.promised {
			promised = append(promised, cmd)
		} else {
			c.noteVerdict(r, true)
			c.settle(cmd, c.failure(r.id, r.handle, cmd, reason))
		}
	}
	c.openCommands -= len(r.commands) - len(promised)
	r.commands = promised
}

func (c *Cell) takeResult(agent model.NodeID, item *model.Item) {
	if id, ok := item.LaterSettings(); ok && c.showsLaterSettings() {
		c.takeLaterSettings(agent, id, item)
		return
	}
	if id, ok := item.Settings(); ok {
		c.takeSettings(agent, id, item.Payload)
		return
	}
	if model.IsShared(item.Reservation) {
		c.takeSharedResult(agent, item)
		return
	}
	r := c.current(item.Reservation)
	if r != nil && (r.state < granted || r.window.agent != agent) {
		r = nil // an agent speaks only for its own devices
	}
	var former *sharedWindow // of a revoked window that has returned under another id
	if r == nil {
		if w, known := c.shared.Get(item.Reservation); known && w.agent == agent {
			former = w
		}
	}
	if item.Flags&model.FlagClosed != 0 {
		if r != nil {
			c.closed(r, item)
		} else if former != nil {
			former.expire(c)
		}
		return
	}

	m, format := c.resultMessage(agent, item)
	refusal := c.refusal()
	var holder uint64
	if r != nil {
		holder = r.holder
	}
	switch {
	case refusal != noReason:
	case r == nil && former == nil:
		refusal = reprisev1.Reason_REASON_UNKNOWN_RESERVATION
	case r == nil || r.state == revoked && (item.Command == 0 || len(r.commands) == 0):
		refusal = reprisev1.Reason_REASON_RESERVATION_REVOKED
	case item.Command != 0:
		i := slices.IndexFunc(r.commands, func(cmd *command) bool { return cmd.number == item.Command })
		if i < 0 {
			refusal = reprisev1.Reason_REASON_LATE
			break
		}
		c.noteResultFrom(r)
		cmd := r.commands[i]
		if m.command, m.settings = cmd.id, r.settings; c.rules.BooksTogether() && c.processes.get(r.holder) == nil {
			holder = cmd.process // one process may book for several others, and end
		}
		if item.Flags&(model.FlagLast|model.FlagError) != 0 {
			c.takeOutcome(r, i, m, item.Payload, format)
			c.watchPause(r)
		} else {
			m.handle = r.handle
			c.takeShot(r, i, pick(r.receivers, item.Key, holder), m, item.Payload, format)
		}
		return
	default:
		c.noteResultFrom(r)
		c.noteBusy(r)
	}
	receiver := c.mainPID()
	if r != nil {
		m.handle, receiver = r.handle, pick(r.receivers, item.Key, holder)
		if r.want.spread && item.Command == 0 {
			receiver = c.spreadTo(m)
		}
	}
	c.arrive(receiver, m, item.Payload, format, refusal)
}

func (c *Cell) resultMessage(agent model.NodeID, item *model.Item) (*message, encoding) {
	m := c.newMessage(message{
		kind: kindResult, sender: item.Reservation, tag: item.Tag, key: int64(item.Key), noisy: item.Flags&model.FlagNoisy != 0,
	})
	switch {
	case item.Flags&model.FlagTimeout != 0:
		m.kind, m.reason = kindTimeout, reprisev1.Reason_REASON_DEVICE_TIMEOUT
	case item.Flags&model.FlagError != 0:
		m.reason = reprisev1.Reason_REASON_DEVICE_ERROR
	}
	if item.Flags&model.FlagWantReply != 0 {
		m.origin = int64(model.AgentAddress(agent))
	}
	return m, resultEncoding(item.Flags)
}

func resultEncoding(flags model.Flags) encoding {
	switch {
	case flags&model.FlagTimeout != 0:
		return asNothing
	case flags&model.FlagError != 0:
		return asBytes
	}
	return encodingOf(flags)
}

// takeShot posts a shot of an open command. One that is lost fails the command, so those that came are always its first.
func (c *Cell) takeShot(r *reservation, index int, receiver uint64, m *message, content []byte, format encoding) {
	var refusal reprisev1.Reason
	borrowed := m.unread != nil // it ends as it did in the rerun, though its receiver may be quicker now
	if c.rules.FailsAtALostShot() && !borrowed && c.processes.get(receiver) == nil && c.processes.get(r.commands[index].process) != nil {
		refusal = reprisev1.Reason_REASON_NO_SUCH_PROCESS // if its sender has ended too, nobody is misled, and the outcome stays on record
	} else if !borrowed && c.overwhelms(content, format) {
		refusal = reprisev1.Reason_REASON_LIMIT
	} else {
		refusal = c.fill(m, content, format)
	}
	if refusal == noReason {
		c.noteShot(m.command)
		c.post(receiver, m)
		return
	}
	c.reject(receiver, m, refusal)
	if !c.rules.FailsAtALostShot() || refusal == reprisev1.Reason_REASON_JOB_ENDED {
		return
	}
	if refusal == reprisev1.Reason_REASON_MAILBOX_FULL {
		refusal = c.blameOverflow(content, format)
	}
	cmd := c.closeCommand(r, index)
	c.noteVerdict(r, true)
	c.settle(cmd, c.failure(r.id, r.handle, cmd, refusal))
}

// failUntaken fails each open command of another process whose shots wait for a process that ends.
func (c *Cell) failUntaken(p *process) {
	for m := p.mailbox.head; m != nil; m = m.next {
		r := c.reservations.get(m.handle)
		if !m.isShot() || r == nil {
			continue
		}
		i := slices.IndexFunc(r.commands, func(cmd *command) bool { return cmd.id == m.command })
		if i >= 0 && r.commands[i].process != p.pid && c.processes.get(r.commands[i].process) != nil {
			cmd := c.closeCommand(r, i)
			c.noteVerdict(r, true)
			c.settle(cmd, c.failure(r.id, r.handle, cmd, reprisev1.Reason_REASON_NO_SUCH_PROCESS))
		}
	}
}

// blameOverflow says why a shot found no room. If the shot itself is to blame, another would be no fair substitute.
func (c *Cell) blameOverflow(content []byte, format encoding) reprisev1.Reason {
	most, congested := c.mailRoom()-messageBytes, c.mailBytes > c.mailRoom()/2
	if c.rules.CutsStreamsBlindly() {
		congested = c.roomFor(false) < 0
	}
	if !congested || int64(len(content)) > most {
		return reprisev1.Reason_REASON_LIMIT
	}
	_, size, refusal := c.decode(content, format)
	if size > most {
		return reprisev1.Reason_REASON_LIMIT
	}
	return cmp.Or(refusal, reprisev1.Reason_REASON_MAILBOX_FULL)
}

func (c *Cell) closeCommand(r *reservation, index int) *command {
	cmd, flying := r.commands[index], len(r.flight())
	copy(r.commands[1:], r.commands[:index]) // it is nearly always the first
	r.commands[0], r.commands = nil, r.commands[1:]
	if c.openCommands--; len(r.commands) == 0 {
		r.busySince = 0
		c.rest(r, c.now)
	}
	c.refillFlight(r, flying-1)
	return cmd
}

func (c *Cell) takeOutcome(r *reservation, index int, m *message, content []byte, format encoding) {
	cmd := c.closeCommand(r, index)
	m.handle, m.last, m.laterSettings = r.handle, true, cmd.laterSettings
	if refusal := c.fill(m, content, format); refusal != noReason {
		m.reason = refusal
	}
	c.noteVerdict(r, m.reason != noReason)
	c.settle(cmd, m)
}
