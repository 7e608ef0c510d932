package vm

import (
	"unsafe"

	"github.com/reprise-grid/reprise/internal/core/prefetch"
)

// These ask for memory ahead of its use, and change nothing. See the cell's warm.go for their order.

const (
	// warmRegisters is the most that are looked at in one thread.
	warmRegisters = 64
	// warmObjectBytes cover the head of any object, and a few elements.
	warmObjectBytes = 72
)

func (t *Thread) latestRegisters() []Value { return t.stack[max(0, len(t.stack)-warmRegisters):] }

// WarmRegisters asks for the registers and the function with which t will go on.
func (t *Thread) WarmRegisters() {
	prefetch.Slice(t.latestRegisters(), warmRegisters*unsafe.Sizeof(Value{}))
	if len(t.frames) > 0 {
		prefetch.Object(t.last().fn)
	}
}

// WarmObjects asks for what those registers refer to and can change. Other objects are mostly shared, and so at hand.
func (t *Thread) WarmObjects() {
	for _, v := range t.latestRegisters() {
		if !v.isInt() && v.n&heapBit != 0 && changeableKinds>>v.tag()&1 != 0 { // or it is a float that looks like one, which does no harm
			prefetch.Bytes(v.p, warmObjectBytes)
		}
	}
}

// Warm asks for the machine's tables.
func (m *Machine) Warm() {
	const most = 256
	prefetch.Slice(m.hostFuncs, most)
	prefetch.Slice(m.globals, most)
}
