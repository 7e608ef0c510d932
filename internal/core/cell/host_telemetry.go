package cell

import (
	"math"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Telemetry is written at once, and so survives a step that fails.

func hostEmit(c *Cell, a *arguments) (vm.Value, error) {
	name := a.name("name", a.at(0))
	if a.err != nil {
		return vm.None, a.err
	}
	return c.afterEmit(c.emit(name, a.at(1)))
}

func hostEmitEach(c *Cell, a *arguments) (vm.Value, error) {
	name, values := a.name("name", a.at(0)), a.at(1)
	if bits, ok := values.AsArray(); ok && a.err == nil {
		return c.afterEmit(c.emitNumbers(name, bits, values.Kind() == vm.KindFloats))
	}
	list := a.list("values", values)
	start := len(c.records)
	for i := 0; i < len(list) && a.err == nil; i++ {
		if a.err = c.emit(name, list[i]); len(c.records)-start > maxEpochBytes {
			a.fail(codeLimit, "one call may emit at most %d bytes; emit the values in pieces", maxEpochBytes)
		}
	}
	return c.afterEmit(a.err)
}

func hostPrint(c *Cell, a *arguments) (vm.Value, error) {
	separator := " "
	names, values := a.call.Keywords()
	for i, name := range names {
		if name != "sep" {
			a.fail(vm.CodeArgument, "there is no parameter %s", name)
		}
		separator = a.name("sep", values[i])
	}
	if a.err != nil {
		return vm.None, a.err
	}
	var line strings.Builder
	for i, v := range a.call.Rest() {
		text, err := c.m.Str(v)
		if err != nil {
			return vm.None, err
		}
		if i > 0 {
			line.WriteString(separator)
		}
		if line.WriteString(text); line.Len() > model.MaxPayload {
			return vm.None, c.chargeContent(line.Len())
		}
	}
	return c.afterEmit(c.emit("print", c.m.String(validText(line.String()))))
}

// afterEmit pauses a step that has filled its epoch.
func (c *Cell) afterEmit(err error) (vm.Value, error) {
	if err == nil && c.epochFull() && c.ending == nil {
		return c.block(waitRoom, 0, 0)
	}
	return vm.None, err
}

func (c *Cell) emit(name string, value vm.Value) error {
	if i, ok := value.AsInt(); ok {
		return c.emitNumbers(name, []uint64{uint64(i)}, false)
	}
	if f, ok := value.AsFloat(); ok {
		return c.emitNumbers(name, []uint64{math.Float64bits(f)}, true) // the VM has only one NaN
	}
	payload, err := c.payloadOf(value)
	if err == nil {
		err = c.m.Charge(fuelRare + int64(len(name)))
	}
	if err == nil {
		c.write(&reprisev1.Record{Kind: &reprisev1.Record_Telemetry{
			Telemetry: &reprisev1.Telemetry{Process: c.step.process.pid, Name: name, Value: payload},
		}})
	}
	return err
}

func (c *Cell) emitNumbers(name string, bits []uint64, floats bool) error {
	if len(bits) == 0 {
		return nil
	}
	if err := c.chargeContent(len(name) + 8*len(bits)); err != nil {
		return err
	}
	if floats {
		c.records = record.AppendFloats(c.records, c.step.process.pid, name, bits)
	} else {
		c.records = record.AppendInts(c.records, c.step.process.pid, name, bits)
	}
	c.observe()
	return nil
}
