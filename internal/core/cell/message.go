package cell

import (
	"bytes"
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

const (
	kindMessage = reprisev1.MessageKind_MESSAGE_KIND_MESSAGE
	kindResult  = reprisev1.MessageKind_MESSAGE_KIND_RESULT
	kindClient  = reprisev1.MessageKind_MESSAGE_KIND_CLIENT
	kindCall    = reprisev1.MessageKind_MESSAGE_KIND_CALL
	kindAnswer  = reprisev1.MessageKind_MESSAGE_KIND_ANSWER
	kindTimeout = reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT
	kindFault   = reprisev1.MessageKind_MESSAGE_KIND_FAULT
	kindFinish  = reprisev1.MessageKind_MESSAGE_KIND_FINISH
	kindWindow  = reprisev1.MessageKind_MESSAGE_KIND_WINDOW
	kindExit    = reprisev1.MessageKind_MESSAGE_KIND_EXIT

	noReason = reprisev1.Reason_REASON_UNSPECIFIED
)

// message is on its way to a process. Each ends in logDelivery or in reject.
type message struct {
	next  *message
	value vm.Value
	// settings are those of a command's result, or the zero value. An outcome may have laterSettings too.
	settings, laterSettings vm.Value
	cause                   *Cause
	// unread, if set, has packed borrowed results in place of value.
	unread *bytes.Buffer

	kind   reprisev1.MessageKind
	reason reprisev1.Reason // the error that it reports
	noisy  bool
	last   bool // it is the outcome of command

	sender uint64
	// handle replaces sender in the program's view, if it is set.
	handle           uint64
	tag, key, origin int64
	command          uint64
	fingerprint      uint64
	// size is what a message from outside the cell adds to mailBytes.
	size int64
	// owed is the fuel of its decoding, if that is yet to be paid.
	owed int64
}

// bytes is what a message takes besides its value.
func (m *message) bytes() int64 {
	if m.unread == nil {
		return messageBytes
	}
	return messageBytes + int64(m.unread.Len())
}

func (m *message) count(census *vm.Census) {
	census.Bytes(m.bytes())
	census.Value(m.value)
	countSettings(census, m.settings)
	countSettings(census, m.laterSettings)
}

// unasked reports whether outsiders decide how many such messages come.
func (m *message) unasked() bool { return m.kind == kindCall || m.kind == kindClient }

// unaskedSize is what a message, which may be nil, adds to unaskedBytes.
func (m *message) unaskedSize() int64 {
	if m == nil || !m.unasked() {
		return 0
	}
	return m.size
}

// isShot reports whether m is a shot or a row that a device has streamed, and that is not borrowed.
func (m *message) isShot() bool {
	return m.kind == kindResult && m.command != 0 && !m.last && m.unread == nil
}

// settles returns the command whose outcome m is, or 0.
func (m *message) settles() uint64 {
	if m.last {
		return m.command
	}
	return 0
}

func (c *Cell) newMessage(fields message) *message {
	var m *message
	if last := len(c.env.messages) - 1; last >= 0 {
		m, c.env.messages = c.env.messages[last], c.env.messages[:last]
	} else {
		m = new(message)
	}
	*m = fields
	m.cause = c.cause
	return m
}

func (c *Cell) recycle(m *message) {
	if c.mailBytes -= m.size; m.size > 0 {
		c.noteRead()
	}
	c.unaskedBytes -= m.unaskedSize()
	if c.untaken.add(m, -1); m.kind == kindClient && m.size > 0 {
		c.untaken.takenAt = c.now
	}
	if len(c.env.messages) < pooledMessages {
		m.value, m.settings, m.laterSettings, m.cause, m.unread = vm.Value{}, vm.Value{}, vm.Value{}, nil, nil
		c.env.messages = append(c.env.messages, m)
	}
}

type mailbox struct{ head, tail *message }

func (b *mailbox) push(m *message) {
	if b.head == nil {
		b.head = m
	} else {
		b.tail.next = m
	}
	b.tail = m
}

// insert puts a message behind so many others.
func (b *mailbox) insert(m *message, behind uint64) {
	link := &b.head
	for ; behind > 0 && *link != nil; behind-- {
		link = &(*link).next
	}
	if m.next, *link = *link, m; m.next == nil {
		b.tail = m
	}
}

// take removes the message after the given one, or with nil, the first.
func (b *mailbox) take(after *message) *message {
	link := &b.head
	if after != nil {
		link = &after.next
	}
	m := *link
	*link, m.next = m.next, nil
	if b.tail == m {
		b.tail = after
	}
	return m
}

func (p *process) wants(m *message) bool { return p.filter == anyKind || p.filter == m.kind }

// findMail takes the oldest message that p's recv accepts, if there is one.
func (c *Cell) findMail(p *process) *message {
	var before *message
	for m := p.mailbox.head; m != nil; before, m = m, m.next {
		if p.wants(m) {
			if first := c.splitUnread(m); first != nil {
				return first
			}
			return p.mailbox.take(before)
		}
		c.spend(fuelVisit)
		c.passOver(p)
	}
	return nil
}

// passOver counts a message that is older than the one for which a recv waits.
func (c *Cell) passOver(p *process) {
	if c.rules.RestoresMailInPlace() {
		p.awaited++
	}
}

// post puts a message in a process's mailbox, or wakes the process with it.
func (c *Cell) post(pid uint64, m *message) {
	c.spend(fuelMessage)
	switch p := c.processes.get(pid); {
	case p == nil:
		c.reject(pid, m, reprisev1.Reason_REASON_NO_SUCH_PROCESS)
	case m.continues(p.mailbox.tail):
		p.mailbox.tail.unread.Write(m.unread.Bytes())
		c.recycle(m)
	case p.state != stateWaiting || p.wait != waitMessage:
		p.mailbox.push(m)
	case p.wants(m):
		p.handed = m
		c.makeReady(p)
	default:
		p.mailbox.push(m)
		c.passOver(p)
	}
}

// waiter returns the process if it is still in that blocking call. One that was
// restarted is not.
func (c *Cell) waiter(pid uint64, wait waitKind, awaited uint64) *process {
	if p := c.processes.get(pid); p != nil && p.state != stateReady && p.wait == wait && p.awaited == awaited {
		return p
	}
	return nil
}

// resolve ends a blocking call or run with its outcome.
func (c *Cell) resolve(pid uint64, wait waitKind, awaited uint64, m *message) {
	if p := c.waiter(pid, wait, awaited); p != nil {
		p.handed = m
		c.makeReady(p)
	} else {
		c.reject(pid, m, reprisev1.Reason_REASON_LATE)
	}
}

// reject logs that a message will never be delivered. A caller is told.
func (c *Cell) reject(pid uint64, m *message, reason reprisev1.Reason) {
	for first := c.splitUnread(m); first != nil; first = c.splitUnread(m) {
		c.reject(pid, first, reason)
	}
	c.noteValue(m)
	c.logRejection(&reprisev1.Rejection{Process: pid, Kind: m.kind, Sender: m.sender, Tag: m.tag, Reason: reason, Command: m.settles()})
	if m.kind == kindCall {
		c.answer(m.origin, nil, reason)
	}
	c.recycle(m)
}

// encoding says how content from outside the cell is written.
type encoding uint8

const (
	asBytes encoding = iota
	asJSON
	asValue // by Machine.AppendValue
	asNothing
)

func encodingOf(flags model.Flags) encoding {
	if flags&model.FlagJSON != 0 {
		return asJSON
	}
	return asBytes
}

// mailRoom is what messages from outside the cell may fill: half as much as its memory limit.
func (c *Cell) mailRoom() int64 { return c.memoryMiB << 20 / 2 }

// roomFor returns what is left of that for the next message's value.
func (c *Cell) roomFor(unasked bool) int64 {
	room := c.mailRoom() - c.mailBytes - messageBytes
	if !unasked && c.rules.LeavesRoomForResults() {
		room += c.unaskedBytes
	}
	return room
}

// fill gives a message from outside the cell its value, or says why it cannot have one.
func (c *Cell) fill(m *message, content []byte, format encoding) reprisev1.Reason {
	own := m.bytes()
	if m.kind == kindCall && c.rules.PricesMessages() {
		own += entryBytes
	}
	if err := c.m.Alloc(own); err != nil {
		// The job's own data is over the limit. If it lived on, every later
		// input would count all of that data again.
		c.failJob(c.mainPID(), err)
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	if m.unread != nil {
		return noReason
	}
	room := c.roomFor(m.unasked())
	switch spare := c.mailRoom() / 4; {
	case !c.rules.CutsStreamsBlindly():
	case m.isShot() && room >= 0:
		room = max(room, spare)
	case !m.isShot() && c.roomFor(false) < -messageBytes: // A shot has overfilled it, which must not shut out outcomes and clients.
		room += spare
	}
	if int64(len(content)) > room {
		return reprisev1.Reason_REASON_MAILBOX_FULL
	}
	priced, price := m.unasked() && c.rules.PricesMessages(), int64(0)
	if priced {
		if price = priceOf(content, format, room); price > room || !c.isShortWord(m, price) && !c.affords(price, c.mailBytes-c.unaskedBytes) {
			return reprisev1.Reason_REASON_MAILBOX_FULL
		}
	}
	value, size, refusal := c.decode(content, format)
	if priced {
		size = price
	}
	switch {
	case refusal != noReason:
		return refusal
	case size > room:
		return reprisev1.Reason_REASON_MAILBOX_FULL
	}
	m.value, m.fingerprint, m.size = value, xxhash.Sum64(content), messageBytes+size
	if c.brake.until != 0 && !c.mailPresses() {
		c.noteRead()
	}
	c.mailBytes += m.size
	c.unaskedBytes += m.unaskedSize()
	c.untaken.add(m, 1)
	return noReason
}

// decode also returns how much of the mailboxes' room the value would take.
func (c *Cell) decode(content []byte, format encoding) (value vm.Value, size int64, refusal reprisev1.Reason) {
	if c.rules.WeighsMailAlone() && c.m.Alloc(0) != nil { // takes any census that is due
		return vm.Value{}, 0, reprisev1.Reason_REASON_LIMIT
	}
	before := c.m.Memory()
	var err error
	switch format {
	case asBytes:
		value = c.m.Bytes(content)
	case asJSON:
		value, err = c.m.FromJSON(content, c.dialect())
	case asValue:
		value, err = c.m.DecodeValue(content)
	}
	switch {
	case err != nil && reasonFor(err) == reprisev1.Reason_REASON_LIMIT:
		return vm.Value{}, 0, reprisev1.Reason_REASON_LIMIT
	case err != nil:
		return vm.Value{}, 0, reprisev1.Reason_REASON_MALFORMED
	}
	return value, max(c.m.Memory()-before, int64(len(content))), noReason
}

// arrive posts a message from outside the cell, unless it is refused for a reason.
func (c *Cell) arrive(pid uint64, m *message, content []byte, format encoding, refusal reprisev1.Reason) {
	c.warmProcess(pid)
	before, unasked := c.spent(), m.unasked()
	if refusal == noReason {
		refusal = c.fill(m, content, format)
	}
	if refusal == noReason {
		if unasked && c.rules.PricesMessages() {
			c.putOff(m, c.spent()-before)
		}
		c.post(pid, m)
		return
	}
	c.reject(pid, m, refusal)
	if unasked && c.live && c.rules.RefundsRefusals() {
		c.refundFuel(c.spent() - before)
	}
}

// refusal says why the cell takes no new client messages, results or calls, if it does not.
func (c *Cell) refusal() reprisev1.Reason {
	if !c.live || c.phase != accepting {
		return reprisev1.Reason_REASON_JOB_ENDED
	}
	return noReason
}

// pick returns the process for a key.
func pick(pids []uint64, key, fallback uint64) uint64 {
	if len(pids) == 0 {
		return fallback
	}
	return pids[key%uint64(len(pids))]
}

func (c *Cell) takeClientMessage(session uint64, item *model.Item) {
	if session == LoanSource && c.takeInstalment(item) {
		return
	}
	m := c.newMessage(message{kind: kindClient, sender: session, tag: item.Tag, key: int64(item.Key)})
	if session == LoanSource {
		c.reject(c.mainPID(), m, cmp.Or(c.refusal(), reprisev1.Reason_REASON_MALFORMED))
		return
	}
	if item.Flags&model.FlagWantReply != 0 {
		m.origin = int64(session)
		if model.IsOwnAddress(item.Reservation) && c.rules.RepliesToOwnAddresses() {
			m.origin = int64(item.Reservation)
		}
	}
	c.arrive(c.receiverOf(item.Key), m, item.Payload, encodingOf(item.Flags), c.refusal())
}
