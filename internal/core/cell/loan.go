package cell

import (
	"crypto/sha256"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A job that continues another starts with a loan of recorded outcomes. While one of them could answer
// a booking's commands, the booking gets a stand-in: a window that the grid knows nothing of. The first
// command in it that has no recorded outcome turns it into a request for real time, under the same id.

// lender is the agent of a stand-in. No node has that id.
var lender = model.NodeOf(model.Agent, 0)

type loan struct {
	outcomes lentOutcomes
	settings []string
	awaited
	// due holds the results of borrowed commands. A cell takes them all before it settles, so they are never saved.
	due []dueResults
}

type dueResults struct {
	reservation *reservation
	command     *command
	items       []byte
	// cause is that of the step which sent the command.
	cause *Cause
}

func (c *Cell) takeLoan(l *journalpb.Loan) {
	if !c.rules.BorrowsOutcomes() {
		return
	}
	c.addToLoan(l)
	c.awaitLoan(l)
}

func (c *Cell) addToLoan(l *journalpb.Loan) {
	if c.loan.missing > 0 || slices.ContainsFunc(l.GetOutcomes(), func(o *journalpb.Loan_Outcome) bool { return int(o.Part) == c.id.Part() }) {
		c.loan.settings = append(c.loan.settings, l.Settings...)
	}
	for _, o := range l.GetOutcomes() {
		switch {
		case int(o.Part) != c.id.Part() || int(o.Settings) > len(c.loan.settings):
		case len(o.Request) == 0:
			c.loan.outcomes.extend(o.Items)
		default:
			c.loan.outcomes.add(lentOutcome{
				job: o.Job, command: o.Command, device: o.Device, domain: o.Domain, request: o.Request, items: o.Items, settings: int(o.Settings),
			})
		}
	}
}

func (c *Cell) findLent(w *wish, request *[sha256.Size]byte) int {
	if c.loan.outcomes.left == 0 {
		return -1
	}
	c.spend(fuelVisit)
	return c.loan.outcomes.find(w, request)
}

// standIn grants a drafted reservation without the grid, if the loan has a use for it.
func (c *Cell) standIn(r *reservation) bool {
	i := c.findLent(&r.want, nil)
	if i < 0 {
		return false
	}
	o, start := &c.loan.outcomes.all[i], max(c.now, r.want.at)
	r.state, r.window = granted, window{device: o.device, domain: o.domain, agent: lender, start: start, end: start + r.want.duration}
	c.logReservation(reprisev1.ReservationEvent_KIND_STAND_IN, r, noReason, 0)
	c.timers.set(r, r.window.end)
	c.answerBooking(r, noReason)
	return true
}

// borrow reports whether a command is not to be sent now: because the loan answers it, or because its window is not real yet.
func (c *Cell) borrow(r *reservation, cmd *command) bool {
	if c.loan.outcomes.left > 0 {
		c.spend(int64(len(cmd.json)) * fuelCrossingByte)
		request := sha256.Sum256([]byte(cmd.json))
		if i := c.findLent(&r.want, &request); i >= 0 {
			c.lend(r, cmd, i)
			return true
		}
	}
	if r.window.agent != lender {
		return false
	}
	// The program has been told the device, so no other will do.
	if r.want.device, r.want.domain, r.want.avoid = r.window.device, 0, nil; r.want.at <= c.now {
		r.want.at = 0
	}
	r.window, r.awaited = window{}, c.mayAdvance(r)
	c.timers.cancel(&r.timer)
	c.ask(r, false, nil)
	return true
}

func (c *Cell) lend(r *reservation, cmd *command, index int) {
	o := c.loan.outcomes.take(index)
	borrowed := &reprisev1.Borrowed{
		Process: cmd.process, Reservation: r.id, Command: cmd.id, FromJob: o.job, FromCommand: o.command, Device: o.device, Request: jsonPayload(cmd.json),
	}
	if o.settings > 0 {
		borrowed.Settings = jsonPayload(c.loan.settings[o.settings-1])
	}
	c.log(&reprisev1.Record{Kind: &reprisev1.Record_Borrowed{Borrowed: borrowed}})
	c.loan.due = append(c.loan.due, dueResults{r, cmd, o.items, c.cause})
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
	if err != nil {
		item = model.Item{Flags: model.FlagError, Payload: []byte("the borrowed outcome is malformed")}
	}
	c.cause = due.cause
	c.paceInput()
	due.items, item.Reservation, item.Tag = due.items[size:], r.id, int64(cmd.id)
	m, format := c.resultMessage(lender, &item)
	if m.command, m.handle, m.origin = cmd.id, r.handle, 0; item.Flags&(model.FlagLast|model.FlagError) != 0 {
		c.takeOutcome(r, index, m, item.Payload, format)
		return
	}
	holder := r.holder
	if c.processes.get(holder) == nil {
		holder = cmd.process
	}
	c.arrive(pick(r.receivers, item.Key, holder), m, item.Payload, format, noReason)
}

// walkLoan covers what is left of a loan.
func (c *Cell) walkLoan(k *codec) {
	list(k, &c.loan.settings, k.text)
	c.loan.outcomes.walk(k, len(c.loan.settings))
	if numbers(k, &c.loan.missing); c.loan.missing > 0 {
		numbers(k, &c.loan.next)
		numbers(k, &c.loan.print)
		numbers(k, &c.loan.deadline)
	}
}

// logSettings notes under which settings a window's next results are produced.
func (c *Cell) logSettings(agent model.NodeID, id uint64, json []byte) {
	if r := c.current(id); r != nil && r.state >= granted && r.window.agent == agent && c.rules.LogsSettings() {
		c.log(&reprisev1.Record{Kind: &reprisev1.Record_Settings{Settings: &reprisev1.DeviceSettings{
			Reservation: id, Device: r.window.device, Value: jsonPayload(string(json)),
		}}})
	}
}
