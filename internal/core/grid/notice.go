package grid

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A window's notice is the time from its grant or move to its end. An agent that hears later than that never opens it.
// But time that is freed too near for any window stays idle, so a movable window gets only the notice that its agent needs or its device can spare.

// These values are part of the semantics.
const (
	// hearing is full notice. It is as late as news of a long window may be.
	hearing = model.Time(250*time.Millisecond) + Handover
	// Windows under brief are lost so easily that they always move with full notice. New ones fill the time that is too near for that.
	brief = model.Time(100 * time.Millisecond)
	// Their notice is one part in bookedPerNotice of how far the device is booked, since as small a part of its releases is then too near. From Near on, it is full.
	bookedPerNotice = 16
	// An agent's delay is forgotten evenly, over delayMemory times its length.
	delayMemory = 8
)

// noteDelay takes the time of a seal that an agent confirmed as soon as it heard.
func (g *Grid) noteDelay(a *agent, sealed model.Time) {
	if sealed > 0 && sealed < g.now() && g.Rules().MovesWithNotice() {
		a.slowUntil = max(a.slowUntil, g.now()+delayMemory*min(g.now()-sealed, hearing))
	}
}

// delayOf returns how long news has lately taken to reach an agent and to be confirmed.
func (g *Grid) delayOf(a *agent) model.Time { return max(0, a.slowUntil-g.now()) / delayMemory }

func (g *Grid) moveNotice(r *reservation) model.Time {
	if !r.movable || r.Length() < brief {
		return hearing
	}
	return g.delayOf(r.device.agent)
}

// bookingNotice is for a new movable window.
func (g *Grid) bookingNotice(d *device, length model.Time) model.Time {
	notice := g.delayOf(d.agent)
	switch booked := d.held.End() - g.now(); {
	case length >= brief:
		return notice
	case booked >= Near:
		return hearing
	default:
		return max(notice, booked/bookedPerNotice)
	}
}
