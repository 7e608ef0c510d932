package cell

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// The structs that programs see.
var (
	messageShape     = vm.NewShape("kind", "value", "tag", "key", "origin", "sender", "noisy", "error")
	resultShape      = vm.NewShape("kind", "value", "tag", "key", "origin", "sender", "noisy", "error", "command", "last")
	movedShape       = vm.NewShape("kind", "value", "tag", "key", "origin", "sender", "noisy", "error", "command", "last", "window")
	outcomeShape     = vm.NewShape("ok", "error", "value", "noisy")
	tracedShape      = vm.NewShape("kind", "value", "tag", "key", "origin", "sender", "noisy", "error", "command", "last", "settings")
	ranShape         = vm.NewShape("ok", "error", "value", "noisy", "settings")
	settledShape     = vm.NewShape("kind", "value", "tag", "key", "origin", "sender", "noisy", "error", "command", "last", "settings", "later_settings")
	ranLaterShape    = vm.NewShape("ok", "error", "value", "noisy", "settings", "later_settings")
	reservationShape = vm.NewShape("ok", "error", "id", "part", "device", "start", "end")
	faultShape       = vm.NewShape("id", "devices", "revoked")
)

// The names that programs use, by the numbers of the enums.
var (
	kindNames   = []string{"message", "result", "client", "call", "answer", "timeout", "fault", "finish", "window", "exit"}
	domainNames = []string{"compute", "quantum", "analog"}
)

// errorValue returns the error that a program sees for a reason, or None.
func errorValue(reason reprisev1.Reason) vm.Value {
	switch reason {
	case noReason:
		return vm.None
	case reprisev1.Reason_REASON_RESERVATION_REVOKED:
		return vm.String("revoked")
	}
	return vm.String(strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_")))
}

// explain moves a device's own words from the value to the error.
func (c *Cell) explain(reason reprisev1.Reason, value vm.Value) (_, failure vm.Value) {
	if reason != reprisev1.Reason_REASON_DEVICE_ERROR {
		return value, errorValue(reason)
	}
	text, _ := value.AsBytes()
	if strings.HasPrefix(text, model.NoTimeLeft) && c.rules.LeasesWindows() {
		return vm.None, errorValue(reprisev1.Reason_REASON_WINDOW_ENDED)
	}
	return vm.None, c.m.String("device_error: " + validText(text))
}

// resumeWithMessage ends a recv. The thread takes over the value of the message.
func (c *Cell) resumeWithMessage(t *vm.Thread, m *message) {
	value, failure := c.explain(m.reason, m.value)
	fields := [...]vm.Value{
		vm.String(kindNames[m.kind]), value, vm.Int(m.tag), vm.Int(m.key), vm.Int(m.origin),
		vm.Int(int64(cmp.Or(m.handle, m.sender))), vm.Bool(m.noisy), failure, vm.Int(int64(m.command)), vm.Bool(m.last),
	}
	if r := c.unseenWindow(m); r != nil {
		c.m.ResumeWithStruct(t, movedShape, append(fields[:], c.reservationValue(r, noReason))...)
	} else if m.settles() != 0 && c.showsLaterSettings() {
		c.m.ResumeWithStruct(t, settledShape, append(fields[:], m.settings, m.laterSettings)...)
	} else if m.command != 0 && c.showsSettings() {
		c.m.ResumeWithStruct(t, tracedShape, append(fields[:], m.settings)...)
	} else if m.command != 0 {
		c.m.ResumeWithStruct(t, resultShape, fields[:]...)
	} else {
		c.m.ResumeWithStruct(t, messageShape, fields[:8]...)
	}
}

// unseenWindow returns the window of a command's outcome, if that may have moved and the program's language cannot ask for its times.
func (c *Cell) unseenWindow(m *message) *reservation {
	if !m.last || !c.rules.ShowsMovedWindows() || c.m.Rules().SharesFreedTime() {
		return nil
	}
	if r := c.reservations.get(m.handle); r != nil && r.awaited && r.window.end != 0 {
		return r
	}
	return nil
}

func (c *Cell) outcomeValue(reason reprisev1.Reason, value vm.Value, noisy bool) vm.Value {
	value, failure := c.explain(reason, value)
	return c.m.Struct(outcomeShape, vm.Bool(reason == noReason), failure, value, vm.Bool(noisy))
}

// ranValue is what run returns in a language that shows settings.
func (c *Cell) ranValue(m *message) vm.Value {
	value, failure := c.explain(m.reason, m.value)
	if c.showsLaterSettings() {
		return c.m.Struct(ranLaterShape, vm.Bool(m.reason == noReason), failure, value, vm.Bool(m.noisy), m.settings, m.laterSettings)
	}
	return c.m.Struct(ranShape, vm.Bool(m.reason == noReason), failure, value, vm.Bool(m.noisy), m.settings)
}

func (c *Cell) reservationValue(r *reservation, reason reprisev1.Reason) vm.Value {
	device, start, end := vm.None, vm.None, vm.None
	if name := cmp.Or(r.window.device, r.want.device); name != "" {
		device = c.m.String(name)
	}
	if r.window.end != 0 {
		start, end = timeValue(r.window.start), timeValue(r.window.end)
	}
	return c.m.Struct(reservationShape, vm.Bool(reason == noReason), errorValue(reason),
		vm.Int(int64(r.handle)), vm.Int(int64(c.id.Part())), device, start, end)
}

// timeValue returns seconds since 1970. It rounds up to whole microseconds, which
// a float holds exactly enough for book(at=r.end) to start no earlier than r ends.
func timeValue(t model.Time) vm.Value { return vm.Float(float64((t+999)/1000) / 1e6) }

func (c *Cell) dialect() vm.Dialect {
	if c.rules.WritesAllData() {
		return vm.Whole
	}
	return vm.Strict
}

// payloadOf turns a value into what leaves the cluster: bytes as they are, and all else as JSON.
func (c *Cell) payloadOf(value vm.Value) (*reprisev1.Payload, error) {
	return c.payloadIn(c.dialect(), value)
}

func (c *Cell) payloadIn(dialect vm.Dialect, value vm.Value) (*reprisev1.Payload, error) {
	if raw, ok := value.AsBytes(); ok {
		if err := c.chargeContent(len(raw)); err != nil {
			return nil, err
		}
		return &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: []byte(raw)}}, nil
	}
	text, err := c.m.AppendJSON(c.env.scratch[:0], value, dialect)
	if err != nil {
		return nil, err
	}
	if cap(text) <= pooledBytes {
		c.env.scratch = text
	}
	if err := c.chargeContent(len(text)); err != nil {
		return nil, err
	}
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: validText(string(text))}}, nil
}

// encode turns a value into the data of an effect, the content of a message to another cell.
func (c *Cell) encode(e *rareEffect, value vm.Value) (err error) {
	if e.data, err = c.m.AppendValue(e.data, value); err != nil {
		return err
	}
	return c.chargeContent(len(e.data))
}

// chargeContent pays for bytes that will leave the cell.
func (c *Cell) chargeContent(size int) error {
	if size > model.MaxPayload {
		return vm.Errorf(codeLimit, "a value of %d bytes cannot leave the part; split it into pieces of up to %d", size, model.MaxPayload)
	}
	return c.m.Charge(fuelRecord + int64(size))
}

func payloadSize(p *reprisev1.Payload) int { return len(p.GetRaw()) + len(p.GetJson()) }

// validText makes a program's string fit for a protobuf field.
func validText(s string) string {
	if utf8.ValidString(s) { // which is several times quicker
		return s
	}
	return strings.ToValidUTF8(s, "\uFFFD")
}
