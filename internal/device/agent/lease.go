package agent

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// lateNews is how much of a window may pass for want of news, before that counts as a lapse.
const lateNews = model.Time(250 * time.Millisecond)

// slowNews is an age at which news of a short window is near to coming too late.
const slowNews = grid.Lead / 2

// idleReportEvery, an agent that holds its devices idle reports the time that they have lost. The grid refunds none that is much older.
const idleReportEvery = grid.Silence / 2

// overdueAt returns when news of a window comes too late: after lateNews, or once a shorter one is over.
func overdueAt(start, end model.Time) model.Time { return min(start+lateNews, end) }

// lease is how far the agent may trust its schedule, and what it owes the grid for that.
type lease struct {
	// inForce says that the grid's rules have leases. Under earlier ones a schedule is good for ever.
	inForce bool
	// agreed says that the grid has its terms, so it has the long hold and can hand over.
	terms  *journalpb.Terms
	agreed bool
	// Unless quietAt is 0, the grid does not hear it, and no later seal renews the lease.
	quietAt model.Time
	// doubted says that logical time may be far behind the true time, as after a long stop. A window that ran then would take time that is
	// another's, or closed, so that stretch counts as a lapse. So does one in which a leap of time has it wait longer for its predecessor. heldIdle says that the one which is yet to be reported has had some of it.
	doubted, heldIdle bool
	// wanted is the latest epoch that the grid wants confirmed, and confirmed the latest that it has been sent.
	wanted, confirmed model.Epoch
	// seq is that of the latest confirmation.
	seq uint64
	// timedSeq is that of one by which the grid will measure its delay from the seal at timedFrom, or 0. wasSlow says that the last measure was over lateNews.
	timedSeq  uint64
	timedFrom model.Time
	wasSlow   bool
	// lapsedAt is the time of the last schedule before a lapse that is yet to be reported, or 0.
	lapsedAt model.Time
	// gridBehind is how late the grid was with the news that showed it, or 0 if that was not the cause.
	gridBehind model.Time
	// recoveredAt is the end of the latest lapse that has been reported.
	recoveredAt model.Time
	// awaiting is the first movable window whose command waits for news, or nil.
	awaiting *window
	// lastEnd is the end of the latest window that has run its time or was taken back, and accounted how far the grid has been told of those.
	lastEnd, accounted model.Time
	// holdsUntil is the uptime at which it lets go of its devices, unless news comes. No step of logical time changes that.
	holdsUntil time.Duration
	// outstaying is as in the latest confirmation.
	outstaying []*journalpb.Outstaying
	// timeline tells how late a command has come.
	timeline timeline
	// startBy is currentUntil for the driver's goroutines, as of the last schedule that the devices have followed.
	startBy atomic.Int64
}

// current reports whether the agent may open a window or start a command.
func (a *Agent) current(now model.Time) bool { return now < a.currentUntil() }

func (a *Agent) currentUntil() model.Time {
	switch {
	case a.clock.slept != 0 || a.lease.doubted || a.departure.lettingGo():
		return 0
	case a.lease.inForce && a.gridTime < a.clock.staleBefore:
		return 0
	case a.lease.inForce:
		return model.LeaseEnd(a.lease.renewedAt(a.gridTime))
	}
	return math.MaxInt64
}

// renewedAt returns the time from which the lease runs, on the schedule of a seal.
func (l *lease) renewedAt(sealed model.Time) model.Time {
	return min(sealed, cmp.Or(l.quietAt, sealed))
}

func (a *Agent) gridTakesTerms() bool {
	return rules.Named(a.outbox.producer.Topology().GetSemantics()).HandsOverWindows()
}

// stateTerms is for an incarnation that did not know at its start that the grid takes them.
func (a *Agent) stateTerms() {
	if a.inCharge && !a.lease.agreed && a.departure == nil && a.applied >= a.lease.seq && a.gridTakesTerms() {
		a.lease.seq = a.outbox.control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: &journalpb.Heard{Terms: a.lease.terms}}})
	}
}

// holdLeft returns for how much longer its devices may stay at work without news.
func (a *Agent) holdLeft() time.Duration {
	if !a.lease.inForce {
		return time.Duration(model.RunOn)
	}
	return a.lease.holdsUntil - a.env.Uptime()
}

// noteNews comes before an update is applied.
func (a *Agent) noteNews(update *meshpb.ScheduleUpdate) {
	now, schedule := a.now(), update.GetSchedule()
	switch sealed := model.Time(update.GetTime()); {
	case !schedule.GetLeased():
	case !a.inCharge:
		// What it has been told so far was meant for another incarnation.
		a.forgetFrom(0, sealed)
		a.lease.inForce = true
	case !a.lease.inForce:
		// Earlier rules announced far windows. The grid does so again, perhaps to a successor.
		a.forgetFrom(model.LeaseEnd(sealed), sealed)
		a.lease.inForce, a.gridTime = true, sealed
	}
	renewed := a.lease.renewedAt(a.gridTime)
	if schedule.GetIncarnation() == a.outbox.source {
		a.lease.agreed, a.lease.quietAt = schedule.GetAgreed(), model.Time(schedule.GetQuietAt())
		if !a.inCharge { // Windows that it inherits may have passed before its first news.
			a.lease.lapsedAt = model.Time(schedule.GetInheritedAt())
		}
	}
	letGo := model.LeaseEnd(a.lease.renewedAt(model.Time(update.GetTime()))) + model.RunOnUnder(a.lease.agreed)
	a.lease.holdsUntil = a.env.Uptime() + time.Duration(letGo-now)
	a.lease.wanted = max(a.lease.wanted, model.Epoch(schedule.GetConfirm()))
	a.noteAge(update, now)
	late := func(w *journalpb.Window) bool {
		known := a.windows[idOf(w)]
		return overdueAt(model.Time(w.GetStart()), model.Time(w.GetEnd())) <= now && (known == nil || known.Start != model.Time(w.GetStart()))
	}
	a.lease.doubted = update.GetDoubted()
	a.lease.heldIdle = a.lease.heldIdle || a.lease.doubted
	lapsed := now >= model.LeaseEnd(renewed) || a.lease.heldIdle || a.gridTime < a.clock.staleBefore
	if w := a.lease.awaiting; w != nil && w.fixedAt(model.Time(update.GetTime())) {
		lapsed, a.lease.awaiting = lapsed || now >= overdueAt(w.Start, w.End), nil
	}
	if a.lease.inForce && a.inCharge && a.lease.lapsedAt == 0 && (lapsed || slices.ContainsFunc(schedule.GetAdded(), late)) {
		a.lease.lapsedAt, a.lease.gridBehind = renewed, gridsShare(update, now)
	}
	// A device may be waiting for this update, whether or not it changes the schedule.
	if !a.current(now) || a.lease.lapsedAt != 0 {
		a.due, a.restUntil = true, 0
	}
	a.due = a.due || len(a.active) > 0
}

// noteAge confirms news of windows unasked if it is slow, so that the grid gives more notice before any is lost. It also confirms the first that follows a very slow one.
func (a *Agent) noteAge(update *meshpb.ScheduleUpdate, now model.Time) {
	l, sealed, schedule := &a.lease, model.Time(update.GetTime()), update.GetSchedule()
	if l.timedSeq != 0 && schedule.GetAppliedSeq() >= l.timedSeq {
		l.timedSeq, l.wasSlow = 0, sealed-l.timedFrom > lateNews
	}
	if l.inForce && l.timedSeq == 0 && len(schedule.GetAdded()) > 0 && !update.GetWhole() && (l.wasSlow || now-sealed >= slowNews) {
		l.wanted = max(l.wanted, model.Epoch(update.GetEpoch()))
	}
}

// gridsShare returns how late the grid decided an update, if that explains most of its age. A figure that is well over its age comes from a wrong clock.
func gridsShare(update *meshpb.ScheduleUpdate, now model.Time) model.Time {
	share, age := model.Time(update.GetSchedule().GetDecidedAfter()), now-model.Time(update.GetTime())
	if share < max(slowNews, age/2) || share > age+slowNews {
		return 0
	}
	return share
}

// forgetFrom drops the windows that start at or after some time.
func (a *Agent) forgetFrom(start, sealed model.Time) {
	for _, d := range a.devices {
		for w, ok := d.upcoming.Max(); ok && w.Start >= start; w, ok = d.upcoming.Max() {
			a.removeWindow(w, sealed)
		}
	}
}

// confirm journals that the agent has caught up, if the grid waits for that or windows may have lost time.
func (a *Agent) confirm() {
	var lapse *journalpb.Lapse
	now := a.now()
	due := a.current(now) || a.departure.lettingGo() || a.lease.doubted && a.lease.lapsedAt+idleReportEvery <= a.gridTime && now < model.LeaseEnd(a.gridTime)
	if a.lease.lapsedAt != 0 && due && a.epoch >= a.newest {
		lapse, a.lease.lapsedAt, a.lease.recoveredAt = a.describeLapse(now), 0, now
		a.lease.heldIdle = a.lease.doubted
	}
	if a.inCharge && (lapse != nil || a.lease.wanted > a.lease.confirmed) {
		a.sendHeard(lapse)
	}
}

func (a *Agent) sendHeard(lapse *journalpb.Lapse) {
	heard := &journalpb.Heard{Epoch: uint64(a.epoch), Lapse: lapse, Prompt: a.lease.wanted > a.lease.confirmed, Outstaying: a.outstaying()}
	a.lease.confirmed, a.lease.outstaying = a.epoch, heard.Outstaying
	if a.lease.lapsedAt == 0 {
		a.lease.accounted, heard.Through = a.gridTime, int64(a.gridTime)
	}
	a.lease.seq = a.outbox.control(&journalpb.Control{Kind: &journalpb.Control_Heard{Heard: heard}})
	if heard.Prompt || lapse != nil {
		a.lease.timedSeq, a.lease.timedFrom = a.lease.seq, a.gridTime
	}
}

// outstaying names the devices that are at work on a command whose window is over. To the grid, any other has nothing left of those windows.
func (a *Agent) outstaying() (busy []*journalpb.Outstaying) {
	occupier, tells := a.driver.(Occupier)
	if !tells {
		return nil
	}
	now := a.now()
	for _, d := range a.devices {
		window := occupier.Outstays(d.index)
		if w := d.acquired; window == nil && w != nil && w.running != nil && (now >= w.until || !a.runnable(d)) { // It is about to be released.
			window = &w.Window
		}
		if window != nil {
			busy = append(busy, &journalpb.Outstaying{Device: d.name, WindowEnd: int64(window.End)})
		}
	}
	return busy
}

// account says that windows have been run so far: when one has ended, and about once in a lease while
// one is open. Otherwise the next incarnation's start would count that time as lost.
func (a *Agent) account() {
	l := &a.lease
	unreported := func(d *device) bool {
		return d.acquired != nil && max(l.accounted, d.acquired.Start)+model.Lease <= a.gridTime
	}
	due := l.accounted < min(l.lastEnd, a.gridTime) || slices.ContainsFunc(a.devices, unreported) ||
		!slices.EqualFunc(l.outstaying, a.outstaying(), func(x, y *journalpb.Outstaying) bool { return proto.Equal(x, y) })
	if l.inForce && l.lapsedAt == 0 && due && a.applied >= l.seq {
		a.sendHeard(nil)
	}
}

func (a *Agent) describeLapse(now model.Time) *journalpb.Lapse {
	lapse := &journalpb.Lapse{Start: int64(a.lease.lapsedAt), End: int64(now), GridBehind: int64(a.lease.gridBehind)}
	windows := slices.Clone(a.closed)
	for _, d := range a.devices {
		windows = append(windows, d.begun...)
	}
	for _, w := range windows {
		// One that is left out has lost all of its time.
		if !w.opened || w.End <= a.lease.lapsedAt || w.suspended && a.lease.heldIdle && w.End > now {
			continue
		}
		opened := &journalpb.Lapse_Opened{Cell: uint64(w.Cell), Id: w.Reservation}
		// A device that runs freely, or is still at work on a command, has lost nothing until it was let go. Any other's commands may not even have come.
		if since := model.LeaseEnd(a.lease.lapsedAt); !w.runsFreely && w.running == nil {
			switch {
			case w.nextCommand > 1:
			case w.heldBack:
				since = w.Start
			case now >= since:
				since = max(w.Start, a.lease.lapsedAt)
			}
			opened.Lost = int64(max(0, min(now, w.End)-since))
		} else if w.suspendedAt > a.lease.lapsedAt {
			opened.Lost = int64(max(0, min(now, w.End)-w.suspendedAt))
		} else if w.running != nil { // It may have had to wait between two rows.
			opened.Lost = int64(w.running.waitedIn(a.lease.lapsedAt, min(now, w.End)))
		}
		lapse.Opened = append(lapse.Opened, opened)
	}
	return lapse
}

// idleToItsEnd returns since when a window that has run its time had no command to run, unless a lapse accounts for that.
// Only its cell knows whether one was due.
func (a *Agent) idleToItsEnd(w *window) (since model.Time, idle bool) {
	since = max(w.Start, w.answeredAt, w.refundedTo, a.lease.recoveredAt)
	worked := !w.opened || w.until < w.End || w.runsFreely || w.running != nil
	heard := a.lease.inForce && a.lease.lapsedAt == 0 && w.End <= model.LeaseEnd(a.gridTime)
	return since, !worked && heard && (since == w.Start || since+lateNews <= w.End)
}

// fixedAt reports whether no seal after one of that time can move the window.
func (w *window) fixedAt(sealed model.Time) bool {
	return !w.movable || sealed >= w.Start-grid.Handover
}

// stays reports whether a window is known not to move any more. If a command waits for that,
// it asks for news: the grid answers a confirmation in the next epoch, even while it is idle.
func (a *Agent) stays(w *window) bool {
	if w.fixedAt(a.gridTime) {
		return true
	}
	if w.ready() == nil {
		return false
	}
	if w.heldBack = true; a.lease.awaiting == nil {
		a.lease.awaiting = w
	}
	if a.applied >= a.lease.seq {
		a.sendHeard(nil)
	}
	return false
}

// prepare returns when a device's next window needs a look. One that may move asks ahead, so that its first command need not wait.
func (a *Agent) prepare(now model.Time, w *window) model.Time {
	if !w.movable || w.ready() == nil {
		return w.Start
	}
	if now < w.Start-grid.Handover {
		return w.Start - grid.Handover
	}
	a.stays(w)
	return w.Start
}
