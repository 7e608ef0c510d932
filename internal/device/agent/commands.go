package agent

import (
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// A cell sends each command again until it has an outcome, so one that arrives
// past these limits is simply ignored.
const (
	// maxCommandsAhead bounds the commands that wait in one window.
	maxCommandsAhead = 1024
	// maxQueuedBytes bounds those that wait in all, and maxJobBytes one job's. Neither keeps out
	// the next command of a device's present or next window, so a full queue cannot stall a device.
	maxQueuedBytes = 128 << 20
	maxJobBytes    = maxQueuedBytes / 8
)

// withdrawal ends the JSON of a command that takes back the ones before it. It acts when it arrives, and not in its turn.
const withdrawal = `"withdraws":true}`

// pool counts the bytes of the commands that wait for their turn.
type pool struct {
	bytes int
	byJob map[model.JobID]int
}

func (p *pool) fits(c *Command) bool {
	return p.bytes+c.size() <= maxQueuedBytes && p.byJob[c.Window.Cell.Job()]+c.size() <= maxJobBytes
}

func (p *pool) add(c *Command, sign int) {
	job := c.Window.Cell.Job()
	p.bytes += sign * c.size()
	if p.byJob[job] += sign * c.size(); p.byJob[job] == 0 {
		delete(p.byJob, job)
	}
}

func (a *Agent) receiveCommand(m *meshpb.Command) {
	cell := model.CellID(m.GetCell())
	w, number := a.windows[windowID{cell, m.GetReservation()}], m.GetNumber()
	if w == nil || w.until <= w.Start || number < w.nextCommand || number-w.nextCommand >= maxCommandsAhead || w.queued[number] != nil {
		return
	}
	if strings.HasSuffix(m.GetPayload().GetJson(), withdrawal) {
		w.withdrawnThrough = max(w.withdrawnThrough, number)
	}
	command := &Command{
		Window: &w.Window, Number: number, Tag: m.GetTag(), Payload: m.GetPayload(), MayEndEarly: a.lease.inForce, StartBy: &a.lease.startBy,
		AfterFailure: m.GetAfterFailure(), sentIn: model.Epoch(m.GetEpoch()), cameAt: a.now(),
	}
	d := a.devices[w.Device]
	urgent := number == w.nextCommand && (w == d.acquired || w == d.next())
	if !urgent && !a.pool.fits(command) {
		return
	}
	if w.queued == nil {
		w.queued = map[uint64]*Command{}
	}
	if sent, known := a.lease.timeline.date(model.Epoch(m.GetEpoch())); known && number == w.nextCommand {
		a.reportStall(w, sent)
	}
	w.queued[number] = command
	a.pool.add(command, 1)
	a.activate(d)
	a.due = true
}

// askAfterCommands keeps in touch with the lanes of idle windows. If it cannot reach one's leader, that has a follower stand in.
func (a *Agent) askAfterCommands() {
	now := a.now()
	for _, d := range a.devices {
		if w := d.acquired; w != nil && w.running == nil && !w.runsFreely && max(w.Start, w.answeredAt)+lateNews <= now {
			a.outbox.producer.Suspect(w.Cell.Lane())
		}
	}
}

func (c *Command) size() int {
	const overhead = 256
	return overhead + len(c.Payload.GetRaw()) + len(c.Payload.GetJson())
}

// ready returns the command whose turn it is, if it has arrived.
func (w *window) ready() *Command {
	if w.running != nil || w.suspended {
		return nil
	}
	return w.queued[w.nextCommand]
}

func (a *Agent) startCommand(now model.Time, w *window) {
	command := w.ready()
	if command == nil || !w.contains(now) || !a.trace(command.sentIn) {
		return
	}
	command.AfterFailure, command.Withdrawn = command.AfterFailure || w.failed, command.Number <= w.withdrawnThrough
	a.driver.Start(now, a.takeNext(now, w))
}

// takeNext makes the window's next command its running one.
func (a *Agent) takeNext(now model.Time, w *window) *Command {
	command := w.queued[w.nextCommand]
	delete(w.queued, command.Number)
	a.pool.add(command, -1)
	w.running, command.startedAt = command, now
	w.nextCommand++
	return command
}

func (a *Agent) dropCommands(w *window) {
	for _, command := range w.queued {
		a.pool.add(command, -1)
	}
	w.queued = nil
}
