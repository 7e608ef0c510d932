package cell

import (
	"unsafe"

	"github.com/reprise-grid/reprise/internal/core/prefetch"
)

// Among thousands of processes, each message finds its receiver outside the processor's cache. It leads from the cell to its
// tables, the process, its registers and their objects, and each is found only through the one before. So each
// is asked for as soon as its address is known, and other work is done while it comes. None of this changes a result.

const (
	warmTableBytes = 256
	warmInputBytes = 1 << 10
)

// Warm asks for the tables that most inputs need.
func (c *Cell) Warm() {
	prefetch.Object(c.m)
	prefetch.Slice(c.processes.rows, warmTableBytes)
	prefetch.Slice(c.reservations.rows, warmTableBytes)
	prefetch.Slice(c.listeners, 1)
	prefetch.Slice(c.links, 1)
	prefetch.Slice(c.timers.heap, 1)
	prefetch.Slice(c.streams, 1)
	prefetch.Slice(c.parcels[:cap(c.parcels)], 1)
	prefetch.Slice(c.step.effects[:cap(c.step.effects)], warmTableBytes/2)
}

// warmInput follows Warm, when an input has come.
func (c *Cell) warmInput() {
	prefetch.Slice(c.input.Body, warmInputBytes)
	prefetch.Slice(c.records[len(c.records):cap(c.records)], warmTableBytes)
	if c.m != nil {
		c.m.Warm()
	}
}

// warmProcess asks for the fields that a delivery needs, if the process exists.
func (c *Cell) warmProcess(pid uint64) {
	if p := c.processes.guess(pid); p != nil {
		prefetch.Bytes(unsafe.Pointer(p), unsafe.Offsetof(p.domain))
	}
}

// warmStep asks for the objects of a process that is about to run, and of the one that will follow it.
func (c *Cell) warmStep(p *process) {
	if !p.warm {
		p.thread.WarmObjects()
	}
	if p.warm = false; c.ready.head != nil {
		c.ready.head.thread.WarmObjects()
		c.ready.head.warm = true
	}
}
