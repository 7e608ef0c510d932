package grid

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A window's notice is the time from its grant or move to its end. An agent that hears later than that never opens it.
// But time that is freed too near for any window stays idle, so a window gets only the notice that its agent needs or its device can spare.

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
	if sealed <= 0 || sealed >= g.now() || !g.Rules().MovesWithNotice() {
		return
	}
	longest := hearing
	if g.Rules().AllowsForLateNews() {
		longest = model.Lease
	}
	// More than full notice lasts only until the next measure. A stall that is over would otherwise idle devices for seconds.
	a.slowUntil = max(min(a.slowUntil, g.now()+delayMemory*hearing), g.now()+delayMemory*min(g.now()-sealed, longest))
}

// delayOf returns how long news has lately taken to reach an agent and to be confirmed.
func (g *Grid) delayOf(a *agent) model.Time { return max(0, a.slowUntil-g.now()) / delayMemory }

func (g *Grid) moveNotice(r *reservation) model.Time {
	notice := g.delayOf(r.device.agent)
	if !r.movable || r.Length() < brief {
		return max(notice, hearing)
	}
	return notice
}

// bookingNotice is for a new window of at least that length.
func (g *Grid) bookingNotice(r *reservation, book *journalpb.Book, d *device, length model.Time) model.Time {
	notice := g.delayOf(d.agent)
	switch booked := d.held.End() - g.now(); {
	case !r.movable && (book.At != 0 || !g.Rules().AllowsForLateNews()):
		return 0
	case !r.movable || length >= brief:
		return notice
	case booked >= Near:
		return max(notice, hearing)
	default:
		return max(notice, booked/bookedPerNotice)
	}
}
