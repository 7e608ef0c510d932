package agent

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// batchBytes is the size at which a window's items are offered without waiting
// for the end of the poll.
const batchBytes = 256 << 10

// reporter is the agent as its driver sees it.
type reporter struct{ *Agent }

func (r reporter) Result(device int, result *Result) *Window {
	begun := r.devices[device].begun
	latest := sort.Search(len(begun), func(i int) bool { return begun[i].Start > result.At }) - 1
	// A window that was cut to nothing may lie inside the one that took its time.
	for latest >= 0 && begun[latest].until <= begun[latest].Start {
		latest--
	}
	if latest < 0 || !begun[latest].contains(result.At) {
		return nil
	}
	begun[latest].runsFreely = true
	r.add(begun[latest], 0, result.Tag, result)
	return &begun[latest].Window
}

func (r reporter) Answer(command *Command, result *Result) {
	w := r.windows[command.Window.id()]
	if w == nil || w.running != command || !w.contains(result.At) {
		return
	}
	if command.stopped && result.Flags&model.FlagTimeout != 0 {
		r.refundStall(w, command.startedAt, result.At)
	}
	if result.LaterSettings != nil {
		r.addSettings(w, model.LaterSettingsItem(w.Reservation, command.Number, result.LaterSettings))
	}
	if flags := r.add(w, command.Number, command.Tag, result); flags&model.FlagLast != 0 {
		w.running, w.answeredAt, w.failed = nil, result.At, flags&(model.FlagError|model.FlagTimeout) != 0
		w.spent = w.spent || command.MayEndEarly && model.EndsWindow(result.Flags, result.Payload)
		if result.GoesOn {
			r.goOn(w, command)
		}
	}
}

// add returns the flags with which the result is journaled.
func (r reporter) add(w *window, command uint64, tag int64, result *Result) model.Flags {
	out := w.outletFor(command, result.Key)
	item := model.Item{
		Flags: result.Flags &^ model.FlagClosed, Reservation: out.reservation, Command: command,
		Key: result.Key, Tag: tag, Payload: result.Payload,
	}
	limit := model.MaxPayload
	if item.Flags&model.FlagLast != 0 {
		limit = model.MaxOutcome
	}
	if len(item.Payload) > limit {
		item.Flags = item.Flags&^model.FlagJSON | model.FlagError
		item.Payload = fmt.Appendf(nil, "the result has %d bytes, over the limit of %d: ask for less in one command", len(item.Payload), limit)
	}
	out.batch, out.large = item.Append(out.batch), out.large || len(item.Payload) >= largeBytes
	w.results++
	d := r.devices[w.Device]
	d.fedStart = max(d.fedStart, w.Start)
	r.batched(w, out)
	return item.Flags
}

// batched follows each item that is added. A batch that stays is so small that the largest item fits into its input.
func (r reporter) batched(w *window, out *outlet) {
	d := r.devices[w.Device]
	r.activate(d)
	if len(out.batch) >= batchBytes {
		// A cell gets one device's results in order, and its job's earlier windows may still hold some.
		r.offerJobsResults(d.begun[:slices.Index(d.begun, w)+1], w.Cell.Job())
	}
}

func (r reporter) HeldUp(window *Window, from, to model.Time) {
	to = min(to, window.End)
	if r.lease.inForce && from < to && overdueAt(from, window.End) <= to {
		held := &journalpb.HeldUp{Cell: uint64(window.Cell), Id: window.Reservation, Lost: int64(to - from), End: int64(to)}
		r.outbox.control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: &journalpb.Heard{HeldUp: held}}})
	}
}

func (r reporter) Down(at model.Time, devices []int, reason reprisev1.Reason, detail string) {
	r.Outage(Outage{At: at, Devices: devices, Reason: reason, Detail: detail})
}

func (r reporter) Outage(o Outage) {
	changed := r.setFailed(o.Devices, true)
	for _, d := range changed {
		for _, w := range d.begun {
			w.cutShort(o.At)
		}
	}
	// A second fault would revoke the windows that wait for the first one's end.
	changed = slices.DeleteFunc(changed, func(d *device) bool { return d.startedDown && d.listedDown })
	if o.Until != 0 || o.ForGood { // that is news even of a device that was down
		changed = changed[:0]
		for _, index := range o.Devices {
			changed = append(changed, r.devices[index])
		}
	}
	r.report(changed, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{
		Devices: names(changed), Reason: o.Reason, Detail: strings.ToValidUTF8(o.Detail, "?"), Until: int64(o.Until), ForGood: o.ForGood,
		At: int64(o.At),
	}}})
}

func (r reporter) Up(devices []int) { r.reportUp(r.setFailed(devices, false)) }

// setFailed returns the devices for which that is news.
func (a *Agent) setFailed(devices []int, failed bool) (changed []*device) {
	for _, index := range devices {
		if d := a.devices[index]; d.failed != failed {
			d.failed = failed
			changed = append(changed, d)
		}
	}
	return changed
}

func (a *Agent) reportUp(devices []*device) {
	up := &journalpb.DevicesUp{Devices: names(devices)}
	for _, d := range devices {
		if describer, describes := a.driver.(Describer); describes && d.startedDown {
			up.Described = append(up.Described, &reprisev1.Device{Name: d.name, Gates: gatesOf(describer.Target(d.index))})
		}
		d.startedDown = false
	}
	a.report(devices, &journalpb.Control{Kind: &journalpb.Control_DevicesUp{DevicesUp: up}})
}

func names(devices []*device) []string {
	names := make([]string, len(devices))
	for i, d := range devices {
		names[i] = d.name
	}
	return names
}
