package grid

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Equipment may go on after its agent has let go. So a device is idle only once that says that its call has returned, by a handover or a confirmation.
// Without that word, a successor waits for the longer of the times that the two have stated, and if either has stated none, for the window's end too.

// abandon notes a window in which equipment that cannot be stopped may be at work.
func (g *Grid) abandon(r *reservation) {
	if d := r.device; (d.agent.terms != nil || g.Rules().OutwaitsAnyPredecessor()) && g.usableUntil(r) != 0 {
		d.abandonedUntil = max(d.abandonedUntil, r.End)
	}
	g.awaitReturn(r)
}

// awaitReturn notes a window whose last command may still have to stop.
func (g *Grid) awaitReturn(r *reservation) {
	if d := r.device; g.Rules().AwaitsReturns() && g.usableUntil(r) != 0 {
		d.toldBy = max(d.toldBy, min(r.End, g.letGo(d.agent)))
	}
}

func (g *Grid) abandonAnnounced(d *device) {
	for _, r := range d.appendStarting(nil, 0, g.announced) {
		g.abandon(r)
	}
}

// noteReturns takes an agent's word on the windows that are over, of those that it has heard of.
func (g *Grid) noteReturns(a *agent, heard *journalpb.Heard) {
	if heard.Epoch == 0 && g.Rules().AwaitsReturns() {
		return // It speaks of something else.
	}
	windowEnds := map[string]model.Time{}
	for _, busy := range heard.Outstaying {
		windowEnds[busy.Device] = min(model.Time(busy.WindowEnd), g.now()+MaxWindow)
	}
	for _, d := range a.devices {
		switch end, outstays := windowEnds[d.name]; {
		case outstays:
			d.abandonedUntil, d.toldBy = max(d.abandonedUntil, end), never
		case d.doubt.epoch != 0:
		case len(d.past) > 0 && d.past[len(d.past)-1].expired > model.Time(heard.Through): // That one was not yet over.
			d.abandonedUntil, d.toldBy = 0, min(d.toldBy, g.now())
		default:
			d.abandonedUntil, d.toldBy = 0, 0
		}
	}
}

// outwaitEquipment closes the devices that an incarnation has not handed over, for as long as they may go on. If its process has ended, it has let go by now.
func (g *Grid) outwaitEquipment(a *agent, next *journalpb.AgentStart, ended bool) {
	mayNotStop := a.terms.GetMayNotStop() || next.Terms.GetMayNotStop() || next.Claim.GetOutwaitsWindows()
	for _, d := range a.devices {
		if !d.handedOver() {
			g.abandonAnnounced(d)
			if mayNotStop {
				d.closedUntil = max(d.closedUntil, d.abandonedUntil)
			}
			told := g.toldBy(d)
			if ended {
				told = min(told, g.now())
			}
			if stated := max(a.stopsWithin(), stopsWithin(next.Terms)); told != 0 && stated != 0 {
				d.closedUntil = max(d.closedUntil, told+stated)
			}
		}
		d.abandonedUntil, d.toldBy = 0, 0
	}
}

// toldBy returns the time from which a device's equipment has its stated time to stop, or 0 if it is idle.
func (g *Grid) toldBy(d *device) model.Time {
	if d.toldBy == never {
		return g.letGo(d.agent)
	}
	return d.toldBy
}

// prolongWaits follows a leap of logical time. Equipment, and an incarnation that hears nothing, go by their own clocks, so what was left of a wait is still left.
func (g *Grid) prolongWaits(before model.Time) {
	gap := g.now() - before
	prolong := func(wait *model.Time, until model.Time) {
		if until > before {
			*wait = max(*wait, until+gap)
		}
	}
	for _, d := range g.allDevices() {
		prolong(&d.vacatedUntil, g.usedUntil(d))
		prolong(&d.closedUntil, d.closedUntil)
		if g.abandonAnnounced(d); d.toldBy != 0 && !d.handedOver() {
			prolong(&d.abandonedUntil, d.abandonedUntil)
			d.toldBy, d.doubt.epoch = g.toldBy(d)+gap, g.Epoch() // Only a word from after the leap ends those waits.
			g.touchAgent(d.agent)
		}
	}
}
