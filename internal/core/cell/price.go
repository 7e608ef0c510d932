package cell

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// Outsiders get only the memory that a job has free. Whatever it then does with their messages, they cannot take it past its limit.

// These are part of the semantics.
const (
	// Outsiders leave one part in spareOf of the limit free. Just after a recount they leave twice that, so the next is not due at once.
	spareOf = 64
	// A recount that finds no room is repeated once as much has been allocated, or after recountRest times as long as it took.
	recountRest = 10
	// A shot is priced too if it takes over one part in largeShotOf of the limit.
	largeShotOf = 3
)

// cramped is what the latest recount found, if that was too little room.
type cramped struct {
	bytes int64
	until model.Time
}

func priceOf(content []byte, format encoding, most int64) int64 {
	switch format {
	case asJSON:
		return vm.PriceJSON(content, most)
	case asValue:
		return vm.PriceValue(content, most)
	}
	return vm.PriceBytes(content)
}

// affords reports whether the program has room for a value of that price, and for the copy that it makes by passing the value on.
// So many bytes of waiting mail do not count.
func (c *Cell) affords(price, excused int64) bool {
	limit := c.memoryMiB << 20
	spare := limit / spareOf
	free := func() int64 { return limit - max(0, c.m.Memory()-excused) - 2*price }
	if free() >= spare {
		return true
	}
	if grown := c.m.Memory() - c.cramped.bytes; 2*price > limit-2*spare || c.now < c.cramped.until && grown >= 0 && grown < spare {
		return false
	}
	fuel := c.m.Recount()
	if c.cramped = (cramped{}); free() < 2*spare {
		c.cramped = cramped{c.m.Memory(), c.now + model.Time(recountRest*fuel)}
	}
	return c.cramped.until == 0
}

// isShortWord reports whether a message is a client's, and so small that even a full job takes it. Its sender could cancel the job anyway.
func (c *Cell) isShortWord(m *message, price int64) bool {
	return m.kind == kindClient && int64(c.untaken.clients+1)*(messageBytes+price) <= c.memoryMiB<<20/spareOf
}

// overwhelms reports whether a shot is so large that it had better fail its command than end its job.
func (c *Cell) overwhelms(content []byte, format encoding) bool {
	large := c.memoryMiB << 20 / largeShotOf
	if !c.rules.PricesMessages() || int64(len(content))*vm.MostPricePerByte <= large {
		return false
	}
	price := priceOf(content, format, c.mailRoom())
	return price > large && !c.affords(price, c.mailBytes+c.openCallBytes())
}

// putOff has what it cost to decode a message paid by the step that takes it. A mailbox's worth at once would stop every process.
func (c *Cell) putOff(m *message, fuel int64) {
	m.owed = fuel
	c.refundFuel(fuel)
}

func (c *Cell) payOwed(m *message) {
	if c.allowance -= m.owed; c.paceLimit != 0 {
		c.paceLimit = max(1, c.paceLimit-m.owed)
	}
}

// walkPhase covers the phase, the hold, the setback and the latest recount. A cell that has room and neither has the bytes of the earlier rules.
func (c *Cell) walkPhase(k *codec) {
	const isCramped, isHeld, perSetback = told + 1, 2 * (told + 1), 4 * (told + 1)
	phase := c.phase + perSetback*phase(c.setback)
	if c.cramped.until != 0 {
		phase += isCramped
	}
	if c.held {
		phase += isHeld
	}
	bounded(k, &phase, accepting, told+isCramped+isHeld+2*perSetback)
	c.setback, phase = setback(phase/perSetback), phase%perSetback
	if c.phase, c.held = phase%isCramped, phase >= isHeld; phase%isHeld >= isCramped {
		bounded(k, &c.cramped.bytes, 0, maxCounter)
		bounded(k, &c.cramped.until, 1, 1<<63-1)
	}
}

// walkFlags covers a message's flags, and what it owes. One that owes nothing has the bytes of the earlier rules.
func (m *message) walkFlags(k *codec) {
	both := m.owed
	if m.last {
		both = ^both
	}
	k.flags(&m.noisy)
	bounded(k, &both, -maxCounter, maxCounter)
	m.owed, m.last = max(both, ^both), both < 0
}
