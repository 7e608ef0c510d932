package cell

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

const defaultShots = 1024

func hostBook(c *Cell, a *arguments) (vm.Value, error) {
	p := c.step.process
	devices, together := c.devicesOf(a)
	drafts := make([]*reservation, len(devices))
	for i, device := range devices {
		r := &reservation{want: wishOf(a, device), holder: p.pid, supervisor: p.supervisor, blocking: a.flag(5, true)}
		r.turn, r.want.needs = c.turnOf(a, &r.want, len(devices)), needsOf(a)
		r.pinned = c.rules.SharesFreedTime() && (together || r.turn != nil || !a.at(7).IsNone() && !r.want.movable)
		if !a.at(4).IsNone() {
			r.receivers = c.localPIDs(a, "to", a.at(4))
			if r.want.spread {
				a.fail(vm.CodeValue, "to and spread exclude each other; each part names its receivers with listen")
			}
		}
		if together {
			r.party = party{first: c.lastReservation + 1, size: len(devices)}
			checkTogether(a, r, drafts[:i])
		}
		drafts[i] = r
	}
	if a.err != nil {
		return vm.None, a.err
	}
	for _, r := range drafts {
		if err := c.draft(r); err != nil {
			return vm.None, err
		}
	}
	if r := drafts[0]; !r.blocking {
		return c.reservationValue(r, c.refusal()), nil
	}
	return c.block(waitBooking, drafts[0].handle, 0)
}

// devicesOf reads the first argument of book, and whether it is a list.
func (c *Cell) devicesOf(a *arguments) (devices []vm.Value, together bool) {
	if devices, together = a.at(0).AsSlice(); !together || !c.rules.BooksTogether() {
		return []vm.Value{a.at(0)}, false
	}
	if len(devices) == 0 || len(devices) > model.MaxTogether {
		a.fail(vm.CodeValue, "a list of devices must have from 1 to %d, not %d", model.MaxTogether, len(devices))
		return nil, true
	}
	return devices, true
}

func checkTogether(a *arguments, r *reservation, earlier []*reservation) {
	w := &r.want
	if !r.blocking || w.movable || w.atLeast != 0 {
		a.fail(vm.CodeValue, "a list of devices gets whole windows that do not move, and waits for them; leave out wait, movable and at_least")
	}
	if w.device != "" && slices.ContainsFunc(earlier, func(other *reservation) bool { return other.want.device == w.device }) {
		a.fail(vm.CodeValue, "the list names %s twice", w.device)
	}
}

// draft enters a reservation, which is asked for when the step ends.
func (c *Cell) draft(r *reservation) error {
	if err := c.m.Alloc(r.bytes()); err != nil {
		return err
	}
	if r.want.spread { // the grid tells every other part
		if err := c.m.Charge(int64(c.parts-1) * fuelSharer); err != nil {
			return err
		}
	}
	r.id, r.handle = c.lastReservation+1, c.lastReservation+1
	if err := c.intend(effect{kind: effectBook, target: r.id}); err != nil {
		return err
	}
	c.lastReservation++
	c.reservations.add(r.id, r)
	return nil
}

func wishOf(a *arguments, device vm.Value) wish {
	w := wish{device: a.name("device", device), duration: a.duration("seconds", a.at(1)), movable: a.flag(7, false), spread: a.flag(8, false)}
	if domain := slices.Index(domainNames, w.device); domain > 0 {
		w.device, w.domain = "", reprisev1.Domain(domain)
	} else if domain == 0 || w.device == "" {
		a.fail(vm.CodeValue, `device must be "quantum", "analog" or a name such as "provider/device"`)
	}
	if w.duration == 0 {
		a.fail(vm.CodeValue, "seconds must be more than 0")
	}
	if !a.at(6).IsNone() {
		if w.atLeast = a.duration("at_least", a.at(6)); w.atLeast == 0 || w.atLeast > w.duration {
			a.fail(vm.CodeValue, "at_least must be more than 0, and no more than seconds")
		}
	}
	if !a.at(2).IsNone() {
		if w.at = a.instant("at", a.at(2)); w.movable {
			a.fail(vm.CodeValue, "a window with a stated start cannot be movable")
		}
	}
	if !a.at(3).IsNone() {
		avoid := a.list("avoid", a.at(3))
		if len(avoid) > maxAvoided {
			a.fail(codeLimit, "avoid may name at most %d devices", maxAvoided)
			return w
		}
		for _, device := range avoid {
			w.avoid = append(w.avoid, a.name("each of avoid", device))
		}
	}
	return w
}

// handleOf reads a reservation argument. One from another part has handle 0, which names none.
func (c *Cell) handleOf(a *arguments) uint64 {
	id, hasID := a.at(0).Field("id").AsInt()
	part, hasPart := a.at(0).Field("part").AsInt()
	if !hasID || !hasPart {
		a.mistyped("reservation", "a value that book returned", a.at(0))
	}
	if part != int64(c.id.Part()) {
		return 0
	}
	return uint64(id)
}

func hostRelease(c *Cell, a *arguments) (vm.Value, error) {
	handle := c.handleOf(a)
	if a.err == nil && handle == 0 {
		a.fail(vm.CodeValue, "a reservation must be released in the part that booked it")
	}
	if a.err != nil {
		return vm.None, a.err
	}
	return vm.None, c.intend(effect{kind: effectRelease, target: handle})
}

func hostRefresh(c *Cell, a *arguments) (vm.Value, error) {
	handle := c.handleOf(a)
	if a.err == nil && handle == 0 {
		a.fail(vm.CodeValue, "a reservation must be refreshed in the part that booked it")
	}
	if a.err != nil {
		return vm.None, a.err
	}
	switch r := c.reservations.get(handle); {
	case r == nil:
		return c.reservationValue(&reservation{handle: handle}, reprisev1.Reason_REASON_WINDOW_ENDED), nil
	case r.state == revoked:
		return c.reservationValue(r, reprisev1.Reason_REASON_RESERVATION_REVOKED), nil
	case r.state == over:
		return c.reservationValue(r, reprisev1.Reason_REASON_WINDOW_ENDED), nil
	case r.state < granted && !r.blocking && r.loss == notLost && a.flag(1, false):
		if err := c.m.Alloc(8); err != nil {
			return vm.None, err
		}
		r.watchers = append(r.watchers, c.step.process.pid)
		return c.block(waitBooking, r.handle, 0)
	default:
		return c.reservationValue(r, noReason), nil
	}
}

func hostRun(c *Cell, a *arguments) (vm.Value, error) {
	handle := c.handleOf(a)
	shots := a.int("shots", cmp.Or(a.at(2), vm.Int(defaultShots)))
	if kind := a.at(1).Kind(); kind != vm.KindString && kind != vm.KindDict {
		a.mistyped("command", "OpenQASM text or a dict", a.at(1))
	}
	if !a.at(3).IsNone() && a.at(3).Kind() != vm.KindDict {
		a.mistyped("inputs", "a dict", a.at(3))
	}
	if a.err != nil {
		return vm.None, a.err
	}
	text, err := c.commandJSON(a.at(1), shots, a.at(3), a.flag(4, false), a.flag(7, false), a.flag(8, false), a.flag(9, false), a.flag(10, false), a.flag(11, false))
	if err != nil {
		return vm.None, err
	}
	p := c.step.process
	cmd := &command{id: c.lastCommand + 1, process: p.pid, domain: p.domain, blocking: a.flag(5, true), once: a.flag(6, false), json: text}
	if err := c.intend(effect{kind: effectCommand, target: handle, rareEffect: &rareEffect{command: cmd}}); err != nil {
		return vm.None, err
	}
	c.lastCommand++
	if cmd.blocking {
		return c.block(waitOutcome, cmd.id, 0)
	}
	return vm.Int(int64(cmd.id)), nil
}

func (c *Cell) commandJSON(program vm.Value, shots int64, inputs vm.Value, stream, packed, follows, timed, joins, withdraws bool) (string, error) {
	var err error
	if inputs.IsNone() {
		if inputs, err = c.m.Dict(); err != nil {
			return "", err
		}
	}
	entries := []vm.Value{vm.String("program"), program, vm.String("shots"), vm.Int(shots), vm.String("inputs"), inputs, vm.String("stream"), vm.Bool(stream)}
	if packed {
		entries = append(entries, vm.String("packed"), vm.Bool(true))
	}
	if follows {
		entries = append(entries, vm.String("follows"), vm.Bool(true))
	}
	if timed {
		entries = append(entries, vm.String("timed"), vm.Bool(true))
	}
	if joins {
		entries = append(entries, vm.String("joins"), vm.Bool(true))
	}
	if withdraws { // Agents look for it at the end.
		entries = append(entries, vm.String("withdraws"), vm.Bool(true))
	}
	body, err := c.m.Dict(entries...)
	if err != nil {
		return "", err
	}
	payload, err := c.payloadIn(vm.Strict, body) // No device should be driven by a NaN.
	return payload.GetJson(), err
}
