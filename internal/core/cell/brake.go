package cell

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A message to another cell costs the cluster far more than its fuel, so no ceiling can stop a flood of them. A brake does:
// its cell oversleeps, so as to send only a trickle. Whatever a message wakes still runs at once. And the cell never
// oversleeps while that could fill its mailboxes, or make a timeout run out.

// These are part of the semantics.
const (
	// BrakeLife is how long a brake holds, unless it is renewed.
	BrakeLife = 5 * time.Second
	// The trickle is 8 KiB a second, of which a second's worth can be saved up. Each message counts envelopeBytes besides its own.
	tricklePerByte = model.Time(time.Second) >> 13
	trickleSaved   = model.Time(time.Second)
	envelopeBytes  = 64
	longestBraked  = model.Time(time.Second)
	// Mail of over pressingBytes, or one part in pressingOf of its room, ends a rest, unless none has been taken for neglectedAfter.
	pressingBytes  = 256 << 10
	pressingOf     = 8
	neglectedAfter = model.Time(5 * time.Second)
	// A cell with over mostDeferred timers does not rest, as each look at them is free.
	mostDeferred = 1024
)

// A cell counts as a sender for up to longestLoud after it has sent more than a trickle.
const longestLoud = model.Time(30 * time.Second)

// braking is zero without a brake.
type braking struct {
	until model.Time
	// paidAt is when the trickle will have paid for what the cell has sent.
	paidAt model.Time
	// readAt is when mail last left, or was not yet pressing.
	readAt model.Time
}

// payTrickle returns when the trickle will have paid for one more message, which is at most longest from now.
func (c *Cell) payTrickle(paidAt model.Time, bytes int, longest model.Time) model.Time {
	return min(max(paidAt, c.now-trickleSaved)+model.Time(envelopeBytes+bytes)*tricklePerByte, c.now+longest)
}

func (c *Cell) chargeMessage(bytes int) {
	if c.loudUntil = c.payTrickle(c.loudUntil, bytes, longestLoud); c.brake.until != 0 {
		c.brake.paidAt = c.payTrickle(c.brake.paidAt, bytes, longestBraked)
	}
}

func (c *Cell) setBrake(on bool) {
	switch {
	case !on || !c.rules.BrakesSenders():
		c.brake = braking{}
	case c.brake.until == 0:
		c.brake = braking{until: c.now + model.Time(BrakeLife), readAt: c.now}
	default:
		c.brake.until = c.now + model.Time(BrakeLife)
	}
}

func (c *Cell) expireBrake() {
	if c.brake.until <= c.now {
		c.brake = braking{}
	}
}

// mailPresses is true of any mail in a job that is nearly full, since outsiders get only the memory that it has free.
func (c *Cell) mailPresses() bool {
	most := min(pressingBytes, c.mailRoom()/pressingOf)
	return c.mailBytes > most || c.mailBytes > 0 && c.m.Memory() > c.memoryMiB<<20/4*3
}

func (c *Cell) noteRead() {
	if c.brake.until != 0 {
		c.brake.readAt = c.now
	}
}

// brakedUntil returns the time before which no timer fires, or 0 if the brake holds none back.
func (c *Cell) brakedUntil() model.Time {
	now, until := c.refilled, min(c.brake.paidAt, c.brake.until) // A cell that has just been loaded has no c.now.
	if until <= now || c.timers.next() >= until || len(c.timers.heap) > mostDeferred || c.mailPresses() && now < c.brake.readAt+neglectedAfter {
		return 0
	}
	processes, timeouts := 0, false
	for _, s := range c.timers.heap {
		if p, ok := s.(*process); ok {
			processes, timeouts = processes+1, timeouts || p.wait != waitSleep
		} else {
			until = min(until, s.alarm().at) // windows keep their times
		}
	}
	// A process with a timeout may be waiting for one that sleeps.
	if processes == 0 || timeouts && processes > 1 || until <= now {
		return 0
	}
	return until
}

func (b *braking) walk(k *codec) {
	bounded(k, &b.until, 1, 1<<63-1)
	numbers(k, &b.paidAt, &b.readAt)
}
