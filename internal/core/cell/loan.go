package cell

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A job that continues another starts with a loan of recorded outcomes. While one of them could answer
// a booking's commands, the booking gets a stand-in: a window that the grid knows nothing of. The first
// command in it that has no recorded outcome turns it into a request for real time, under the same id.
//
// A loan also says what each process got when the program was rerun: the device of each booking, and each command's
// outcome or failure. A process that does the same again gets the same. Any other command runs on a device.

// lender is the agent of a stand-in. No node has that id.
var lender = model.NodeOf(model.Agent, 0)

// NothingMoreLent is the failure of an outcome that is never taken. It says that its process's further commands are to run on a device.
const NothingMoreLent = reprisev1.Reason_REASON_JOB_ENDED

// NotLent is the failure of an outcome that says that its process's next command is to run on a device, since it had no end in the rerun.
const NotLent = reprisev1.Reason_REASON_LATE

type loan struct {
	outcomes lentOutcomes
	settings []string
	// roles says that it was taken under rules that heed each outcome's role.
	roles bool
	// lineage has the names by which it knows the live processes.
	lineage Lineage
	streams lentStreams
	awaited
	// due holds the results of borrowed commands. A cell takes them all before it settles, so they are never saved.
	due []dueResults
}

type dueResults struct {
	reservation *reservation
	command     *command
	items       []byte
	// device and settings are those under which the lender got them.
	device, settings string
	lentRole
	// cause is that of the step which sent the command.
	cause *Cause
}

func (l *loan) lasts() bool { return l.outcomes.left > 0 || l.missing > 0 || l.streams.len() > 0 }

func (l *loan) lendsByRole() bool { return l.roles && l.lasts() }

func (c *Cell) takeLoan(l *journalpb.Loan) {
	if !c.rules.BorrowsOutcomes() {
		return
	}
	c.loan.roles = c.rules.KeepsLentDevices()
	c.addToLoan(l)
	c.awaitLoan(l)
}

func (c *Cell) addToLoan(l *journalpb.Loan) {
	if c.loan.missing > 0 || slices.ContainsFunc(l.GetOutcomes(), func(o *journalpb.Loan_Outcome) bool { return int(o.Part) == c.id.Part() }) {
		c.loan.settings = append(c.loan.settings, l.Settings...)
	}
	for _, o := range l.GetOutcomes() {
		var role lentRole
		if c.loan.roles {
			role = lentRole{process: o.Process, rank: o.Rank, failure: o.Failure, booking: o.Booking}
		}
		switch {
		case int(o.Part) != c.id.Part() || int(o.Settings) > len(c.loan.settings):
		case o.Stream != 0 && c.loan.roles:
			c.addLentStream(o.Process, o.Stream)
		case len(o.Request) == 0 && role.measured():
			c.loan.outcomes.extend(o.Items)
		default:
			c.loan.outcomes.add(lentOutcome{
				job: o.Job, command: o.Command, device: o.Device, domain: o.Domain, request: o.Request, items: o.Items, settings: int(o.Settings),
				lentRole: role,
			})
		}
	}
}

func (c *Cell) findLent(w *wish, request [sha256.Size]byte) int {
	if c.loan.outcomes.left == 0 {
		return -1
	}
	c.spend(fuelVisit)
	return c.loan.outcomes.find(w, request)
}

func (c *Cell) unusedOutcomes() (unused uint32) {
	for i := range c.loan.outcomes.all {
		if o := &c.loan.outcomes.all[i]; !o.taken && o.measured() && c.rules.LendsExactly() {
			unused++
		}
	}
	return unused
}

// nextLent returns what a process is to get next, for a booking or for a command, and its index. It returns nil for nothing.
func (c *Cell) nextLent(process uint64, booking bool) (*lentOutcome, int) {
	name := c.loan.lineage.Name(process)
	if !c.loan.roles || name == 0 && c.rules.LendsExactly() {
		return nil, -1
	}
	at := c.loan.outcomes.head(lentKey{process: name, bookings: booking})
	if at < 0 {
		return nil, -1
	}
	return &c.loan.outcomes.all[at], at
}

// lentBooking takes what a booking got in the rerun, which may be no device. It returns nil if the loan does not know the booking.
func (c *Cell) lentBooking(r *reservation) *lentOutcome {
	o, at := c.nextLent(r.holder, true)
	if o == nil || o.device != "" && (!r.want.allows(o.device, o.domain) || c.rules.LendsWithinNeeds() && !o.meets(r.want.needs)) {
		return nil
	}
	if c.spend(fuelVisit); o.device != "" {
		c.loan.outcomes.windows.Set(r.handle, o.device)
	}
	return new(c.loan.outcomes.take(at))
}

// pinToLent makes one window of a joint booking, which has no stand-in, ask for the device that it had in the rerun.
func (c *Cell) pinToLent(r *reservation, members []*reservation) {
	o := c.lentBooking(r)
	if o != nil && o.device != "" && !slices.ContainsFunc(members, func(m *reservation) bool { return m != r && m.want.device == o.device }) {
		r.want.pin(o.device)
	} else {
		c.loan.outcomes.windows.Delete(r.handle)
	}
}

func (w *wish) pin(device string) { w.device, w.domain, w.avoid = device, 0, nil }

// standIn grants a drafted reservation without the grid, if the loan has a use for it.
func (c *Cell) standIn(r *reservation) bool {
	o := c.lentBooking(r)
	if o == nil {
		i := c.findLent(&r.want, [sha256.Size]byte{})
		if i < 0 || c.lendsNoMore(r.holder) || r.want.needs != nil && c.rules.LendsWithinNeeds() {
			return false
		}
		o = &c.loan.outcomes.all[i]
	} else if o.device == "" {
		return false
	}
	start := max(c.now, r.want.at)
	r.state, r.window = granted, window{device: o.device, domain: o.domain, agent: lender, start: start, end: start + r.want.duration}
	c.logReservation(reprisev1.ReservationEvent_KIND_STAND_IN, r, noReason, 0)
	c.timers.set(r, c.standInExpiry(r))
	c.answerBooking(r, noReason)
	return true
}

// standInExpiry is when a stand-in's turn would be over. Real windows would follow one another, though all of these open at once.
func (c *Cell) standInExpiry(r *reservation) model.Time {
	const mostLooks = 256
	if !c.rules.BooksQueuedStandIns() || r.want.at != 0 {
		return r.window.end
	}
	for back := uint64(1); back < r.handle && back <= mostLooks; back++ {
		ahead := c.current(r.handle - back)
		if ahead != nil && ahead.isQueuedStandInOf(r.holder) && ahead.window.device == r.window.device {
			return max(r.window.end, ahead.at+r.want.duration)
		}
	}
	return r.window.end
}

func (r *reservation) isQueuedStandInOf(holder uint64) bool {
	return r.state == granted && r.window.agent == lender && r.holder == holder && r.want.at == 0
}

// borrow reports whether a command is not to be sent now: because the loan answers it, or because its window is not real yet.
func (c *Cell) borrow(r *reservation, cmd *command) bool {
	if c.loan.outcomes.left > 0 {
		if i := c.lentFor(r, cmd); i >= 0 {
			c.lend(r, r.window.device, cmd, i)
			return true
		}
	}
	if r.window.agent != lender {
		return false
	}
	c.makeReal(r)
	if c.rules.BooksQueuedStandIns() && c.hasHadAll(cmd.process) {
		c.bookStandInsAfter(r)
	}
	return true
}

// hasHadAll reports whether the loan has no further outcome of a process's own.
func (c *Cell) hasHadAll(process uint64) bool {
	o, _ := c.nextLent(process, false)
	return o == nil || o.failure == NothingMoreLent
}

// bookStandInsAfter books those that a reservation's holder has asked for since, at no stated time.
// They all began at once, and would end while it waits for its turn.
func (c *Cell) bookStandInsAfter(first *reservation) {
	for r := range c.holdings {
		if r.isQueuedStandInOf(first.holder) && r.handle > first.handle {
			c.makeReal(r)
		}
	}
}

// makeReal turns a stand-in into a request. The program has been told the device, so no other will do.
func (c *Cell) makeReal(r *reservation) {
	if r.want.pin(r.window.device); r.want.at <= c.now {
		r.want.at = 0
	}
	r.window, r.awaited = window{}, c.mayAdvance(r)
	c.timers.cancel(&r.timer)
	c.ask(r, false, nil)
}

func (c *Cell) requestOf(cmd *command) [sha256.Size]byte {
	c.spend(int64(len(cmd.json)) * fuelCrossingByte)
	return sha256.Sum256([]byte(cmd.json))
}

// lentFor returns the index of the outcome that answers a command, or -1.
func (c *Cell) lentFor(r *reservation, cmd *command) int {
	request := c.requestOf(cmd)
	if !c.rules.KeepsLentDevices() {
		return c.findLent(&r.want, request)
	}
	at := c.ownLent(r, cmd, r.window.device, request)
	if at >= 0 || c.rules.LendsExactly() || c.lendsNoMore(cmd.process) || c.loan.outcomes.passed.Contains(cmd.id) {
		return at
	}
	return c.findLent(&wish{device: r.window.device}, request)
}

// ownLent returns the index of the next outcome of a command's process, if that answers it on the device, or else -1. Its reservation may be nil.
func (c *Cell) ownLent(r *reservation, cmd *command, device string, request [sha256.Size]byte) int {
	o, at := c.nextLent(cmd.process, false)
	switch {
	case o == nil, o.failure == NothingMoreLent, c.loan.outcomes.passed.Contains(cmd.id):
		return -1
	case o.failure == NotLent, c.rules.LendsExactly() && !o.answers(device, request), c.rules.LendsInOrder() && r != nil && c.wouldOvertake(r, cmd, device):
		if c.loan.outcomes.passed.Insert(cmd.id); o.failure != NotLent && c.rules.LendsInOrder() {
			c.loan.outcomes.passed.Insert(cmd.id | changedCommand)
		}
		c.loan.outcomes.passOver(at)
		return -1
	case !o.answers(device, request):
		return -1
	}
	c.spend(fuelVisit)
	cmd.promised = true
	return at
}

// wouldOvertake reports whether a command is behind one that waits for its device, in its own window or one that was booked before.
// In the latter, one that had no end in the rerun does not count, since it was overtaken there too.
func (c *Cell) wouldOvertake(r *reservation, cmd *command, device string) bool {
	if behind := r.runsBefore(cmd) != nil; behind || c.loan.outcomes.passed.Len() == 0 || !r.held() {
		return behind
	}
	for other := range c.reservations.all {
		c.spend(fuelVisit)
		if ahead := other.handle < r.handle && other.want.at <= r.want.at && other.device() == device; ahead {
			if before := other.runsBefore(cmd); before != nil && c.loan.outcomes.passed.Contains(before.id|changedCommand) {
				return true
			}
		}
	}
	return false
}

// runsBefore returns the latest earlier command of the same process if that waits for the device, as it does if any does.
func (r *reservation) runsBefore(cmd *command) *command {
	for _, other := range slices.Backward(r.commands) {
		if other.process == cmd.process && other.id < cmd.id {
			if other.promised {
				break
			}
			return other
		}
	}
	return nil
}

func (o *lentOutcome) answers(device string, request [sha256.Size]byte) bool {
	return len(o.request) == 0 || o.device == device && bytes.Equal(o.request, request[:])
}

// lendsNoMore reports whether a process has ended or has had all that the loan has for it, and is to leave the rest to others.
func (c *Cell) lendsNoMore(process uint64) bool {
	o, _ := c.nextLent(process, false)
	return o != nil && o.failure == NothingMoreLent || c.loan.roles && c.loan.lineage.Name(process) == 0
}

func windowIsOver(refusal reprisev1.Reason) bool {
	return refusal == reprisev1.Reason_REASON_WINDOW_ENDED || refusal == reprisev1.Reason_REASON_RESERVATION_REVOKED
}

// lendWithoutWindow reports whether the loan answers a command whose window is over, or not granted. The job may have had that
// window until later, since it had to wait for it. If it had none either, the failure is taken now, or it would strike the next command.
func (c *Cell) lendWithoutWindow(handle uint64, cmd *command) bool {
	if !c.loan.lendsByRole() {
		return false
	}
	device, _ := c.loan.outcomes.windows.Get(handle)
	r := c.reservations.get(handle)
	at := c.ownLent(r, cmd, device, c.requestOf(cmd))
	if at < 0 {
		return false
	}
	if r == nil {
		r = &reservation{id: handle, handle: handle, holder: cmd.process}
	}
	r.commands = append(r.commands, cmd)
	c.openCommands++
	c.lend(r, device, cmd, at)
	return true
}

func (c *Cell) lend(r *reservation, device string, cmd *command, index int) {
	o := c.loan.outcomes.take(index)
	if p := c.processes.get(cmd.process); p != nil && c.rules.ForgivesLentRestarts() {
		c.supervisors.restarts.Delete(uint64(c.supervisors.rootOf(p.supervisor))) // The outcome stands for time that does not pass here.
	}
	borrowed := &reprisev1.Borrowed{
		Process: cmd.process, Reservation: r.id, Command: cmd.id, FromJob: o.job, FromCommand: o.command, Device: cmp.Or(o.device, device),
		Request: jsonPayload(cmd.json),
	}
	if o.settings > 0 {
		borrowed.Settings = jsonPayload(c.loan.settings[o.settings-1])
	}
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Borrowed{Borrowed: borrowed}})
	c.tellUse(borrowed.Device, borrowed.Settings.GetJson())
	at := sort.Search(len(c.loan.due), func(i int) bool { return c.loan.due[i].rank > o.rank })
	c.loan.due = slices.Insert(c.loan.due, at, dueResults{r, cmd, o.items, borrowed.Device, borrowed.Settings.GetJson(), o.lentRole, c.cause})
}

// rejectBorrowed ends the borrowed commands whose reservations the cell has forgotten, when it ends before it has taken their results.
func (c *Cell) rejectBorrowed() {
	for _, due := range c.loan.due {
		if r := due.reservation; slices.Contains(r.commands, due.command) {
			c.reject(due.command.process, c.failure(r.id, r.handle, due.command, noReason), reprisev1.Reason_REASON_JOB_ENDED)
		}
	}
	c.loan.due = nil
}

func jsonPayload(text string) *reprisev1.Payload {
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: validText(text)}}
}

// takeBorrowed takes one result of a borrowed command, as takeInput does one of a device.
func (c *Cell) takeBorrowed() {
	due := &c.loan.due[0]
	r, cmd := due.reservation, due.command
	var item model.Item
	size, err := item.Read(due.items)
	index := slices.Index(r.commands, cmd)
	if index < 0 { // it has had its outcome
		c.loan.due = c.loan.due[1:]
		return
	}
	c.cause = due.cause
	c.paceInput()
	if _, later := item.LaterSettings(); err == nil && later && c.showsLaterSettings() {
		due.items = due.items[size:]
		c.noteLaterSettings(cmd, due.device, validText(string(item.Payload)))
		return
	}
	if _, changed := item.Settings(); err == nil && changed { // No earlier release lent these.
		due.items, due.settings = due.items[size:], validText(string(item.Payload))
		c.tellUse(due.device, due.settings)
		return
	}
	if err != nil && due.failure != noReason {
		r.commands = slices.Delete(r.commands, index, index+1)
		c.openCommands--
		c.settle(cmd, c.failure(r.id, r.handle, cmd, due.failure))
		return
	} else if err != nil {
		item = model.Item{Flags: model.FlagError, Payload: []byte("the borrowed outcome is malformed")}
	}
	item.Reservation, item.Tag = r.id, int64(cmd.id)
	m, format := c.resultMessage(lender, &item)
	m.settings = c.settingsValue(due.settings)
	if c.loan.roles && err == nil {
		m.unread = bytes.NewBuffer(slices.Clone(due.items[:size]))
	}
	due.items = due.items[size:]
	if m.command, m.handle, m.origin = cmd.id, r.handle, 0; item.Flags&(model.FlagLast|model.FlagError) != 0 {
		c.takeOutcome(r, index, m, item.Payload, format)
		return
	}
	holder := r.holder
	if c.processes.get(holder) == nil {
		holder = cmd.process
	}
	c.takeShot(r, index, pick(r.receivers, item.Key, holder), m, item.Payload, format)
}

// walkLoan covers what is left of a loan. One with roles goes behind an empty one, which is otherwise never saved.
func (c *Cell) walkLoan(k *codec) {
	l := &c.loan
	if l.roles {
		new(loan).walk(k)
	}
	if l.walk(k); k.loading() && l.outcomes.left == 0 && l.missing == 0 {
		l.roles = true
		l.walk(k)
	}
}

func (l *loan) walk(k *codec) {
	list(k, &l.settings, k.text)
	if l.outcomes.walk(k, len(l.settings), l.roles); l.roles {
		l.lineage.walk(k)
		l.streams.walk(k)
	}
	if numbers(k, &l.missing); l.missing > 0 {
		numbers(k, &l.next)
		numbers(k, &l.print)
		numbers(k, &l.deadline)
	}
}
