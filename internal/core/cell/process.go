package cell

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// A pid holds the part above the number of the process in that part.
const pidNumberBits = 32

func pidOf(part int, number uint64) uint64 { return uint64(part)<<pidNumberBits | number }
func partOf(pid uint64) uint64             { return pid >> pidNumberBits }

type processState uint8

const (
	stateRunning processState = iota // it owns the step
	stateReady                       // it is in the ready queue
	stateWaiting
)

// waitKind is the blocking call that a process is in. The numbers are saved.
type waitKind uint8

const (
	waitNothing waitKind = iota
	waitMessage
	waitSleep
	waitBooking
	waitAnswer
	waitOutcome
	// waitRoom interrupts a step whose epoch is full, without ending it.
	waitRoom
)

// anyKind is the filter of a recv that takes every kind of message.
const anyKind reprisev1.MessageKind = -1

type process struct {
	pid    uint64
	state  processState
	wait   waitKind
	warm   bool // see warmStep
	filter reprisev1.MessageKind
	// awaited is the reservation, call ticket or command that it waits for. In a recv, it counts the messages that were passed over.
	awaited uint64
	timer

	mailbox mailbox
	// A ready process is woken with handed if that is set, and otherwise with answer. Beside a call that may be undone, that is the deadline of its recv.
	handed    *message
	answer    vm.Value
	nextReady *process
	cause     *Cause
	thread    vm.Thread

	// A delivery needs none of the rest.
	domain     reprisev1.Domain
	name       string
	parent     uint64
	watched    bool     // the parent gets an exit message
	supervisor int      // 0 is the job
	recipe     vm.Value // of a supervised process: its function and arguments, untouched
	atExit     vm.Value
	// lastCallBytes is the price of the last call that it took, in a public service.
	lastCallBytes int64
}

func (p *process) count(census *vm.Census) {
	census.Bytes(processBytes + int64(len(p.name)))
	census.Thread(&p.thread)
	census.Value(p.answer)
	census.Value(p.recipe)
	census.Value(p.atExit)
	if p.handed != nil {
		p.handed.count(census)
	}
	for m := p.mailbox.head; m != nil; m = m.next {
		m.count(census)
	}
}

// expire ends a sleep, or a recv or call with a timeout.
func (p *process) expire(c *Cell) {
	marker := c.cause
	c.following(p.cause)
	if p.wait == waitAnswer {
		c.failCall(p.awaited, reprisev1.Reason_REASON_TIMEOUT)
	} else {
		c.makeReady(p)
	}
	c.cause = marker
}

type readyQueue struct{ head, tail *process }

func (q *readyQueue) push(p *process) {
	if q.head == nil {
		q.head = p
	} else {
		q.tail.nextReady = p
	}
	q.tail = p
}

func (q *readyQueue) pop() *process {
	p := q.head
	q.head, p.nextReady = p.nextReady, nil
	return p
}

func (c *Cell) makeReady(p *process) {
	if p.at != 0 && c.mayUndo(p.handed) {
		p.answer = vm.Int(int64(p.at))
	}
	c.timers.cancel(&p.timer)
	p.cause = c.cause
	if p.state != stateReady {
		p.state = stateReady
		c.ready.push(p)
		p.thread.WarmRegisters()
	}
}

// seedOf returns the start of a process's own random stream.
func (c *Cell) seedOf(pid uint64) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], c.seed)
	binary.LittleEndian.PutUint64(both[8:], pid)
	return xxhash.Sum64(both[:])
}

func (c *Cell) mainPID() uint64 { return pidOf(c.id.Part(), 0) }

// admit makes a new process the cell's next.
func (c *Cell) admit(p *process) {
	c.spawned++
	c.processes.add(p.pid, p)
	c.noteSpawn(p)
	c.logProcess(reprisev1.ProcessEvent_KIND_SPAWNED, p)
	c.makeReady(p)
}

// exit removes a process whose function has returned.
func (c *Cell) exit(p *process, result vm.Message) {
	if c.rules.FailsAtAnUntakenShot() {
		c.failUntaken(p)
	}
	c.remove(p, reprisev1.Reason_REASON_NO_SUCH_PROCESS)
	c.logProcess(reprisev1.ProcessEvent_KIND_EXITED, p)
	if p.watched {
		c.post(p.parent, c.newMessage(message{kind: kindExit, sender: p.pid, value: result.Value, fingerprint: result.Fingerprint}))
	}
}

// remove takes a process out of the cell, and rejects the messages that it has not taken.
func (c *Cell) remove(p *process, reason reprisev1.Reason) {
	c.processes.remove(p.pid)
	c.loan.lineage.of.Delete(p.pid)
	c.timers.cancel(&p.timer)
	if p.handed != nil {
		c.reject(p.pid, p.handed, reason)
		p.handed = nil
	}
	for p.mailbox.head != nil {
		c.reject(p.pid, p.mailbox.take(nil), reason)
	}
}
