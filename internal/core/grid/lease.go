package grid

import (
	"iter"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A command belongs to one window id, an agent runs only the windows that its schedule has had, and a new incarnation
// revokes all those that were announced before it. So no two incarnations can run one command, whatever their clocks say.
//
// An agent may still start commands on a schedule until that seal's lease ends, and leave them running until letGo. Time in which
// it could so run a command that has been given up is in doubt: it stays closed until the agent confirms that it has heard, or until that is over.
// An incarnation that has been replaced confirms nothing, so its successor waits for all the time in which it could use a device.

// tenure is what the grid knows of the schedules that an agent's incarnations hold. It is blind state.
type tenure struct {
	// switched is the epoch in which leases began, until the incarnation confirms it. Earlier rules have told it of the windows before toldUntil.
	switched  model.Epoch
	toldUntil model.Time
	// madeGood is the time before which every window has been run or refunded.
	madeGood model.Time
	// stoppedAt is when its lease ran out for want of a seal. It counts until that has been made good.
	stoppedAt model.Time
	// slowUntil is when the delays of its confirmations will have been forgotten.
	slowUntil model.Time
	hold
}

// doubt is time on a device that is closed to new windows. It is blind state.
type doubt struct {
	spans.Span
	// epoch is the one whose confirmation opens it.
	epoch model.Epoch
	// job is the one that gave up all of it, or anyJob. Its old commands can take only its own time, so it may book that.
	job model.JobID
}

// anyJob stands for one that has no more right to closed time than others.
const anyJob = model.JobID(0)

// beginLeases leaves with each running incarnation the windows that it has been told of.
func (g *Grid) beginLeases() {
	for _, a := range g.agents.Values() {
		a.switched, a.toldUntil = g.Epoch(), g.announced
		// While time is in doubt, it may be behind that at which the agent was stopped.
		if g.Rules().SwitchesAtAFullStop() && !g.seal.Doubted {
			a.toldUntil = 0
		}
		g.touchAgent(a)
	}
	g.announced = min(g.announced, announcedAt(g.seal))
	// Earlier rules told no part of a succession, and let lanes forget whose results a part may get.
	for _, a := range g.agents.Values() {
		g.tellSuccession(a)
	}
}

// mayHaveRun returns the time before which an earlier incarnation than one that starts now may have opened any window of a device, or may still use it.
func (g *Grid) mayHaveRun(d *device) model.Time {
	if !g.Rules().LeasesWindows() {
		return g.now() + Lead + 1
	}
	return max(g.now()+Lead+1, g.announced, d.agent.toldUntil, d.closedUntil)
}

// usableUntil returns until when an agent that hears nothing more may use a window, or 0 if it knows nothing of it.
func (g *Grid) usableUntil(r *reservation) model.Time {
	a := r.device.agent
	if r.Start >= g.leaseEnd(a) || !g.Rules().LeasesWindows() || r.device.handedOver() {
		return 0
	}
	return min(r.End, g.letGo(a)+a.stopsWithin())
}

// vacate comes before a window leaves its place.
func (g *Grid) vacate(r *reservation) {
	r.device.vacatedUntil = max(r.device.vacatedUntil, g.usableUntil(r))
	if r.device.agent.quietAt != 0 {
		g.abandon(r)
	}
}

// outwait closes the devices of an incarnation that is being replaced, for as long as it may use them. One whose process is known to have ended has let go.
func (g *Grid) outwait(a *agent, ended bool) {
	if !g.Rules().LeasesWindows() || a.switched != 0 && g.Rules().SwitchesAtAFullStop() {
		return
	}
	stopped := never
	if ended && a.terms != nil {
		stopped = g.now() + a.stopsWithin()
	}
	for _, d := range a.devices {
		if !d.handedOver() {
			d.closedUntil = max(d.closedUntil, min(g.usedUntil(d), stopped))
		}
	}
}

// usedUntil returns until when an agent that hears nothing more may use a device.
func (g *Grid) usedUntil(d *device) model.Time {
	used := d.vacatedUntil
	for _, r := range d.appendStarting(nil, 0, g.announced) {
		used = max(used, g.usableUntil(r))
	}
	return used
}

// soonest returns the earliest start that a window can have on a device.
func (g *Grid) soonest(r *reservation, d *device) model.Time {
	return max(g.now()+r.lead(), d.closedUntil)
}

// renewTenure follows the start of a new incarnation.
func (g *Grid) renewTenure(a *agent, terms *journalpb.Terms) {
	next := tenure{hold: g.takeOver(a, terms)}
	if g.Rules().LeasesWindows() && len(a.devices) > 0 {
		next.madeGood = a.madeGood
	}
	a.tenure = next
}

// unanswered notes that the agent may hold commands of a window which is about to be given up.
func (*Grid) unanswered(p *part, id uint64) {
	if r, held := p.held.Get(id); held {
		r.unanswered = true
	}
}

// castDoubt closes as much of a window that is given up as its agent could use on old news.
func (g *Grid) castDoubt(r *reservation) {
	d, span := r.device, r.Within(spans.Span{Start: g.now(), End: g.usableUntil(r)})
	if !r.unanswered || span.Length() == 0 {
		return
	}
	g.abandon(r)
	job := r.part.job.id
	if d.doubt.End > g.now() {
		if d.doubt.job != job {
			job = anyJob
		}
		span = spans.Span{Start: min(span.Start, d.doubt.Start), End: max(span.End, d.doubt.End)}
	}
	d.doubt = doubt{span, g.Epoch(), job}
	g.touchAgent(d.agent)
}

// mayMove reports whether a window's agent is sure not to start a command at its present time unless it
// stays there. In a movable window, an agent waits for a schedule from when it is too late to move.
func (g *Grid) mayMove(r *reservation) bool {
	return r.movable || r.nimble || r.Start >= g.announced || !g.Rules().LeasesWindows()
}

// awaitedEpoch returns the latest epoch that an agent has yet to confirm, or 0.
func (a *agent) awaitedEpoch() model.Epoch {
	epoch := max(a.switched, a.quietEpoch)
	for _, d := range a.devices {
		epoch = max(epoch, d.doubt.epoch)
	}
	return epoch
}

// heard takes an agent's confirmation.
func (g *Grid) heard(id uint64, a *agent, heard *journalpb.Heard) reprisev1.Reason {
	epoch := model.Epoch(heard.Epoch)
	if epoch >= g.Epoch() {
		return reprisev1.Reason_REASON_MALFORMED
	}
	if a.terms == nil {
		a.terms = heard.Terms
	}
	if epoch >= a.switched {
		a.switched, a.toldUntil = 0, 0
	}
	for _, d := range a.devices {
		if d.doubt.epoch != 0 && epoch >= d.doubt.epoch {
			d.doubt, d.lookAt = doubt{}, 0
		}
	}
	g.noteReturns(a, heard)
	// Any other confirmation may have been sent long after its news came. Only the agent says which is which, or one job could delay another through it.
	if heard.Prompt || heard.Lapse != nil {
		g.noteDelay(a, model.Time(heard.Through))
	}
	if heard.Lapse != nil {
		g.lapsed(id, a, heard.Lapse)
	} else if heard.HeldUp != nil {
		g.heldUp(id, a, heard.HeldUp)
	}
	a.madeGood = max(a.madeGood, min(model.Time(heard.Through), g.now()))
	return accepted
}

// closedTo yields the spans in which no window of a job may be placed, although they may be free.
func (d *device) closedTo(job model.JobID) iter.Seq[spans.Span] {
	return func(yield func(spans.Span) bool) {
		for _, m := range d.maintenance {
			if !yield(spanOf(m)) {
				return
			}
		}
		if d.earmark != nil && !yield(d.earmark.Span) {
			return
		}
		if d.closedUntil > 0 && !yield(spans.Span{End: d.closedUntil}) {
			return
		}
		if d.doubt.Length() > 0 && (job == anyJob || job != d.doubt.job) {
			yield(d.doubt.Span)
		}
	}
}
