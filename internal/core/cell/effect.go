package cell

import (
	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// effectKind says what a step asked for. The numbers are saved.
type effectKind uint8

const (
	effectSend    effectKind = iota // message to the process target
	effectSendFar                   // message with data to the process target of another part
	effectReply                     // payload and tag to the address target
	effectAnswer                    // data to the call target
	effectRequest                   // message with data over the link target
	effectCall                      // the same, and the process waits
	effectSpawn                     // process
	effectListen                    // pids
	effectBook                      // the reservation target
	effectRelease                   // the reservation target
	effectCommand                   // command in the reservation target
	effectKindsEnd
)

// effect is something that a step will do if it ends without an error.
type effect struct {
	kind    effectKind
	target  uint64
	message *message
	*rareEffect
}

// rareEffect holds what a send within the cell does not need.
type rareEffect struct {
	data    []byte // an encoded value
	payload *reprisev1.Payload
	tag     int64
	process *process
	pids    []uint64
	command *command
}

// newRare returns a rareEffect that may have an empty buffer for its data. clearStep takes it back.
func (c *Cell) newRare() *rareEffect {
	last := len(c.env.rares) - 1
	if last < 0 {
		return new(rareEffect)
	}
	e := c.env.rares[last]
	c.env.rares = c.env.rares[:last]
	return e
}

func (c *Cell) recycleRare(e *rareEffect) {
	if len(c.env.rares) < keptEffects && cap(e.data) <= pooledDataBytes {
		*e = rareEffect{data: e.data[:0]}
		c.env.rares = append(c.env.rares, e)
	}
}

// keptEffects is the largest array of effects that a cell holds on to between steps.
const keptEffects = 64

func (e *effect) bytes() int64 {
	size := int64(effectBytes)
	if e.message != nil {
		size += messageBytes
	}
	if e.rareEffect == nil {
		return size
	}
	if e.command != nil {
		size += e.command.bytes()
	}
	return size + entryBytes + int64(len(e.data)+payloadSize(e.payload)+8*len(e.pids))
}

func (e *effect) count(census *vm.Census) {
	census.Bytes(e.bytes())
	if e.message != nil {
		census.Value(e.message.value)
	}
	if e.rareEffect != nil && e.process != nil {
		e.process.count(census)
	}
}

// intend notes an effect of the running step, and pays for its memory.
func (c *Cell) intend(e effect) error {
	if err := c.m.Alloc(e.bytes()); err != nil {
		return err
	}
	c.step.effects = append(c.step.effects, e)
	return nil
}

// commit ends the step, and does what it asked for, in order.
func (c *Cell) commit() {
	p := c.step.process
	for i := range c.step.effects {
		before := c.overhead
		switch e := &c.step.effects[i]; e.kind {
		case effectSend:
			c.post(e.target, e.message)
		case effectSendFar:
			c.sendFar(e.target, e.message, e.data)
		case effectReply:
			c.reply(e.target, e.tag, e.payload)
		case effectAnswer:
			c.answerFrom(p, int64(e.target), e.data)
		case effectRequest, effectCall:
			c.placeCall(p, e.target, e.message, e.data, e.kind == effectCall)
		case effectSpawn:
			c.admit(e.process)
		case effectListen:
			c.listeners = e.pids
			c.noteListen()
		case effectBook:
			c.request(c.reservations.get(e.target))
		case effectRelease:
			c.release(c.reservations.get(e.target))
		case effectCommand:
			c.issue(e.target, e.command)
		}
		if i >= keptEffects { // few steps have so many
			c.m.Pace(fuelMessage + c.overhead - before)
		}
	}
	c.clearStep()
}

// abandon ends the step, if there is one, and forgets what it asked for.
func (c *Cell) abandon() {
	for _, e := range c.step.effects {
		if e.kind == effectBook {
			c.reservations.remove(e.target)
		}
	}
	c.clearStep()
}

func (c *Cell) clearStep() {
	effects := c.step.effects
	for i := range effects {
		if e := &effects[i]; e.rareEffect != nil {
			c.recycleRare(e.rareEffect)
		}
	}
	clear(effects)
	if cap(effects) > keptEffects {
		effects = nil
	}
	if c.step.undo != nil {
		c.m.DropSnapshot(&c.step.undo.Snapshot)
		c.env.undo = c.step.undo
	}
	c.step = step{effects: effects[:0]}
}
